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

std::chrono::microseconds EstimateService(CostHistory& history, ExecutableQuery query) {
    history.EstimateCost(query);
    return query.expected_service;
}

ExecutableQuery MakeVariant(uint64_t constants_hash) {
    ExecutableQuery query = MakeShapedQuery(1);
    query.plan.set_constants_hash(constants_hash);
    return query;
}

TEST(CostHistoryTest, OneVariantSaysNothingAboutAnother) {
    CostHistory history;
    history.RecordQuery(MakeVariant(1), MakeCpuStatistics(9s), true);
    history.RecordQuery(MakeVariant(1), MakeCpuStatistics(9s), true);
    EXPECT_EQ(EstimateService(history, MakeVariant(1)), 9s);
    EXPECT_EQ(EstimateService(history, MakeVariant(2)), 0s);
    history.RecordQuery(MakeVariant(3), MakeCpuStatistics(9s), true);
    EXPECT_EQ(EstimateService(history, MakeVariant(2)), 9s);
}

TEST(CostHistoryTest, RemembersACheapVariantOfAnExpensiveShape) {
    CostHistory history;
    history.RecordQuery(MakeVariant(0), MakeCpuStatistics(1ms), true);
    for (uint64_t constants_hash = 1; constants_hash < 10; ++constants_hash) {
        history.RecordQuery(MakeVariant(constants_hash), MakeCpuStatistics(9s), true);
    }
    EXPECT_EQ(EstimateService(history, MakeVariant(0)), 1ms);
    EXPECT_EQ(EstimateService(history, MakeVariant(10)), 9s);
}

TEST(CostHistoryTest, RemembersAUsersExpensiveVariantOfACheapShape) {
    CostHistory history;
    ExecutableQuery query = MakeVariant(0);
    query.request_prototype.set_user("analyst");
    history.RecordQuery(query, MakeCpuStatistics(8s), true);
    for (uint64_t constants_hash = 1; constants_hash < 100; ++constants_hash) {
        history.RecordQuery(MakeVariant(constants_hash), MakeCpuStatistics(1ms), true);
    }
    EXPECT_EQ(EstimateService(history, query), 4s);
}

TEST(CostHistoryTest, DefersOnlyRareLargeQueriesThatAreUnusualForTheirUser) {
    CostHistory history;
    const auto estimate_cost = [&](uint64_t shape_hash, const std::string& user) {
        ExecutableQuery query = MakeShapedQuery(shape_hash);
        query.request_prototype.set_user(user);
        history.EstimateCost(query);
        return query;
    };
    for (const auto& [shape_hash, cpu_time] : {std::pair(0, 1ms), {1, 50ms}, {2, 170ms}}) {
        history.RecordQuery(estimate_cost(shape_hash, shape_hash == 2 ? "etl" : "analyst"), MakeCpuStatistics(cpu_time),
                            true);
    }
    EXPECT_FALSE(estimate_cost(2, "analyst").is_deferred);
    for (int index = 0; index < 1000; ++index) {
        estimate_cost(index % 100 < 70 ? 0 : 1 + (index % 100 / 96), "analyst");
    }
    EXPECT_FALSE(estimate_cost(1, "analyst").is_deferred);
    EXPECT_TRUE(estimate_cost(2, "analyst").is_deferred);
    EXPECT_FALSE(estimate_cost(2, "etl").is_deferred);
    EXPECT_EQ(estimate_cost(0, "etl").routine_service, 340ms);
    EXPECT_EQ(estimate_cost(0, "newcomer").routine_service, std::nullopt);
}

TEST(CostHistoryTest, ScalesByRowsButNotFarBeyondItsSamples) {
    CostHistory history;
    history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(100ms), true);
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1, 10)), 1ms);
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1, 3000)), 300ms);
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1, 1'000'000'000)), 400ms);
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(2, 1'000'000'000)), 0s);
}

TEST(CostHistoryTest, IgnoresOutliersAndFollowsAChange) {
    CostHistory history;
    for (const auto cpu_time : {9000ms, 10ms, 9000ms}) {
        history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(cpu_time), true);
    }
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1)), 10ms);
    for (int index = 0; index < 2; ++index) {
        history.RecordQuery(MakeShapedQuery(1), MakeCpuStatistics(9s), true);
    }
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1)), 9s);
}

TEST(CostHistoryTest, CountsDiskReadsButNotCacheFills) {
    CostHistory history;
    proto::ExecutionStatistics statistics = MakeCpuStatistics(1ms);
    statistics.set_disk_load_microseconds(2000);
    statistics.set_store_load_microseconds(4000);
    history.RecordQuery(MakeShapedQuery(1), statistics, true);
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1)), 3ms);
}

TEST(CostHistoryTest, UnfinishedQueryOnlyRaisesTheEstimate) {
    CostHistory history;
    ExecutableQuery query = MakeShapedQuery(1);
    history.RecordQuery(query, MakeCpuStatistics(5s), false);
    query.expected_service = EstimateService(history, query);
    history.RecordQuery(query, MakeCpuStatistics(1ms), false);
    EXPECT_EQ(EstimateService(history, query), 5s);
}

TEST(CostHistoryTest, HasNoEstimateWithoutAShape) {
    CostHistory history;
    history.RecordQuery({}, MakeCpuStatistics(5s), true);
    EXPECT_EQ(EstimateService(history, {}), 0s);
}

TEST(CostHistoryTest, RetainsOnlyRecentlyUsedShapes) {
    CostHistory history({.max_key_count = 8});
    for (uint64_t shape_hash = 0; shape_hash < 100; ++shape_hash) {
        history.RecordQuery(MakeShapedQuery(shape_hash), MakeCpuStatistics(1s), true);
        EXPECT_EQ(EstimateService(history, MakeShapedQuery(0)), 1s);
    }
    EXPECT_EQ(EstimateService(history, MakeShapedQuery(1)), 0s);
}

}  // namespace
}  // namespace splitplan
