#include "scheduler/cost_history.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

/// CostHistory adds one row to every query.
ExecutableQuery MakeShapedQuery(uint64_t shape_hash, uint64_t row_count = 1000) {
    ExecutableQuery query;
    query.plan.set_shape_hash(shape_hash);
    query.uploads_by_digest["digest"].set_row_count(row_count - 1);
    return query;
}

proto::ExecutionStatistics MakeCpuStatistics(std::chrono::microseconds cpu_time) {
    proto::ExecutionStatistics statistics;
    statistics.set_cpu_microseconds(cpu_time.count());
    return statistics;
}

TEST(CostHistoryTest, ScalesByRowsButNotFarBeyondItsSamples) {
    CostHistory history;
    history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(100ms), true);
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1, 10)), 1ms);
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1, 3000)), 300ms);
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1, 1'000'000'000)), 400ms);
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(2, 1'000'000'000)), 0s);
}

TEST(CostHistoryTest, IgnoresOutliersAndFollowsAChange) {
    CostHistory history;
    for (const auto cpu_time : {9000ms, 10ms, 9000ms}) {
        history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(cpu_time), true);
    }
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1)), 10ms);
    for (int index = 0; index < 2; ++index) {
        history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(9s), true);
    }
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1)), 9s);
}

TEST(CostHistoryTest, CountsDiskReadsButNotCacheFills) {
    CostHistory history;
    proto::ExecutionStatistics statistics = MakeCpuStatistics(1ms);
    statistics.set_disk_load_microseconds(2000);
    statistics.set_store_load_microseconds(4000);
    history.RecordQuery(MakeShapedQuery(1), statistics, true);
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1)), 3ms);
}

TEST(CostHistoryTest, UnfinishedQueryOnlyRaisesTheEstimate) {
    CostHistory history;
    ExecutableQuery query = MakeShapedQuery(1);
    history.RecordQuery(query, MakeCpuStatistics(5s), false);
    query.expected_service = history.EstimateService(query);
    history.RecordQuery(query, MakeCpuStatistics(1ms), false);
    EXPECT_EQ(history.EstimateService(query), 5s);
}

TEST(CostHistoryTest, HasNoEstimateWithoutAShape) {
    CostHistory history;
    history.RecordQuery({}, MakeCpuStatistics(5s), true);
    EXPECT_EQ(history.EstimateService({}), 0s);
}

TEST(CostHistoryTest, RetainsOnlyRecentlyUsedShapes) {
    CostHistory history({.max_shape_count = 8});
    for (uint64_t shape_hash = 0; shape_hash < 100; ++shape_hash) {
        history.RecordQuery(MakeShapedQuery(shape_hash), MakeCpuStatistics(1s), true);
        EXPECT_EQ(history.EstimateService(MakeShapedQuery(0)), 1s);
    }
    EXPECT_EQ(history.EstimateService(MakeShapedQuery(1)), 0s);
}

}  // namespace
}  // namespace splitplan
