#include "simulator/simulation.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

TEST(SimulationTest, DependsOnlyOnTheSeed) {
    SimulationOptions options{.window_seconds = 1, .worker_count = 8, .slow_host_share = 0.2, .steal_share = 0.05};
    const auto windows = RunSimulation(options);
    EXPECT_EQ(RunSimulation(options), windows);
    ++options.seed;
    EXPECT_NE(RunSimulation(options), windows);
}

TEST(SimulationTest, SaturatedClusterNeitherHedgesNorStarvesLongQueries) {
    const SimulationWindow window = RunSimulation({.window_seconds = 8, .window_count = 2, .worker_count = 8}).back();
    const double mean_seconds = 150 / window.queries_per_second;
    EXPECT_GT(window.busy_share, 0.85);
    EXPECT_EQ(window.retry_count, 0);
    EXPECT_LT(window.short_p50_seconds, mean_seconds);
    EXPECT_LT(window.long_p99_seconds, 20 * mean_seconds);
}

TEST(SimulationTest, CheapScanOfTheWholeTableOvertakesExpensiveQueries) {
    const SimulationOptions options{.query_types = {{.weight = 4, .row_group_seconds = 0},
                                                    {.table_share = 0.5, .row_group_seconds = 0.05, .is_short = false}},
                                    .window_seconds = 60,
                                    .window_count = 3,
                                    .worker_count = 4,
                                    .max_started_task_count = 264};
    const SimulationWindow window = RunSimulation(options).back();
    EXPECT_LT(window.short_p99_seconds, window.long_p99_seconds / 10);
}

TEST(SimulationTest, OverloadedCoordinatorKeepsItsThroughput) {
    SimulationOptions options{.concurrency = 4, .window_seconds = 15, .coordinator_count = 1, .message_seconds = 0.003};
    const SimulationWindow unloaded_window = RunSimulation(options).back();
    options.concurrency = 100;
    const SimulationWindow window = RunSimulation(options).back();
    EXPECT_GT(window.queries_per_second, 0.75 * unloaded_window.queries_per_second);
    EXPECT_EQ(window.retry_count, 0);
}

TEST(SimulationTest, StarvedWorkerAtMostTriplesTheShortP99) {
    const auto windows = RunSimulation({.window_seconds = 10,
                                        .window_count = 3,
                                        .worker_count = 10,
                                        .thread_count = 2,
                                        .fault = SimulatedFault::kStarvation});
    EXPECT_EQ(windows[1].retry_count, 0);
    EXPECT_LT(windows[2].short_p99_seconds, 3 * windows[1].short_p99_seconds);
}

TEST(SimulationTest, StarvedWorkerIsEjectedAgainAlthoughItsSubstituteIsLate) {
    const auto windows = RunSimulation({.seed = 2,
                                        .window_seconds = 15,
                                        .window_count = 3,
                                        .worker_count = 10,
                                        .thread_count = 2,
                                        .coordinator_count = 3,
                                        .fault = SimulatedFault::kStarvation});
    EXPECT_LT(windows[2].short_p99_seconds, 3 * windows[1].short_p99_seconds);
}

/// The parameters are the fault, the worker count and the seed.
class SimulatedFaultTest : public testing::TestWithParam<std::tuple<SimulatedFault, uint32_t, uint64_t>> {};

TEST_P(SimulatedFaultTest, QueriesContinueWithoutAnError) {
    const auto [fault, worker_count, seed] = GetParam();
    const SimulationWindow window = RunSimulation({.seed = seed,
                                                   .concurrency = 4,
                                                   .window_seconds = 3,
                                                   .window_count = 1,
                                                   .worker_count = worker_count,
                                                   .steal_share = 0.01,
                                                   .fault = fault,
                                                   .faulty_worker_count = 1 + (worker_count / 100)})
                                        .back();
    EXPECT_GT(window.retry_count, 0);
    EXPECT_EQ(window.error_count, 0);
    EXPECT_GT(window.queries_per_second, 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, SimulatedFaultTest,
                         testing::Combine(testing::Values(SimulatedFault::kPause, SimulatedFault::kKill,
                                                          SimulatedFault::kSlowStorage),
                                          testing::Values(8, 1000), testing::Values(1, 2)));

}  // namespace
}  // namespace splitplan
