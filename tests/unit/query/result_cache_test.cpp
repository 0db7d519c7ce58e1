#include "query/cache/result_cache.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace splitplan {
namespace {

constexpr uint64_t kCapacityBytes = 1'000'000;
constexpr uint64_t kTaskBytes = 100'000;

std::vector<CachedTask> MakeTasks(size_t task_count) {
    CachedTask task;
    task.part_units.emplace_back().Add()->set_byte_count(kTaskBytes);
    return {task_count, task};
}

void WaitUntilByteCountIsAtMost(const ResultCache& cache, uint64_t byte_count) {
    while (cache.GetByteCount() > byte_count) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
}

TEST(ResultCacheTest, StaysWithinItsCapacityAndEvictsTheLeastRecentlyUsedEntry) {
    ResultCache cache(kCapacityBytes, std::chrono::hours(1));
    for (int index = 0; index < 100; ++index) {
        cache.StoreTasks(std::to_string(index), MakeTasks(1));
        ASSERT_LE(cache.GetByteCount(), kCapacityBytes);
    }
    WaitUntilByteCountIsAtMost(cache, kCapacityBytes - (2 * kTaskBytes));
    cache.StoreTasks("new", MakeTasks(1));
    EXPECT_NE(cache.FindTasks("new"), nullptr);
    EXPECT_EQ(cache.FindTasks("0"), nullptr);
}

TEST(ResultCacheTest, KeepsAPrefixOfALargeStage) {
    ResultCache cache(kCapacityBytes, std::chrono::hours(1));
    cache.StoreTasks("large", MakeTasks(100));
    EXPECT_EQ(cache.FindTasks("large")->size(), 2);
}

TEST(ResultCacheTest, FreesExpiredEntriesWithoutFurtherCalls) {
    ResultCache cache(kCapacityBytes, std::chrono::milliseconds(5));
    cache.StoreTasks("private", MakeTasks(1));
    WaitUntilByteCountIsAtMost(cache, 0);
    EXPECT_EQ(cache.FindTasks("private"), nullptr);
}

}  // namespace
}  // namespace splitplan
