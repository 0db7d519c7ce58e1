#include "worker/operators/radix_join.hpp"

#include <gtest/gtest.h>
#include <duckdb.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/planner.hpp>

#include <format>
#include <random>

#include "plan/join_properties.hpp"
#include "plan/plan_statement.hpp"
#include "unit/scan/segment_directory.hpp"
#include "worker/operators/skewed_joins.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kAmpleJoinBytes = 1 << 30;
constexpr auto kJoinTypes = std::to_array<std::string_view>({"INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"});

class RadixJoinTest : public testing::Test {
protected:
    RadixJoinTest() {
        RunQuery(
            "SET threads = 1; SET disabled_optimizers = 'join_order,build_side_probe_side,join_filter_pushdown,"
            "statistics_propagation,compressed_materialization'");
    }

    std::string RunQuery(const std::string& sql) {
        const auto result = connection_.Query(sql);
        ThrowIfFailed(*result);
        return result->RowCount() > 0 ? result->GetValue(0, 0).ToString() : "";
    }

    /// Compares the single value of `sql`, which has one join, with that of DuckDB's join.
    void CheckQuery(const std::string& sql, uint64_t memory_limit_bytes, bool swaps_sides = false) {
        SCOPED_TRACE(std::format("{} with memory_limit_bytes={} swaps_sides={}", sql, memory_limit_bytes, swaps_sides));
        const std::string expected_value = RunQuery(sql);
        JoinUsage usage;
        max_disk_bytes_ = max_memory_bytes_ = 0;
        const auto record_usage = [&] {
            max_disk_bytes_ = std::max(max_disk_bytes_, usage.disk_bytes.load());
            max_memory_bytes_ = std::max(max_memory_bytes_, usage.memory_bytes);
        };
        connection_.BeginTransaction();
        duckdb::Planner planner(*connection_.context);
        planner.CreatePlan(std::move(connection_.ExtractStatements(sql)[0]));
        auto plan = duckdb::Optimizer(*planner.binder, *connection_.context).Optimize(std::move(planner.plan));
        if (swaps_sides) {
            SwapFirstJoin(plan);
        }
        AddRadixJoins(plan, {},
                      {.yield_cpu = record_usage,
                       .memory_limit_bytes = memory_limit_bytes,
                       .spill_directory = directory_.path,
                       .usage = usage});
        VisitOperators(*plan, [](duckdb::LogicalOperator& node) { EXPECT_FALSE(IsJoin(node)); });
        const auto result = connection_.Query(MakePlanStatement(std::move(plan)));
        ThrowIfFailed(*result);
        connection_.Commit();
        EXPECT_EQ(result->GetValue(0, 0).ToString(), expected_value);
        EXPECT_EQ(usage.disk_bytes + usage.memory_bytes, 0);
    }

    static void SwapFirstJoin(OperatorPointer& plan) {
        IsJoin(*plan) ? SwapSidesKeepingColumnOrder(plan) : SwapFirstJoin(plan->children[0]);
    }

    static std::string MakeJoinQuery(std::string_view type, std::string_view condition) {
        return std::format("SELECT [count(*), sum(hash(*COLUMNS(*)))] FROM (SELECT {} FROM a {} JOIN b ON {})",
                           type == "SEMI" || type == "ANTI" ? "a.*" : "a.*, b.*", type, condition);
    }

    void CreateTable(std::string_view name, std::string_view select_list, uint64_t row_count) {
        RunQuery(
            std::format("CREATE OR REPLACE TABLE {} AS SELECT {} FROM range({}) t(i)", name, select_list, row_count));
    }

    duckdb::DuckDB database_{nullptr};
    duckdb::Connection connection_{database_};
    test::SegmentDirectory directory_;
    uint64_t max_disk_bytes_ = 0;
    uint64_t max_memory_bytes_ = 0;
};

