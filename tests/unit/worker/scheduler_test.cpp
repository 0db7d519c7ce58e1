#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "base/thread.hpp"
#include "scan/lazy_value.hpp"
#include "unit/error_matchers.hpp"
#include "worker/cpu_scheduler.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using TaskFunctions = std::vector<CpuScheduler::TaskFunction>;

TEST(CpuSchedulerTest, RunsEveryTaskWithinSlotCount) {
    std::atomic<int> running_count = 0;
    std::atomic<int> step_count = 0;
    const auto run_steps = [&](ScheduledTask& task) {
        for (int step = 0; step < 50; ++step, ++step_count) {
            EXPECT_LE(++running_count, 3);
            std::this_thread::yield();
            --running_count;
            task.YieldCpu();
            task.RunBlocking([] { std::this_thread::yield(); });
        }
    };
    {
        CpuScheduler scheduler({.slot_count = 3, .time_slice = 0ms});
        for (int index = 0; index < 20; ++index) {
            scheduler.SubmitTasks(std::to_string(index % 3), std::to_string(index), TaskFunctions(5, run_steps), {});
        }
    }
    EXPECT_EQ(step_count, 20 * 5 * 50);
}

TEST(CpuSchedulerTest, PreemptsRunningTask) {
    std::latch started(1);
    std::stop_source stop_source;
    CpuScheduler scheduler({});
    const auto run_until_stopped = [&](ScheduledTask& task) {
        started.count_down();
        while (!stop_source.stop_requested()) {
            task.YieldCpu();
        }
    };
    scheduler.SubmitTasks("alice", "long", {run_until_stopped}, stop_source.get_token());
    started.wait();
    scheduler.SubmitTasks("alice", "short", {[&](ScheduledTask&) { EXPECT_TRUE(stop_source.request_stop()); }}, {});
}

TEST(CpuSchedulerTest, BuilderInheritsPriorityOfWaitingQuery) {
    std::latch build_started(1);
    std::atomic<bool> is_waiting = false;
    std::atomic<int> received_value = 0;
    LazyValue<int> shared_value;
    const auto get_value = [&](ScheduledTask& task, std::string_view query_id) {
        const BuildScheduler scheduler{.run_blocking = std::bind_front(&ScheduledTask::RunBlocking, &task),
                                       .promote_task = [&] { task.PromoteTask(); },
                                       .query_id = query_id};
        return shared_value.GetValue(scheduler, [&] {
            build_started.count_down();
            for (int slice_count = 0; slice_count < 100; slice_count += is_waiting ? 1 : 0) {
                task.YieldCpu();
            }
            return std::make_unique<int>(7);
        });
    };
    const auto await_value = [&](ScheduledTask& task) {
        is_waiting = true;
        received_value = get_value(task, "short");
    };
    const auto saturate_worker = [&](ScheduledTask& task) {
        const auto deadline = std::chrono::steady_clock::now() + 30s;
        while (received_value == 0 && std::chrono::steady_clock::now() < deadline) {
            std::this_thread::sleep_for(5ms);  // Holds the slot without becoming a long query.
            task.YieldCpu();
        }
        EXPECT_EQ(received_value, 7);
    };
    CpuScheduler scheduler({.time_slice = 1ns, .oldest_share = 0});
    scheduler.SubmitTasks("alice", "background", {[&](ScheduledTask& task) { get_value(task, "background"); }}, {},
                          {.attained_service = 1h});
    build_started.wait();
    scheduler.SubmitTasks("bob", "other", {saturate_worker}, {}, {.expected_service = 10s});
    scheduler.SubmitTasks("alice", "short", {await_value}, {});
}

TEST(CpuSchedulerTest, EvictsTaskThatAwaitsBuilderOfItsOwnQuery) {
    std::promise<void> short_task_finished;
    LazyValue<int> shared_value;
    const auto build_value = [&] {
        EXPECT_EQ(short_task_finished.get_future().wait_for(30s), std::future_status::ready);
        return std::make_unique<int>(7);
    };
    const auto get_value = [&](ScheduledTask& task) {
        const auto check_cancellation = [&] {
            if (task.GetStopToken().stop_requested()) {
                throw Error(ErrorCode::kCancelled, "the task was evicted");
            }
        };
        const BuildScheduler scheduler{.yield_cpu = check_cancellation,
                                       .run_blocking = std::bind_front(&ScheduledTask::RunBlocking, &task),
                                       .query_id = "long"};
        try {
            EXPECT_EQ(shared_value.GetValue(scheduler, build_value), 7);
        } catch (const Error&) {
            EXPECT_TRUE(task.TryRestart());
        }
    };
    CpuScheduler scheduler({.slot_count = 2, .max_started_task_count = 2});
    scheduler.SubmitTasks("alice", "long", TaskFunctions(2, get_value), {}, {.attained_service = 1h});
    scheduler.SubmitTasks("bob", "short", {[&](ScheduledTask&) { short_task_finished.set_value(); }}, {});
}

