// Runs tasks on a fixed number of CPU slots and preempts them at their yield points.
#pragma once

#include <sched.h>

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "proto/task.pb.h"
#include "worker/run_queue.hpp"

namespace splitplan {

class CpuScheduler;

/// Adds work that must be repeated to the metric splitplan_evicted_task_cpu_seconds_total.
void RecordEvictedCpuTime(const std::string& resource, std::chrono::nanoseconds cpu_time);

QueryProfile ReadQueryProfile(const proto::QueryPriority& priority);

/// A task's handle to the scheduler. Only the task's own thread can call it.
class ScheduledTask {
public:
    /// If the time slice has ended, blocks while tasks of higher priority run, and returns true.
    bool YieldCpu();
    /// Releases the CPU slot for the duration of `operation`.
    void RunBlocking(const std::function<void()>& operation);
    /// Like RunBlocking, for a wait for the memory of other tasks. Those then run before further large tasks start.
    void RunMemoryWait(const std::function<void()>& operation);
    /// Runs `operation` in the task's slot, and ends the slice. That slice does not raise the query's service.
    void RunUncharged(const std::function<void()>& operation);
    /// Returns the account of the task's query, for the loads that it requests.
    [[nodiscard]] LoadPriority GetLoadPriority() const { return group_->load_account; }
    /// Adds the cost of the query's loads that no task has reported yet.
    void ReportLoadCosts(proto::ExecutionStatistics& statistics) const;
    /// Returns a token that is set when the task must exit, because its call is cancelled or it is evicted.
    [[nodiscard]] std::stop_token GetStopToken() const { return run_stop_source_.get_token(); }
    /// If the task was evicted to make room for a smaller query, returns true, and the task's function is called again
    /// some time after it returns. Call it when the function has failed.
    bool TryRestart();
    /// Runs the task's next slice before those of other tasks. Any thread can call it while the task is started.
    void PromoteTask();

private:
    friend class CpuScheduler;

    [[nodiscard]] bool ShouldExit() const { return is_evicted_ || call_stop_token_.stop_requested(); }

    struct Thread {
        /// Makes the thread wake on the caller's core. The kernel would otherwise queue it behind a running task,
        /// because no core is idle until the caller sleeps. See journal/traffic-fixed-cost.md.
        void PinToCurrentCore();
        void RestoreAffinity();

        std::condition_variable slot_granted;
        ScheduledTask* running_task = nullptr;    ///< Set while the thread is allowed to run.
        bool is_stalled = false;                  ///< The thread runs although its slot was reclaimed.
        std::optional<cpu_set_t> saved_affinity;  ///< Set while the thread is pinned.
        ScheduledTask* started_task = nullptr;    ///< Also set while that task waits or is blocked.
        std::chrono::nanoseconds charged_cpu_time{0};
        std::jthread handle;
    };

    CpuScheduler* scheduler_ = nullptr;
    RunQueue::Group* group_ = nullptr;
    std::function<void(ScheduledTask&)> function_;
    std::stop_token call_stop_token_;
    std::stop_source run_stop_source_{std::nostopstate};  ///< Has a state once the task starts.
    Thread* thread_ = nullptr;                            ///< Null until the task starts.
    std::list<ScheduledTask>::iterator position_;
    std::chrono::steady_clock::time_point slice_start_time_;
    std::chrono::nanoseconds service_{0};  ///< The work that an eviction would discard.
    /// While the task is blocked, the time up to which that has been charged.
    std::optional<std::chrono::steady_clock::time_point> blocked_time_;
    bool is_blocked_ = false;
    bool is_uncharged_ = false;
    bool is_evicted_ = false;
    bool is_promoted_ = false;
    bool should_restart_ = false;
};

/// A started task owns a thread, so it can be preempted at any stack depth. At most `slot_count` of the threads run at
/// once, in the order that RunQueue defines. Thread-safe.
class CpuScheduler {
public:
    /// Must not throw.
    using TaskFunction = std::function<void(ScheduledTask& task)>;

    explicit CpuScheduler(const SchedulerOptions& options);
    /// Waits for all submitted tasks.
    ~CpuScheduler();

    /// Queues tasks whose service is charged to `group_id`. Throws OVERLOADED if the queue is full.
    void SubmitTasks(const std::string& user, const std::string& group_id, std::vector<TaskFunction> functions,
                     const std::stop_token& stop_token, const QueryProfile& profile = {});
    /// Takes the user, the group and its profile from `request`.
    void SubmitTasks(const proto::RunTasksRequest& request, std::vector<TaskFunction> functions,
                     const std::stop_token& stop_token);
    /// Gives the highest priority to the waiting tasks whose stop token is set, so that they can exit.
    void PromoteCancelledTasks();
    /// Takes the slot of each task that has not yielded for `stall_timeout`, such as one that sorts a large run. The
    /// task keeps running until its next yield point. Also charges the tasks that are blocked.
    void ReclaimStalledSlots();
    /// Returns true once a slot is free, or false if none has been for `timeout`, which can have begun before the call.
    bool WaitForIdleSlot(std::chrono::nanoseconds timeout);

private:
    friend class ScheduledTask;
    using Thread = ScheduledTask::Thread;

    void RunThread(Thread& thread);
    // The caller of these methods holds `mutex_`.
    /// `releasing_thread` is the calling thread, if it will sleep unless it receives a slot.
    void DispatchTasks(const Thread* releasing_thread = nullptr);
    /// Skips the unstarted tasks while no thread is idle and none can be created.
    ScheduledTask* PopRunnableTask();
    void StartTask(ScheduledTask& task);
    /// Stops the task with the least service among those of RunQueue::FindMinSizeToEvict, if there are any.
    void EvictTask();
    void QueuePromotedTasks();
    /// Charges the CPU time that the task's thread has used since the last call.
    void ChargeService(ScheduledTask& task);
    void ChargeBlockedTime(ScheduledTask& task);
    bool EnsureIdleThread();
    void AddIdleThread();
    void ReleaseSlot(ScheduledTask& task);
    void WaitForSlot(ScheduledTask& task, std::unique_lock<std::mutex>& lock);

    const SchedulerOptions options_;
    std::mutex mutex_;
    std::condition_variable tasks_finished_;
    std::condition_variable slot_idled_;
    RunQueue run_queue_;
    std::list<ScheduledTask> tasks_;
    std::deque<ScheduledTask*> promoted_tasks_;  ///< They run before those of `run_queue_`.
    uint32_t free_slot_count_;
    bool is_stopping_ = false;
    std::chrono::steady_clock::time_point next_thread_creation_time_;  ///< Delayed after a failure.
    std::chrono::steady_clock::time_point last_idle_time_;             ///< When a slot last had no task to run.
    std::chrono::steady_clock::time_point next_eviction_time_;  ///< Delayed while an evicted task has not exited.
    bool has_idle_slot_ = true;
    std::vector<Thread*> idle_threads_;
    std::list<Thread> threads_;
};

}  // namespace splitplan
