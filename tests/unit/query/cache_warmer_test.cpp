#include "query/cache/cache_warmer.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "unit/query/mock_worker.hpp"

namespace splitplan {
namespace {

class CacheWarmerTest : public testing::Test {
protected:
    static proto::SecurityConfig MakeSecurityConfig() {
        proto::SecurityConfig security;
        security.set_cluster_secret("cluster-secret");
        return security;
    }

    static ExecutableQuery MakeScan(int row_group_count) {
        ExecutableQuery query;
        query.plan.add_stages()->mutable_scan()->add_column_ids(1);
        const auto segment = std::make_shared<proto::Segment>();
        segment->mutable_row_group_row_counts()->resize(row_group_count, 1000);
        query.stage_segments.emplace_back().AddSegment(*segment, segment);
        return query;
    }

    void SetWorkerCount(size_t worker_count) {
        auto descriptions = std::make_shared<std::vector<NodeDescription>>();
        while (descriptions->size() < worker_count) {
            descriptions->push_back({.name = std::to_string(descriptions->size()), .address = worker_.GetAddress()});
        }
        membership_ = descriptions;
    }

    /// Returns the number of row group copies that `sample_count` samples of one scan request.
    uint32_t CountWarmedCopies(int row_group_count, uint32_t sample_count) {
        uint32_t copy_count = 0;
        for (uint32_t index = 0; index < sample_count; ++index) {
            for (const auto& call :
                 warmer_.SampleQuery(MakeScan(row_group_count), now_ += CacheWarmer::kSampleInterval)) {
                for (const proto::Split& split : call.request.splits()) {
                    copy_count += split.row_group_count();
                }
            }
        }
        return copy_count;
    }

    ChannelPool channels_{MakeSecurityConfig()};
    MockWorker worker_{channels_, [](auto&, const auto&) {}};
    WorkerPool::Membership membership_;
    std::unique_ptr<WorkerPool> pool_ = CreateWorkerPool([this] { return membership_; }, channels_);
    CacheWarmer warmer_{*pool_};
    SchedulerTime now_;
};

TEST_F(CacheWarmerTest, WarmsAThirdCopyOnlyForFrequentSmallScans) {
    SetWorkerCount(10);
    EXPECT_EQ(CountWarmedCopies(/*row_group_count=*/100, CacheWarmer::kHotSampleCount), 200);
    EXPECT_EQ(CountWarmedCopies(/*row_group_count=*/20, CacheWarmer::kHotSampleCount - 1), 0);
    EXPECT_EQ(CountWarmedCopies(/*row_group_count=*/20, CacheWarmer::kHotSampleCount), 20);
}

TEST_F(CacheWarmerTest, WarmsTwoCopiesAlthoughTheMembershipChangesBetweenSamples) {
    constexpr uint32_t kRowGroupCount = 20;
    for (uint32_t index = 0; index < CacheWarmer::kHotSampleCount; ++index) {
        SetWorkerCount(3 + (index % 2));
        EXPECT_EQ(worker_.warmed_row_group_count, 0);
        warmer_.RecordQuery(MakeScan(kRowGroupCount), now_ += CacheWarmer::kSampleInterval);
    }
    const auto deadline = SchedulerClock::now() + std::chrono::minutes(1);
    while (worker_.warmed_row_group_count < 2 * kRowGroupCount && SchedulerClock::now() < deadline) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    EXPECT_EQ(worker_.warmed_row_group_count, 2 * kRowGroupCount);
}

}  // namespace
}  // namespace splitplan
