// Aggregation below joins, and key filters that depend on the actual size of a stage.
#include <format>

#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

class JoinPlanningTest : public StagingFixture {
protected:
    JoinPlanningTest() {
        options.max_broadcast_bytes = 1;
        options.max_gather_rows = 10;
    }

    /// Gives `k` and the other columns of `facts`, but not `id`, so few values that a pushdown pays.
    void SetStatistics(int64_t max_value) {
        options.estimate_distinct_count = [](const proto::StageScan& scan, uint32_t column_id) {
            return scan.table().name() == "facts" && column_id > 1 ? 3 : 30;
        };
        options.find_column_range = [max_value](const proto::StageScan& /*scan*/, uint32_t /*column_id*/) {
            proto::ColumnRange range;
            range.mutable_minimum()->set_integer(-max_value);
            range.mutable_maximum()->set_integer(max_value);
            return range;
        };
    }

    /// Checks the result, and returns true if the scan of `facts` is estimated to yield few rows.
    bool IsAggregatedBeforeJoin(const std::string& sql) {
        ExpectCorrectResult(sql);
        const auto plan = DividePlan(PlanQuery(sql));
        return std::ranges::any_of(plan.stages(), [](const proto::Stage& stage) {
            return stage.scan().table().name() == "facts" && stage.estimated_row_count() < 30;
        });
    }
};

TEST_F(JoinPlanningTest, AggregateBelowJoinKeepsDuplicateAndNullKeys) {
    SetStatistics(10'000);
    for (const char* type : {"INNER", "LEFT", "RIGHT", "FULL"}) {
        for (const char* comparison : {"=", "IS NOT DISTINCT FROM"}) {
            for (const char* groups : {"b.label", "b.id, a.g", "ROLLUP (b.g, a.g)", "()"}) {
                const auto sql = std::format(
                    "SELECT count(a.v), sum(a.amount) FILTER (a.v > 5), min(a.label), avg(a.v) AS rounded "
                    "FROM facts a {} JOIN dimensions b ON a.k {} b.k GROUP BY {}",
                    type, comparison, groups);
                EXPECT_TRUE(IsAggregatedBeforeJoin(sql)) << sql;
            }
        }
    }
}

TEST_F(JoinPlanningTest, AggregateThatCountsUnmatchedRowsStaysAboveOuterJoin) {
    SetStatistics(10'000);
    for (const char* select_list : {"b.id, count(*)", "b.id, sum(coalesce(a.v, 1))", "b.id, a.g IS NULL, sum(a.v)"}) {
        const auto make_query = [&](const char* type) {
            return std::format("SELECT {} FROM dimensions b {} JOIN facts a ON a.k = b.k GROUP BY ALL", select_list,
                               type);
        };
        EXPECT_TRUE(IsAggregatedBeforeJoin(make_query("INNER"))) << select_list;
        EXPECT_FALSE(IsAggregatedBeforeJoin(make_query("LEFT"))) << select_list;
    }
}

TEST_F(JoinPlanningTest, FallibleArgumentIsNotEvaluatedBeforeJoin) {
    const auto make_query = [](const char* argument) {
        return std::format("SELECT b.id, max({}) FROM dimensions b JOIN facts a ON a.k = b.k GROUP BY ALL", argument);
    };
    SetStatistics(10'000);
    EXPECT_TRUE(IsAggregatedBeforeJoin(make_query("a.v * (1 - a.v)")));
    EXPECT_FALSE(IsAggregatedBeforeJoin(make_query("a.v::TINYINT")));
    EXPECT_FALSE(IsAggregatedBeforeJoin(make_query("chr(a.g)")));
    SetStatistics(100'000);
    EXPECT_FALSE(IsAggregatedBeforeJoin(make_query("a.v * (1 - a.v)")));
}

TEST_F(JoinPlanningTest, LargeSideIsNotBroadcastToAnAggregateOrToKeepItsUnmatchedRows) {
    options.max_broadcast_bytes = 1 << 20;
    const auto is_events_broadcast = [&](const char* source) {
        const auto sql = std::format("SELECT a.v, b.v FROM events b {} a USING (id)", source);
        ExpectCorrectResult(sql);
        const auto plan = DividePlan(PlanQuery(sql));
        return std::ranges::any_of(plan.stages(), [](const proto::Stage& stage) {
            return stage.scan().table().name() == "events" && stage.has_broadcast_table_id();
        });
    };
    EXPECT_TRUE(is_events_broadcast("JOIN facts"));
    EXPECT_FALSE(is_events_broadcast("LEFT JOIN facts"));
    EXPECT_FALSE(is_events_broadcast("LEFT JOIN (SELECT id, sum(v) AS v FROM facts GROUP BY id)"));
}

TEST_F(JoinPlanningTest, ShuffledJoinFiltersScanOnlyIfOtherSideTurnsOutSmall) {
    const auto count_scanned_rows = [&](const char* type, int max_remainder) {
        return ExpectCorrectResult(
                   std::format("SELECT a.v, b.v FROM facts a {} JOIN (FROM events WHERE id % 300 < {}) b USING (id)",
                               type, max_remainder))
            .scanned_row_counts["facts"];
    };
    EXPECT_EQ(count_scanned_rows("INNER", 7), 7);
    EXPECT_EQ(count_scanned_rows("RIGHT", 7), 7);
    EXPECT_EQ(count_scanned_rows("LEFT", 7), 600);
    EXPECT_EQ(count_scanned_rows("INNER", 290), 600);
}

}  // namespace
}  // namespace splitplan::test
