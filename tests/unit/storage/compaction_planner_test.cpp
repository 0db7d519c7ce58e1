#include "storage/compaction_planner.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

constexpr int kCommitsPerDay = 8640;

/// One partition of a table with a cluster key.
struct CompactionPlannerTest : testing::Test {
    RunSummary& AddRun(uint64_t row_count) {
        const uint64_t id = ++context.last_segment_id;
        return partition.runs.emplace_back(
            RunSummary{.first_segment_id = id,
                       .first_arrival_id = id,
                       .last_arrival_id = id,
                       .row_count = row_count,
                       .byte_count = row_count * 33,
                       .buffered_byte_count = std::min<uint64_t>(row_count, 1 << 20) * 33,
                       .is_sorted = true});
    }

    /// Returns the number of rewritten rows.
    uint64_t MergeRuns(const CompactionPolicy& policy = {}) {
        uint64_t rewritten_row_count = 0;
        for (const PartitionRuns& plan : PlanPartition(partition, context, policy)) {
            std::erase_if(partition.runs, [&](const RunSummary& run) {
                return std::ranges::count(plan.runs, run.first_segment_id, &RunSummary::first_segment_id) > 0;
            });
            RunSummary& output = AddRun(SumRuns(plan.runs, &RunSummary::row_count));
            output.first_arrival_id = plan.runs.front().first_arrival_id;
            output.last_arrival_id = plan.runs.back().last_arrival_id;
            rewritten_row_count += output.row_count;
        }
        return rewritten_row_count;
    }

    uint64_t CommitForOneDay(uint64_t commit_row_count, const CompactionPolicy& policy = {}) {
        uint64_t rewritten_row_count = 0;
        for (int commit = 0; commit < kCommitsPerDay; ++commit) {
            AddRun(commit_row_count);
            rewritten_row_count += MergeRuns(policy);
            max_run_count = std::max(max_run_count, partition.runs.size());
        }
        return rewritten_row_count;
    }

    PartitionRuns partition;
    CompactionContext context{.has_cluster_key = true, .fragmented_partition_count = 1};
    size_t max_run_count = 0;
};

TEST_F(CompactionPlannerTest, DayOfCommitsBecomesOneRunThatLateRowsDoNotRewrite) {
    constexpr uint64_t kDayRowCount = uint64_t{288'000} * kCommitsPerDay;
    const uint64_t rewritten_row_count = CommitForOneDay(288'000);
    EXPECT_LE(rewritten_row_count + CommitForOneDay(200), 5 * kDayRowCount);
    EXPECT_GE(std::ranges::max(partition.runs, {}, &RunSummary::row_count).row_count, kDayRowCount);
    EXPECT_LE(max_run_count, 40);
    EXPECT_LT(CommitForOneDay(200) + MergeRuns({.is_full = true}), kDayRowCount / 20);
    EXPECT_EQ(partition.runs.size(), 2);
}

TEST_F(CompactionPlannerTest, LeveledPolicyKeepsOneRunPerLevel) {
    CommitForOneDay(288'000, {.is_leveled = true});
    EXPECT_LE(max_run_count, 6);
}

TEST_F(CompactionPlannerTest, DeletedRowsAreDroppedAboveAFifthOrOnRequest) {
    AddRun(5'000'000'000).deleted_row_count = 1;
    EXPECT_EQ(MergeRuns(), 0);
    EXPECT_EQ(MergeRuns({.is_full = true}), 5'000'000'000);
    AddRun(1000).deleted_row_count = 201;
    EXPECT_EQ(MergeRuns(), 1000);
}

TEST_F(CompactionPlannerTest, UnsortedSegmentDoesNotRewriteALargerRun) {
    AddRun(1'000'000);
    AddRun(1000).is_sorted = false;
    EXPECT_EQ(MergeRuns(), 1000);
}

}  // namespace
}  // namespace splitplan
