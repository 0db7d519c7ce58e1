#include "scheduler/replica_groups.hpp"

#include <gmock/gmock.h>

#include <format>

namespace splitplan {
namespace {

class ReplicaGroupsTest : public testing::Test {
protected:
    ReplicaGroupsTest() {
        for (int index = 0; index < 40; ++index) {
            workers_.push_back(std::make_shared<WorkerStatus>(
                NodeDescription{.name = std::format("worker-{}", index), .thread_count = 1},
                std::make_shared<ProbeTimeouts>(kDefaultProbeTimeout), now_));
        }
        query_.plan.add_stages()->mutable_scan();
        query_.plan.add_stages()->set_stage_id(1);
    }

    /// Returns how a scan of segments with `row_counts`, in a tree of `tree_size`, uses a replica group.
    std::optional<ReplicatedScan> FindScan(const std::vector<uint32_t>& row_counts, TreeSize tree_size) {
        SegmentList segments;
        for (const uint32_t row_count : row_counts) {
            const auto segment = std::make_shared<proto::Segment>();
            segment->set_row_count(row_count);
            segment->add_row_group_row_counts(row_count);
            segments.AddSegment(*segment, segment);
        }
        query_.stage_segments = {{segments, tree_size}, {}};
        const auto scans = FindReplicatedScans(query_, workers_);
        return scans.empty() ? std::nullopt : std::optional(scans.at(0));
    }

    /// Runs scans of 5 ms for a minute. Returns the scan count of each worker that is used in the last 10 s.
    std::map<size_t, int> RunScans(int scans_per_second, uint32_t backlog) {
        const ReplicatedScan scan{.group_hash = 1, .work = std::chrono::milliseconds(5)};
        std::map<size_t, int> scan_counts;
        for (int index = 0; index < 60 * scans_per_second; ++index) {
            now_ += std::chrono::microseconds(1'000'000 / scans_per_second);
            query_.request_prototype.set_query_id(std::to_string(index));
            const size_t worker_index = groups_.SelectWorkers(query_, scan, workers_, shares_, now_).at(0);
            workers_[worker_index]->RecordFinishedTask(backlog, /*is_cache_thrashing=*/false, now_);
            if (index >= 50 * scans_per_second) {
                ++scan_counts[worker_index];
            }
        }
        return scan_counts;
    }

    SchedulerTime now_{std::chrono::hours(1)};
    WorkerList workers_;
    std::vector<double> shares_ = std::vector(40, 1.0);
    ExecutableQuery query_;
    ReplicaGroups groups_;
};

TEST_F(ReplicaGroupsTest, FanOutFollowsTheWork) {
    const std::vector<uint32_t> row_counts(40, 20'000);
    const TreeSize tree_size{.row_count = 800'000, .segment_count = 40};
    EXPECT_EQ(FindScan(row_counts, tree_size).value_or(ReplicatedScan{.worker_count = 0}).worker_count, 1);
    query_.expected_service = std::chrono::milliseconds(195);
    EXPECT_EQ(FindScan(row_counts, tree_size).value_or(ReplicatedScan()).worker_count, 20);
    query_.expected_service = std::chrono::seconds(1);
    EXPECT_FALSE(FindScan(row_counts, tree_size));
}

TEST_F(ReplicaGroupsTest, LargeTreeReplicatesOnlyTheTinySegmentsOfNarrowScans) {
    const TreeSize tree_size{.row_count = 1'000'000'000, .segment_count = 2000};
    EXPECT_TRUE(FindScan({1'000'000, 1000}, tree_size));
    EXPECT_FALSE(FindScan({1'000'000, 100'000}, tree_size));
    std::vector<uint32_t> row_counts(workers_.size(), 1'000'000);
    row_counts.push_back(1000);
    EXPECT_FALSE(FindScan(row_counts, tree_size));
}

TEST_F(ReplicaGroupsTest, GroupGrowsAndShrinksWithContendedDemand) {
    EXPECT_THAT(RunScans(/*scans_per_second=*/100, /*backlog=*/0), testing::SizeIs(1));
    EXPECT_THAT(RunScans(/*scans_per_second=*/10, /*backlog=*/5), testing::SizeIs(3));
    const auto scan_counts = RunScans(/*scans_per_second=*/400, /*backlog=*/5);
    EXPECT_THAT(scan_counts, testing::SizeIs(workers_.size()));
    EXPECT_THAT(scan_counts, testing::Each(testing::Pair(testing::_, testing::Lt(150))));  // The mean is 100.
    now_ += std::chrono::minutes(5);
    EXPECT_THAT(RunScans(/*scans_per_second=*/1, /*backlog=*/5), testing::SizeIs(1));
}

TEST_F(ReplicaGroupsTest, UploadStaysOnOneMemberUnlessThatIsOverloaded) {
    query_.uploads_by_digest["digest"];
    const auto scan_counts = RunScans(/*scans_per_second=*/10, /*backlog=*/5);
    ASSERT_THAT(scan_counts, testing::SizeIs(1));
    const size_t worker_index = scan_counts.begin()->first;
    shares_[worker_index] = 0.2;
    EXPECT_LT(RunScans(/*scans_per_second=*/10, /*backlog=*/5)[worker_index], 20);
}

}  // namespace
}  // namespace splitplan
