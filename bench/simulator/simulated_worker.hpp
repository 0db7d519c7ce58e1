// A model of a worker's threads, which runs tasks in the order of the product's RunQueue.
#pragma once

#include "simulator/event_queue.hpp"
#include "worker/cpu_scheduler.hpp"

namespace splitplan {

/// Its base class only identifies it to the RunQueue.
struct SimulatedTask : ScheduledTask {
    std::string user;
    std::string query_id;
    double cpu_seconds = 0;
    double blocked_seconds = 0;  ///< It waits this long for storage after it starts, without a CPU slot.
    std::function<void()> on_start = [] {};
    std::function<void()> on_finish;
    bool is_cancelled = false;

    RunQueue::Group* group = nullptr;
    bool has_started = false;
    double used_seconds = 0;  ///< The CPU time since it started.
};

/// Not thread-safe.
class SimulatedWorker {
public:
    /// `get_slowdown` returns the elapsed time per CPU time.
    SimulatedWorker(EventQueue& events, const SchedulerOptions& options, std::function<double()> get_slowdown);

    /// Runs `function` now, or when a pause ends.
    void RunWhenResumed(std::function<void()> function);
    void PauseUntil(SchedulerTime time) { resume_time_ = std::max(resume_time_, time); }
    [[nodiscard]] bool IsPaused() const { return events_.GetTime() < resume_time_; }
    /// Uses CPU time outside the run queue. If no slot is free, that delays the next slice.
    void PreemptTasks(double cpu_seconds);

    void SubmitTask(const std::shared_ptr<SimulatedTask>& task, const QueryProfile& profile);
    void CancelTask(SimulatedTask& task);
    /// Returns the number of queries with unfinished tasks.
    [[nodiscard]] uint32_t CountQueries() const { return task_counts_.size(); }
    [[nodiscard]] double GetBusySeconds() const { return busy_seconds_; }
    [[nodiscard]] double GetEvictedSeconds() const { return evicted_seconds_; }

private:
    void DispatchTasks();
    /// Like CpuScheduler::EvictTask, but only for a preempted task, which exits at once.
    void EvictTask();
    void RunSlice(SimulatedTask& task);
    void ContinueTask(SimulatedTask& task);
    void RemoveTask(SimulatedTask& task);

    EventQueue& events_;
    SchedulerOptions options_;
    std::function<double()> get_slowdown_;
    RunQueue run_queue_;
    uint32_t free_slot_count_;
    SchedulerTime resume_time_;
    std::map<const SimulatedTask*, std::shared_ptr<SimulatedTask>> tasks_;
    std::map<std::string, uint32_t> task_counts_;  ///< By query_id.
    double busy_seconds_ = 0;
    double evicted_seconds_ = 0;
    double preempted_seconds_ = 0;
};

}  // namespace splitplan
