// Runs a stage plan in one process, with exactly the freedoms that plan.proto gives to a cluster.
#pragma once

#include <duckdb.hpp>

#include <map>
#include <string>
#include <vector>

#include "proto/plan.pb.h"

namespace splitplan::test {

using Row = duckdb::vector<duckdb::Value>;
using RowList = std::vector<Row>;

struct StageData {
    std::map<std::string, RowList> tables;   ///< By name. Column id i is at index i - 1.
    std::map<std::string, RowList> uploads;  ///< By digest.
};

struct StageExecution {
    RowList rows;
    /// By table, the rows that passed ranges and key filters, summed over its scans.
    std::map<std::string, size_t> scanned_row_counts;
    /// The most rows of another stage that one task received without partitioning.
    size_t max_gathered_row_count = 0;
};

/// Applies every range, key filter and row limit, and runs each parallel stage as `task_count` tasks.
StageExecution ExecuteStages(duckdb::Connection& worker, const proto::StagePlan& plan, const StageData& data,
                             size_t task_count);

/// Throws the error of a failed query.
RowList FetchRows(duckdb::QueryResult& result);

}  // namespace splitplan::test
