#include "worker/operator_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/polling.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Reservation = OperatorMemory::Reservation;

/// A reserve of 200 MiB and one grant of 400 MiB.
constexpr uint64_t kCapacityBytes = 600 << 20;
constexpr uint64_t kLongCpuMicroseconds = 1ULL << 40;

std::future<void> StartWaiting(Reservation& reservation) {
    return std::async(std::launch::async, [&] { reservation.WaitForMemory({}); });
}

TEST(OperatorMemoryTest, PausesOnlyLargeTasksWhileTheGrantIsHeld) {
    OperatorMemory memory(600 << 20, 1);
    auto holder = std::make_unique<OperatorMemory::Reservation>(memory);
    OperatorMemory::Reservation large(memory);
    OperatorMemory::Reservation medium(memory);
    EXPECT_TRUE(holder->UpdateUsage(300 << 20));
    EXPECT_FALSE(large.UpdateUsage(60 << 20));
    EXPECT_TRUE(medium.UpdateUsage(40 << 20));
    const std::jthread release_grant([&] { holder.reset(); });
    large.WaitForMemory({});
    EXPECT_TRUE(large.UpdateUsage(300 << 20));
}

TEST(OperatorMemoryTest, ShortQueryRevokesTheMemoryOfALongOne) {
    OperatorMemory memory(kCapacityBytes, 1, 1h);
    const QueryUsage long_query{.cpu_microseconds = kLongCpuMicroseconds};
    const QueryUsage short_query;
    Reservation grant_holder(memory, &long_query);
    Reservation ungranted_holder(memory, &long_query);
    Reservation task(memory, &short_query);
    Reservation other_task(memory, &short_query);
    ASSERT_TRUE(grant_holder.UpdateUsage(400 << 20));
    ASSERT_TRUE(ungranted_holder.UpdateUsage(50 << 20));
    ASSERT_TRUE(other_task.UpdateUsage(40 << 20));
    EXPECT_TRUE(task.UpdateUsage(100 << 20));
    EXPECT_FALSE(task.UpdateUsage(140 << 20));
    auto wait = StartWaiting(task);
    EXPECT_TRUE(WaitUntil([&] { return ungranted_holder.IsRevoked(); }, 60s));
    ungranted_holder.ReleaseRevokedMemory();
    wait.get();
    EXPECT_FALSE(task.IsRevoked() || other_task.IsRevoked() || grant_holder.IsRevoked());
}

TEST(OperatorMemoryTest, ShortQueryThatOutgrowsTheReserveSpillsInsteadOfWaiting) {
    OperatorMemory memory(kCapacityBytes, 1, 1h);
    const QueryUsage long_query{.cpu_microseconds = kLongCpuMicroseconds};
    const QueryUsage short_query;
    Reservation grant_holder(memory, &long_query);
    Reservation task(memory, &short_query);
    ASSERT_TRUE(grant_holder.UpdateUsage(300 << 20));
    ASSERT_FALSE(task.UpdateUsage(250 << 20));
    task.WaitForMemory({});
    ASSERT_TRUE(task.IsRevoked());
    task.ReleaseRevokedMemory();
    task.WaitForMemory({});
    EXPECT_LT(task.GetSpillLimitBytes(), 150 << 20);
    EXPECT_TRUE(task.UpdateUsage(task.GetSpillLimitBytes()));
    EXPECT_TRUE(task.TryEndConfinement());
    EXPECT_EQ(task.GetSpillLimitBytes(), memory.GetTaskLimitBytes());
}

TEST(OperatorMemoryTest, ShortQueriesUseWhatTheHolderOfAGrantDoesNot) {
    OperatorMemory memory(kCapacityBytes, 1, 1h);
    const QueryUsage long_query{.cpu_microseconds = kLongCpuMicroseconds};
    const QueryUsage short_query;
    Reservation grant_holder(memory, &long_query);
    ASSERT_TRUE(grant_holder.UpdateUsage(100 << 20));
    std::list<Reservation> tasks;
    for (int index = 0; index < 5; ++index) {
        EXPECT_TRUE(tasks.emplace_back(memory, &short_query).UpdateUsage(100 << 20));
    }
    ASSERT_FALSE(grant_holder.UpdateUsage(200 << 20));
    auto wait = StartWaiting(grant_holder);
    tasks.pop_back();
    wait.get();
    EXPECT_FALSE(tasks.back().UpdateUsage(110 << 20));
}

