// Plans SQL as a client would, divides the plan into stages, and compares their result with plain DuckDB's.
#pragma once

#include <gtest/gtest.h>

#include "staging/stage_planner.hpp"
#include "unit/staging/stage_executor.hpp"

namespace splitplan::test {

/// Has the remote tables `facts` (600 rows), `events` (300) and `dimensions` (30), and the uploaded tables `local_keys`
/// (12), `local_wide` (200) and `local_empty`. All have the columns id (unique), k, g, v, amount, ratio, label, moment
/// and day, with duplicates and NULLs.
class StagingFixture : public testing::Test {
protected:
    StagingFixture();

    /// Returns the serialized, optimized plan of `sql`, and sets `options.uploads`.
    std::string PlanQuery(const std::string& sql);
    proto::StagePlan DividePlan(const std::string& plan_bytes);
    StageExecution ExecutePlan(const proto::StagePlan& plan);

    /// Runs `sql` with `options` and compares the rows, in order if the query ends with ORDER BY ALL.
    StageExecution ExpectCorrectResult(const std::string& sql, const std::string& reference_sql = "");
    /// Repeats ExpectCorrectResult with options that force gathers, shuffles, and a mix of both.
    void ExpectCorrectResults(const std::vector<std::string>& queries);
    void ForceShuffles();

    StagePlannerOptions options;
    bool is_optimizer_enabled = true;
    duckdb::DuckDB reference_database;
    duckdb::Connection reference;

private:
    void CreateTable(const std::string& name, int row_count, int key_count);

    StageData data_;
    duckdb::Connection client_;
    std::unique_ptr<duckdb::DuckDB> cluster_database_;
};

}  // namespace splitplan::test