TEST_F(RadixJoinTest, RandomJoinsEqualThoseOfDuckDb) {
    // Each is injective, in the nullable number k.
    const std::vector<std::string> keys = {"k::INTEGER - 500",
                                           "k * 1000000007",
                                           "if(k IS NULL, NULL, hash(k))",
                                           "k::HUGEINT << 70",
                                           "k::VARCHAR",
                                           "'a long string key ' || k",
                                           "(k / 100)::DECIMAL(9, 2)",
                                           "DATE '2020-01-01' + k::INTEGER",
                                           "k::VARCHAR::BLOB"};
    const std::vector<std::string> payloads = {"i",
                                               "i / 3",
                                               "['x', NULL, 'y'][i % 3 + 1]",
                                               "if(i < 3000, 'short', 'not a short string ' || i)",
                                               "if(i % 4 = 0, NULL, to_days(i::INTEGER))",
                                               "NULL::INTEGER"};
    std::mt19937 random(42);
    const auto choose = [&](const auto& values) { return values[random() % values.size()]; };
    for (int iteration = 0; iteration < 120; ++iteration) {
        const std::string key_list = std::format("{} AS x, {} AS y", choose(keys), choose(keys));
        for (const char* name : {"a", "b"}) {
            RunQuery(std::format(
                "CREATE OR REPLACE TABLE {} AS SELECT {}, {} AS p, {} AS q FROM (SELECT i, if(i % 997 < {}, NULL, {} + "
                "hash(i + {}) % {})::BIGINT AS k FROM range({}) t(i))",
                name, key_list, choose(payloads), choose(payloads), choose(std::array{0, 10}),
                choose(std::array{0, 300}), iteration, choose(std::array{200, 5000, 100'000}),
                choose(std::array{0, 1, 300, 5000, 9000, 9000})));
        }
        const auto choose_comparison = [&] { return choose(std::array{"=", "=", "IS NOT DISTINCT FROM"}); };
        std::string condition = std::format("a.x {} b.x", choose_comparison());
        condition += random() % 2 == 0 ? "" : std::format(" AND a.y {} b.y", choose_comparison());
        const std::string sql = MakeJoinQuery(choose(kJoinTypes), condition);
        for (const uint64_t memory_limit_bytes : {kAmpleJoinBytes, uint64_t{10'000}}) {
            CheckQuery(sql, memory_limit_bytes, random() % 2 == 0);
            CheckQuery("SELECT [count(*), sum(hash(p, x IN (SELECT x FROM b)))] FROM a", memory_limit_bytes);
        }
    }
}

TEST_F(RadixJoinTest, KeysOutsideTheBuildRangeDoNotMatch) {
    CreateTable("a", "[-9223372036854775808, -1, 0, 4, 8, 9223372036854775807, NULL][i % 7 + 1] AS x, i // 7 AS y", 70);
    for (const char* keys : {"4 + i % 2", "4", "[-9223372036854775808, 9223372036854775807][i % 2 + 1]",
                             "9223372036854775805 + i % 3", "[-9223372036854775808, 8, NULL][i % 3 + 1]"}) {
        CreateTable("b", std::format("({})::BIGINT AS x, i // 3 AS y", keys), 9);
        CheckQuery(MakeJoinQuery("FULL", "a.x = b.x"), kAmpleJoinBytes);
        CheckQuery(MakeJoinQuery("FULL", "a.x IS NOT DISTINCT FROM b.x AND a.y = b.y"), kAmpleJoinBytes);
    }
}

TEST_F(RadixJoinTest, FrequentKeyIsJoinedInPassesWithinTheMemoryLimit) {
    constexpr uint64_t kLimitBytes = 300'000;
    CreateTable("a", "if(i < 3, 7, i) AS x, i AS p", 5000);
    CreateTable("b", "CASE WHEN i % 50 = 0 THEN i // 25 WHEN i % 2 = 0 THEN 7 END AS x, i AS p", 200'000);
    for (const std::string_view type : kJoinTypes) {
        CheckQuery(MakeJoinQuery(type, "a.x = b.x"), kLimitBytes);
        EXPECT_GT(max_disk_bytes_, 0);
        EXPECT_LT(max_memory_bytes_, kLimitBytes * 5 / 4);
    }
}

TEST_F(RadixJoinTest, SemiJoinOfOneKeyDoesNotVisitAllPairs) {
    CreateTable("a", "1 AS x, i AS p", 400'000);
    CreateTable("b", "1 AS x", 400'000);
    RunQuery("CREATE VIEW semi_join AS SELECT a.* FROM a SEMI JOIN b USING (x)");
    for (const bool swaps_sides : {false, true}) {
        CheckQuery("SELECT sum(p) FROM semi_join", kAmpleJoinBytes, swaps_sides);
    }
}

TEST_F(RadixJoinTest, LargeTableIsProbedByPartition) {
    CreateTable("a", "if(i % 1000 = 0, NULL, i // 2 + 100000) AS x, ['x', 'y'][i % 2 + 1] AS p", 1'100'000);
    CreateTable("b", "i * 3 // 2 AS x, i % 100 AS p", 300'000);
    for (const std::string_view type : kJoinTypes) {
        CheckQuery(MakeJoinQuery(type, "a.x = b.x"), kAmpleJoinBytes);
    }
    CheckQuery(MakeJoinQuery("ANTI", "a.x = b.x"), kAmpleJoinBytes, /*swaps_sides=*/true);
}

}  // namespace
}  // namespace splitplan
