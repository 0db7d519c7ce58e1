#include "storage/head_timeline.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

TEST(HeadTimelineTest, NeverOverstatesAnAge) {
    constexpr uint64_t kLastId = 20'000;
    HeadTimeline timeline;
    const auto start_time = HeadTimeline::Clock::now();
    for (uint64_t snapshot_id = 0; snapshot_id <= kLastId; ++snapshot_id) {
        timeline.RecordHead(snapshot_id, start_time + std::chrono::seconds(snapshot_id));
    }
    const auto now = start_time + std::chrono::seconds(kLastId);
    for (const uint64_t age_seconds : {1, 60, 3600, 20'000}) {
        const uint64_t snapshot_id = timeline.FindSnapshotOfAge(std::chrono::seconds(age_seconds), now).value_or(-1);
        EXPECT_LE(snapshot_id, kLastId - age_seconds);
        EXPECT_GE(snapshot_id + (age_seconds / 100), kLastId - age_seconds);
    }
    EXPECT_EQ(timeline.FindSnapshotOfAge(20'001s, now), std::nullopt);
    EXPECT_EQ(timeline.FindSnapshotOfAge(std::chrono::seconds::max(), now), std::nullopt);
    EXPECT_EQ(timeline.FindSnapshotOfAge(24h, now + 24h), kLastId);
}

TEST(HeadTimelineTest, MergedAgesExcludeDowntimeAndCountOnce) {
    const auto start_time = HeadTimeline::Clock::now();
    HeadTimeline earlier;
    earlier.RecordHead(1, start_time);
    earlier.RecordHead(2, start_time + 60s);
    const std::string ages = earlier.FormatAges(start_time + 100s);

    const auto restart_time = start_time + 24h;
    HeadTimeline later;
    later.RecordHead(3, restart_time);
    later.MergeAges(ages, restart_time);
    const auto now = restart_time + 10s;
    later.MergeAges(ages, now);
    later.MergeAges(later.FormatAges(now), now);
    EXPECT_EQ(later.FindSnapshotOfAge(111s, now), std::nullopt);
    EXPECT_EQ(later.FindSnapshotOfAge(110s, now), 1);
    EXPECT_EQ(later.FindSnapshotOfAge(51s, now), 1);
    EXPECT_EQ(later.FindSnapshotOfAge(50s, now), 2);
    EXPECT_EQ(later.FindSnapshotOfAge(10s, now), 3);
}

}  // namespace
}  // namespace splitplan
