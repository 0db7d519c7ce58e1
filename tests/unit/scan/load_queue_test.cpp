#include "scan/load_queue.hpp"

#include <gtest/gtest.h>

#include <latch>

namespace splitplan {
namespace {

LoadPriority MakeLoadPriority(uint64_t rank) {
    auto account = std::make_shared<LoadAccount>();
    account->rank = rank;
    return account;
}

/// Returns the keys of `loads` in the order of their start. `change_ranks` runs while all are queued.
std::string RunQueuedLoads(const LoadQueueOptions& options,
                           const std::vector<std::pair<std::string, LoadPriority>>& loads,
                           const std::function<void(LoadQueue&)>& change_ranks) {
    std::latch submitted(1);
    std::latch finished(std::ssize(loads));
    std::string order;
    LoadQueue queue(options);
    queue.SubmitLoad({}, MakeLoadPriority(0), [&](const LoadPriority&) { submitted.wait(); });
    for (const auto& [key, priority] : loads) {
        queue.SubmitLoad(CacheKey::HashName(key), priority, [&, key](const LoadPriority&) {
            order += key;
            finished.count_down();
        });
    }
    change_ranks(queue);
    submitted.count_down();
    finished.wait();
    return order;
}

TEST(LoadQueueTest, OrdersLoadsByCurrentRankAndThenBySubmission) {
    const LoadPriority first = MakeLoadPriority(1);
    const LoadPriority second = MakeLoadPriority(2);
    const LoadPriority demoted = MakeLoadPriority(0);
    const auto change_ranks = [&](LoadQueue& queue) {
        queue.RaisePriority(CacheKey::HashName("b"), first);
        queue.RaisePriority(CacheKey::HashName("d"), second);
        demoted->rank = 3;
    };
    EXPECT_EQ(
        RunQueuedLoads({.oldest_load_interval = 100},
                       {{"x", nullptr}, {"y", demoted}, {"a", second}, {"b", second}, {"c", second}, {"d", first}},
                       change_ranks),
        "bdacyx");
}

TEST(LoadQueueTest, StartsTheOldestLoadAtIntervals) {
    const LoadPriority urgent = MakeLoadPriority(1);
    EXPECT_EQ(
        RunQueuedLoads({.oldest_load_interval = 3},
                       {{"x", nullptr}, {"y", nullptr}, {"a", urgent}, {"b", urgent}, {"c", urgent}, {"d", urgent}},
                       [](LoadQueue&) {}),
        "axbcyd");
}

TEST(LoadQueueTest, RaisesTheRankOfARunningLoadAndIsNotIdleMeanwhile) {
    std::latch started(1);
    std::latch raised(1);
    LoadQueue queue({});
    const CacheKey key = CacheKey::HashName("prefetch");
    queue.SubmitLoad(key, nullptr, [&](const LoadPriority&) {
        const auto get_rank = LoadQueue::GetRankSource();
        EXPECT_EQ(get_rank(), UINT64_MAX);
        started.count_down();
        raised.wait();
        EXPECT_EQ(get_rank(), 7);
    });
    started.wait();
    EXPECT_FALSE(queue.WaitUntilIdle(std::chrono::milliseconds(1)));
    queue.RaisePriority(key, MakeLoadPriority(7));
    raised.count_down();
    EXPECT_TRUE(queue.WaitUntilIdle(std::chrono::hours(1)));
    EXPECT_EQ(LoadQueue::GetRankSource()(), 0);
}

TEST(LoadQueueTest, ChargesALoadThatOnlyWaits) {
    const LoadPriority priority = MakeLoadPriority(0);
    {
        std::latch finished(1);
        LoadQueue queue({.thread_count = 2, .unreported_cost = &LoadAccount::unreported_store_microseconds});
        queue.SubmitLoad({}, priority, [&](const LoadPriority&) {
            std::this_thread::sleep_for(std::chrono::milliseconds(20));
            finished.count_down();
        });
        finished.wait();
    }
    EXPECT_GE(priority->uncharged_microseconds, 10'000);
    EXPECT_EQ(priority->unreported_store_microseconds, priority->uncharged_microseconds);
    EXPECT_EQ(priority->unreported_disk_microseconds, 0);
}

}  // namespace
}  // namespace splitplan
