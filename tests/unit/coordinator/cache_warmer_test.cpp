#include "coordinator/scheduler/cache_warmer.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "unit/coordinator/mock_worker.hpp"

namespace splitplan {
namespace {

TEST(CacheWarmerTest, WarmsTwoCopiesAlthoughTheMembershipChangesBetweenSamples) {
    constexpr uint32_t kRowGroupCount = 20;
    proto::SecurityConfig security;
    security.set_cluster_secret("cluster-secret");
    ChannelPool channels(security);
    MockWorker worker(channels, [](auto&, const auto&) {});
    WorkerPool::Membership membership;
    WorkerPool pool([&] { return membership; }, channels);
    CacheWarmer warmer(pool);

    ExecutableQuery query;
    query.plan.add_stages()->mutable_scan()->add_column_ids(1);
    const auto segment = std::make_shared<proto::Segment>();
    segment->mutable_row_group_row_counts()->resize(kRowGroupCount, 1000);
    query.stage_segments.emplace_back().AddSegment(*segment, segment);

    for (uint32_t index = 0; index < CacheWarmer::kHotSampleCount; ++index) {
        auto descriptions = std::make_shared<std::vector<NodeDescription>>();
        while (descriptions->size() < 3 + (index % 2)) {
            descriptions->push_back({.name = std::to_string(descriptions->size()), .address = worker.GetAddress()});
        }
        membership = descriptions;
        EXPECT_EQ(worker.warmed_row_group_count, 0);
        warmer.RecordQuery(query, SchedulerClock::time_point() + (index * CacheWarmer::kSampleInterval));
    }
    const auto deadline = SchedulerClock::now() + std::chrono::minutes(1);
    while (worker.warmed_row_group_count < 2 * kRowGroupCount && SchedulerClock::now() < deadline) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    EXPECT_EQ(worker.warmed_row_group_count, 2 * kRowGroupCount);
}

}  // namespace
}  // namespace splitplan