TEST(CpuSchedulerTest, EvictsAnotherTaskIfTheFirstCannotExit) {
    std::latch both_blocked(2);
    std::atomic<int> evicted_count = 0;
    std::atomic<bool> has_short_task_run = false;
    const auto exit_unless_evicted_first = [&](ScheduledTask& task) {
        task.RunBlocking([&] {
            both_blocked.count_down();
            while (!task.GetStopToken().stop_requested() && !has_short_task_run) {
                std::this_thread::sleep_for(1ms);
            }
            if (evicted_count++ == 0) {
                has_short_task_run.wait(false);
            }
        });
    };
    CpuScheduler scheduler({.slot_count = 2, .max_started_task_count = 2});
    scheduler.SubmitTasks("alice", "long", TaskFunctions(2, exit_unless_evicted_first), {}, {.attained_service = 1h});
    both_blocked.wait();
    scheduler.SubmitTasks("bob", "short", {[&](ScheduledTask&) { has_short_task_run = true; }}, {});
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (!has_short_task_run && std::chrono::steady_clock::now() < deadline) {
        scheduler.ReclaimStalledSlots();
        std::this_thread::sleep_for(5ms);
    }
    EXPECT_TRUE(has_short_task_run.exchange(true));
    has_short_task_run.notify_all();
}

TEST(CpuSchedulerTest, ReclaimsSlotOfTaskThatDoesNotYield) {
    std::latch both_running(2);
    const auto wait_for_other = [&](ScheduledTask&) { both_running.arrive_and_wait(); };
    {
        CpuScheduler scheduler({.stall_timeout = 0ms});
        scheduler.SubmitTasks("alice", "0", TaskFunctions(2, wait_for_other), {});
        scheduler.ReclaimStalledSlots();
    }
    EXPECT_TRUE(both_running.try_wait());
}

TEST(CpuSchedulerTest, UnchargedOperationDoesNotRaiseTheRank) {
    std::latch finished(1);
    CpuScheduler scheduler({.stall_timeout = 0ms});
    const auto use_cpu_time = [&] {
        const auto end_time = GetThreadCpuTime() + 50ms;
        while (GetThreadCpuTime() < end_time) {
            scheduler.ReclaimStalledSlots();  // Charges the running slice.
        }
    };
    const auto check_ranks = [&](ScheduledTask& task) {
        const uint64_t initial_rank = task.GetLoadPriority()->rank;
        task.RunUncharged(use_cpu_time);
        EXPECT_LE(task.GetLoadPriority()->rank, initial_rank);
        use_cpu_time();
        task.RunBlocking([] {});
        EXPECT_GT(task.GetLoadPriority()->rank, initial_rank);
    };
    scheduler.SubmitTasks("alice", "0", {[&](ScheduledTask& task) {
                              check_ranks(task);
                              finished.count_down();
                          }},
                          {});
    finished.wait();
}

TEST(CpuSchedulerTest, HasNoIdleSlotWhileSaturated) {
    std::latch released(1);
    CpuScheduler scheduler({});
    EXPECT_TRUE(scheduler.WaitForIdleSlot(0s));
    scheduler.SubmitTasks("alice", "0", {[&](ScheduledTask&) { released.wait(); }}, {});
    EXPECT_FALSE(scheduler.WaitForIdleSlot(10ms));
    released.count_down();
    EXPECT_TRUE(scheduler.WaitForIdleSlot(1h));
}

TEST(CpuSchedulerTest, RefusesOverloadAndRunsCancelledTasksFirst) {
    std::latch submitted(1);
    std::stop_source stop_source;
    std::vector<std::string> order;
    {
        CpuScheduler scheduler({.max_queued_task_count = 3});
        scheduler.SubmitTasks("alice", "0", {[&](ScheduledTask&) { submitted.wait(); }}, {});
        scheduler.SubmitTasks("alice", "1", {[&](ScheduledTask&) { order.emplace_back("live"); }}, {});
        scheduler.SubmitTasks("alice", "2", {[&](ScheduledTask&) { order.emplace_back("cancelled"); }},
                              stop_source.get_token());
        EXPECT_THAT([&] { scheduler.SubmitTasks("alice", "3", {[](ScheduledTask&) {}}, {}); },
                    ThrowsErrorCode(ErrorCode::kOverloaded));
        stop_source.request_stop();
        scheduler.PromoteCancelledTasks();
        submitted.count_down();
    }
    EXPECT_THAT(order, testing::ElementsAre("cancelled", "live"));
}

TEST(CpuSchedulerTest, EvictsBlockedTaskOfLargeQueryAndRunsItAgain) {
    constexpr int kMaxStartedTaskCount = 4;
    std::latch all_started(kMaxStartedTaskCount);
    std::mutex mutex;
    std::condition_variable_any small_query_finished;
    bool is_small_query_finished = false;
    std::atomic<int> run_count = 0;
    std::atomic<int> finished_count = 0;
    const auto wait_for_small_query = [&](ScheduledTask& task) {
        const bool is_first_run = ++run_count <= kMaxStartedTaskCount;
        task.RunBlocking([&] {
            all_started.count_down(is_first_run ? 1 : 0);
            std::unique_lock lock(mutex);
            small_query_finished.wait(lock, task.GetStopToken(), [&] { return is_small_query_finished; });
        });
        finished_count += task.TryRestart() ? 0 : 1;
    };
    const auto finish_small_query = [&](ScheduledTask&) {
        const std::scoped_lock lock(mutex);
        is_small_query_finished = true;
        small_query_finished.notify_all();
    };
    {
        CpuScheduler scheduler({.max_started_task_count = kMaxStartedTaskCount});
        scheduler.SubmitTasks("alice", "large", TaskFunctions(kMaxStartedTaskCount, wait_for_small_query), {});
        all_started.wait();
        scheduler.SubmitTasks("alice", "large", {[](ScheduledTask&) {}}, {}, {.attained_service = 100ms});
        scheduler.SubmitTasks("bob", "small", {finish_small_query}, {});
    }
    EXPECT_GT(run_count, kMaxStartedTaskCount);
    EXPECT_EQ(finished_count, kMaxStartedTaskCount);
}

}  // namespace
}  // namespace splitplan