TEST(OperatorMemoryTest, CountsAllMemoryOfATaskWithoutAGrant) {
    OperatorMemory memory(12ULL << 30, 16, 1h);  // A reserve of 4 GiB, and grants of 512 MiB.
    const QueryUsage query;
    std::list<Reservation> tasks;
    for (int index = 0; index < 12; ++index) {
        EXPECT_TRUE(tasks.emplace_back(memory, &query).UpdateUsage(1 << 30));
    }
    EXPECT_FALSE(tasks.emplace_back(memory, &query).UpdateUsage(1 << 30));
}

TEST(OperatorMemoryTest, FirstOfTheWaitingTasksRevokesTheLast) {
    OperatorMemory memory(kCapacityBytes, 1, 1h);
    const QueryUsage query;
    std::list<Reservation> tasks;
    for (int index = 0; index < 6; ++index) {
        ASSERT_TRUE(tasks.emplace_back(memory, &query).UpdateUsage(100 << 20));
        tasks.back().AddCpuTime(1h);  // Makes it too costly to revoke while another task can run.
        std::this_thread::sleep_for(1us);
    }
    std::stop_source stop_source;
    std::vector<std::future<void>> waits;
    for (Reservation& task : tasks) {
        ASSERT_FALSE(task.UpdateUsage(120 << 20));
        waits.push_back(std::async(std::launch::async, [&] { task.WaitForMemory(stop_source.get_token()); }));
    }
    waits.back().get();
    EXPECT_TRUE(tasks.back().IsRevoked());
    tasks.back().ReleaseRevokedMemory();
    waits.front().get();
    EXPECT_FALSE(tasks.front().IsRevoked());
    stop_source.request_stop();
}

TEST(OperatorMemoryTest, SmallTaskThatWaitsBehindShortQueriesGetsAGrant) {
    const QueryUsage long_query{.cpu_microseconds = kLongCpuMicroseconds};
    const QueryUsage* const compaction = nullptr;
    const QueryUsage short_query;
    for (const QueryUsage* query : {&long_query, compaction}) {
        OperatorMemory memory(kCapacityBytes, 1, 1ms);
        std::list<Reservation> short_tasks;
        for (int index = 0; index < 6; ++index) {
            ASSERT_TRUE(short_tasks.emplace_back(memory, &short_query).UpdateUsage(100 << 20));
        }
        Reservation task(memory, query);
        ASSERT_FALSE(task.UpdateUsage(20 << 20));
        auto wait = StartWaiting(task);
        EXPECT_TRUE(WaitUntil([&] { return std::ranges::any_of(short_tasks, &Reservation::IsRevoked); }, 60s));
        short_tasks.clear();
        wait.get();
        EXPECT_FALSE(task.IsRevoked());
    }
}

TEST(OperatorMemoryTest, GrantIsRevokedOnlyForAFarShorterQuery) {
    OperatorMemory memory(kCapacityBytes, 1, 1ms);
    const QueryUsage holder_query{.cpu_microseconds = kLongCpuMicroseconds};
    QueryUsage waiting_query{.cpu_microseconds = kLongCpuMicroseconds / 2};
    Reservation grant_holder(memory, &holder_query);
    Reservation task(memory, &waiting_query);
    ASSERT_TRUE(grant_holder.UpdateUsage(300 << 20));
    ASSERT_FALSE(task.UpdateUsage(300 << 20));
    auto wait = StartWaiting(task);
    EXPECT_FALSE(WaitUntil([&] { return grant_holder.IsRevoked(); }, 200ms));
    waiting_query.cpu_microseconds = kLongCpuMicroseconds / 8;
    EXPECT_TRUE(WaitUntil([&] { return grant_holder.IsRevoked(); }, 60s));
    grant_holder.ReleaseRevokedMemory();
    wait.get();
    EXPECT_FALSE(grant_holder.UpdateUsage(300 << 20));
}

}  // namespace
}  // namespace splitplan
