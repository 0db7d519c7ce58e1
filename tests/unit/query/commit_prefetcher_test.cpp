#include "query/cache/commit_prefetcher.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "unit/query/mock_worker.hpp"

namespace splitplan {
namespace {

TEST(CommitPrefetcherTest, PrefetchesOnlySmallCommitsToRecentlyScannedTables) {
    proto::SecurityConfig security;
    security.set_cluster_secret("cluster-secret");
    ChannelPool channels(security);
    MockWorker worker(channels, [](auto&, const auto&) {});
    auto membership = std::make_shared<std::vector<NodeDescription>>(
        1, NodeDescription{.name = "worker", .address = worker.GetAddress()});
    const auto pool = CreateWorkerPool([&] { return membership; }, channels);
    CommitPrefetcher prefetcher(*pool);

    ExecutableQuery query;
    proto::StageScan& scan = *query.plan.add_stages()->mutable_scan();
    scan.mutable_table()->set_table_id(1);
    scan.add_column_ids(1);
    SchedulerTime now;
    const auto commit_segment = [&](uint64_t table_id, int row_group_count, uint32_t rows_per_row_group) {
        proto::Segment segment;
        segment.mutable_row_group_row_counts()->resize(row_group_count, rows_per_row_group);
        prefetcher.PrefetchSegments(table_id, {&segment, 1}, now);
    };
    prefetcher.RecordQuery(query, now);
    commit_segment(2, 2, 10);
    commit_segment(1, 2, CommitPrefetcher::kMaxScanWeight);
    now += 2 * CommitPrefetcher::kColumnTtl;
    commit_segment(1, 2, 10);
    prefetcher.RecordQuery(query, now);
    commit_segment(1, 1, 10);

    const auto deadline = SchedulerClock::now() + std::chrono::minutes(1);
    while (worker.warmed_row_group_count == 0 && SchedulerClock::now() < deadline) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    EXPECT_EQ(worker.warmed_row_group_count, 1);

    // The outputs of a compaction are warmed at any size, before the call returns.
    prefetcher.RecordQuery(query, SchedulerClock::now());
    proto::Segment output;
    output.mutable_row_group_row_counts()->resize(4, CommitPrefetcher::kMaxScanWeight);
    for (const uint64_t table_id : {2, 1}) {
        prefetcher.WarmRewrittenSegments(table_id, {&output, 1}, {});
    }
    EXPECT_EQ(worker.warmed_row_group_count, 5);
}

}  // namespace
}  // namespace splitplan
