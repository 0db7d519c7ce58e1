#include "scheduler/task_sizing.hpp"

#include <gmock/gmock.h>

#include <format>
#include <set>

#include "base/digest.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {
namespace {

SegmentList MakeSegments(int segment_count, int row_group_count) {
    SegmentList segments;
    for (int index = 0; index < segment_count; ++index) {
        const auto segment = std::make_shared<proto::Segment>();
        segment->set_object_key(std::format("segment-{}", index));
        segment->set_row_count(row_group_count * 1'000'000ULL);
        segment->mutable_row_group_row_counts()->resize(row_group_count, 1'000'000);
        segments.AddSegment(*segment, segment);
    }
    return segments;
}

std::vector<uint64_t> MakeWorkerHashes(int worker_count) {
    std::vector<uint64_t> hashes(worker_count);
    for (int index = 0; index < worker_count; ++index) {
        hashes[index] = ComputeChecksum(std::format("worker-{}", index));
    }
    return hashes;
}

TEST(RendezvousHashingTest, RanksWorkersByDescendingScore) {
    const auto placement_hashes = MakeWorkerHashes(101);
    for (const size_t worker_count : {1, 2, 3, 40}) {
        std::vector<uint64_t> workers(worker_count);  // Each hash equals its index.
        std::iota(workers.begin(), workers.end(), 0);
        const auto choices = RankWorkers(placement_hashes, workers);
        for (size_t index = 0; index < placement_hashes.size(); ++index) {
            std::vector<uint64_t> expected = workers;
            std::ranges::sort(expected, std::greater(),
                              std::bind_front(ComputeRendezvousScore, placement_hashes[index]));
            expected.resize(3);
            ASSERT_TRUE(std::ranges::equal(choices.at(index), expected));
        }
    }
}

TEST(SplitPlacementTest, BalancesALargeScan) {
    const auto segments = MakeSegments(240, 4);
    size_t total_count = 0;
    for (const auto& row_groups : PlaceRowGroups(ListRowGroups(segments), MakeWorkerHashes(40), std::vector(40, 1.0))) {
        EXPECT_LE(row_groups.size(), 27);  // The mean is 24.
        total_count += row_groups.size();
    }
    EXPECT_EQ(total_count, 960);
}

TEST(SplitPlacementTest, GivesLessToAWorkerWithABacklog) {
    const auto segments = MakeSegments(100, 4);
    std::vector<WorkerLoad> loads(10, {.backlog = 2});
    loads[3].backlog = 140;
    const auto placement = PlaceRowGroups(ListRowGroups(segments), MakeWorkerHashes(10), ComputeShares(loads));
    EXPECT_LE(placement[3].size(), 4);  // The mean is 40.
    EXPECT_THAT(placement, testing::Each(testing::SizeIs(testing::Le(50))));
}

TEST(SplitPlacementTest, PacksCheapRowGroupsOntoFewOfTheirChoices) {
    const auto segments = MakeSegments(30, 4);
    const auto row_groups = ListRowGroups(segments);
    const auto worker_hashes = MakeWorkerHashes(100);
    const auto count_called_workers = [&](uint64_t call_weight) {
        const auto placement = PackRowGroups(row_groups, worker_hashes, std::vector(100, 1.0), call_weight);
        std::multiset<uint64_t> placed_hashes;
        for (size_t index = 0; index < placement.size(); ++index) {
            for (const RowGroupReference& row_group : placement[index]) {
                EXPECT_THAT(RankWorkers(row_group, worker_hashes), testing::Contains(index));
                placed_hashes.insert(row_group.placement_hash);
            }
        }
        for (const RowGroupReference& row_group : row_groups) {
            EXPECT_EQ(placed_hashes.count(row_group.placement_hash), 1);
        }
        return std::ranges::count_if(placement, [](const auto& items) { return !items.empty(); });
    };
    EXPECT_LE(count_called_workers(16'000'000), 45);  // About 70 workers are a first choice.
    EXPECT_GE(count_called_workers(100'000), 80);
}

TEST(SplitPlacementTest, PackingAvoidsChoicesWithLongBacklogs) {
    const auto segments = MakeSegments(1, 1);
    const auto row_groups = ListRowGroups(segments);
    const auto worker_hashes = MakeWorkerHashes(100);
    const WorkerChoices choices = RankWorkers(row_groups[0], worker_hashes);
    std::vector<WorkerLoad> loads(worker_hashes.size(), {.backlog = 2});
    for (const size_t expected_index : choices) {
        EXPECT_EQ(PackRowGroups(row_groups, worker_hashes, ComputeShares(loads), 16'000'000)[expected_index].size(), 1);
        loads[expected_index].backlog = 50;
    }
}

TEST(SplitPlacementTest, BacklogGrowsWhileABusyWorkerFinishesNoTask) {
    using namespace std::chrono_literals;
    const SchedulerTime now(1h);
    WorkerStatus worker({}, std::make_shared<ProbeTimeouts>(kDefaultProbeTimeout), now);
    worker.RecordFinishedTask(/*backlog=*/5, /*is_cache_thrashing=*/false, now);
    EXPECT_EQ(worker.EstimateBacklog(now + 1s), 5);
    worker.RecordStartedTask(now);
    worker.RecordStartedTask(now + 900ms);
    EXPECT_GT(worker.EstimateBacklog(now + 1s), 25);
    EXPECT_LT(worker.EstimateBacklog(now + 10s), 5);
    worker.RecordFinishedTask(/*backlog=*/5, /*is_cache_thrashing=*/false, now + 1s);
    EXPECT_EQ(worker.EstimateBacklog(now + 1s), 5);
}

TEST(SplitPlacementTest, RelativeLatencyRaisesOnlyTheBacklogOfABusyWorker) {
    using namespace std::chrono_literals;
    const SchedulerTime now(1h);
    std::vector<TaskLatency> tasks(20, {.latency = 50ms});
    for (TaskLatency& task : tasks) {
        task.worker = std::make_shared<WorkerStatus>(NodeDescription(), std::make_shared<ProbeTimeouts>(1s), now);
        task.worker->RecordFinishedTask(/*backlog=*/&task == &tasks[1] ? 0 : 2, /*is_cache_thrashing=*/false, now);
    }
    const auto record_scans = [&](SchedulerDuration latency) {
        tasks[0].latency = tasks[1].latency = latency;
        for (int index = 0; index < 50; ++index) {
            RecordScanLatencies(tasks);
        }
    };
    record_scans(300ms);
    EXPECT_GT(tasks[0].worker->EstimateBacklog(now), 20);
    EXPECT_EQ(tasks[1].worker->EstimateBacklog(now), 0);
    EXPECT_EQ(tasks[2].worker->EstimateBacklog(now), 2);
    record_scans(50ms);
    EXPECT_NEAR(tasks[0].worker->EstimateBacklog(now), 2, 0.1);
}

TEST(SplitPlacementTest, RaisesTheShareOfANewWorkerGraduallyInABusyCluster) {
    const auto compute_share = [](double backlog, int uptime_seconds, int other_uptime_seconds) {
        std::vector<WorkerLoad> loads(10, {.backlog = backlog, .uptime = std::chrono::seconds(other_uptime_seconds)});
        loads[0].uptime = std::chrono::seconds(uptime_seconds);
        return ComputeShares(loads)[0];
    };
    EXPECT_LT(compute_share(100, 0, 600), 0.1);
    EXPECT_NEAR(compute_share(100, 20, 600), 0.5, 0.1);
    EXPECT_GT(compute_share(100, 60, 600), 0.99);
    EXPECT_EQ(compute_share(0, 0, 600), 1);
    EXPECT_EQ(compute_share(100, 0, 0), 1);
}

TEST(SplitPlacementTest, DistributesTasksInProportionToShares) {
    const std::vector<double> shares{1.5, 0.25, 1, 1.25};
    for (const uint64_t seed : {uint64_t{1}, uint64_t{0x9e3779b9}, UINT64_MAX}) {
        std::vector<int> task_counts(shares.size());
        for (const size_t worker_index : DistributeTasks(16, shares, seed)) {
            ++task_counts.at(worker_index);
        }
        EXPECT_THAT(task_counts, testing::ElementsAre(6, 1, 4, 5));
    }
}

TEST(SplitPlacementTest, UsesAtMostTwoWorkersPerRowGroupAcrossScans) {
    const auto segments = MakeSegments(100, 4);
    const auto row_groups = ListRowGroups(segments);
    std::map<uint64_t, std::set<size_t>> workers_by_row_group;
    for (size_t first_index = 0; first_index < row_groups.size(); first_index += 7) {
        const auto placement =
            PlaceRowGroups(std::span(row_groups).subspan(first_index), MakeWorkerHashes(10), std::vector(10, 1.0));
        for (size_t worker_index = 0; worker_index < placement.size(); ++worker_index) {
            for (const RowGroupReference& row_group : placement[worker_index]) {
                workers_by_row_group[row_group.placement_hash].insert(worker_index);
            }
        }
    }
    EXPECT_THAT(workers_by_row_group, testing::Each(testing::Pair(testing::_, testing::SizeIs(testing::Le(2)))));
}

TEST(SplitPlacementTest, MergesOnlyAdjacentRowGroupsOfOneSegment) {
    const auto segments = MakeSegments(2, 4);
    auto row_groups = ListRowGroups(segments);
    row_groups.erase(row_groups.begin() + 2);
    proto::Task task;
    AddSplits(row_groups, *task.mutable_splits());
    std::vector<std::string> splits;
    for (const proto::Split& split : task.splits()) {
        splits.push_back(
            std::format("{} {}+{}", split.segment().object_key(), split.first_row_group(), split.row_group_count()));
    }
    EXPECT_THAT(splits, testing::ElementsAre("segment-0 0+2", "segment-0 3+1", "segment-1 0+4"));
}

TEST(TaskSizingTest, TaskCountFollowsTheWork) {
    const auto count_tasks = [](int row_group_count) {
        const ScanTaskLimits limits{.min_weight = 4'000'000, .max_weight = 21'000'000, .max_tasks_per_thread = 5};
        return DivideRowGroups(ListRowGroups(MakeSegments(1, row_group_count)), 8, limits).size();
    };
    EXPECT_EQ(count_tasks(3), 1);
    EXPECT_EQ(count_tasks(12), 3);
    EXPECT_EQ(count_tasks(100), 8);
    EXPECT_EQ(count_tasks(400), 24);
    EXPECT_EQ(count_tasks(10'000), 40);
}

TEST(TaskSizingTest, ParallelismFallsWithTheBacklog) {
    EXPECT_EQ(ChooseParallelism(8, 0), 8);
    EXPECT_EQ(ChooseParallelism(8, 4), 8);
    EXPECT_EQ(ChooseParallelism(8, 16), 2);
    EXPECT_EQ(ChooseParallelism(8, 1000), 1);
}

TEST(TaskSizingTest, ProducersOfOneConsumerHaveEqualPartitionCounts) {
    ExecutableQuery query{.stage_segments = {MakeSegments(1, 1), MakeSegments(50, 4), {}}};
    for (uint32_t stage_id = 0; stage_id < 3; ++stage_id) {
        query.plan.add_stages()->set_stage_id(stage_id);
    }
    for (const int producer_id : {0, 1}) {
        query.plan.mutable_stages(producer_id)->add_partition_column_indexes(0);
        proto::StageInput& input = *query.plan.mutable_stages(2)->add_inputs();
        input.set_producer_stage_id(producer_id);
        input.set_is_partitioned(true);
    }
    EXPECT_THAT(ChoosePartitionCounts(query, 16), testing::ElementsAre(16, 16, 1));
    query.plan.mutable_stages(1)->set_estimated_row_count(200'000'000);
    EXPECT_THAT(ChoosePartitionCounts(query, 16), testing::ElementsAre(50, 50, 1));
    query.plan.mutable_stages(1)->set_is_probe_input(true);
    EXPECT_THAT(ChoosePartitionCounts(query, 16), testing::ElementsAre(16, 16, 1));
}

TEST(TaskSizingTest, CoalescesSmallPartitions) {
    EXPECT_THAT(CoalescePartitions(std::vector<uint64_t>{10, 0, 10}, 0), testing::ElementsAre(PartitionRange{0, 3}));
    EXPECT_THAT(CoalescePartitions(std::vector<uint64_t>{900'000, 0, 10, 900'000}, 0),
                testing::ElementsAre(PartitionRange{0, 2}, PartitionRange{2, 4}));
}

}  // namespace
}  // namespace splitplan
