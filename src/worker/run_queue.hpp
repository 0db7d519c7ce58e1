// The scheduling policy of a worker: least attained service with aging. See journal/traffic-scheduling.md.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace splitplan {

class ScheduledTask;

struct SchedulerOptions {
    uint32_t slot_count = 1;
    /// Bounds the threads and DuckDB instances that running, preempted and blocked tasks hold.
    uint32_t max_started_task_count = 24;
    uint32_t max_queued_task_count = 200'000;
    std::chrono::nanoseconds time_slice = std::chrono::milliseconds(2);
    std::chrono::nanoseconds stall_timeout = std::chrono::milliseconds(25);
    /// Each millisecond of service per slot moves a group's deadline this many milliseconds later.
    uint32_t service_weight = 16;
    /// Each other active group of its user moves a new group's deadline this much later.
    std::chrono::nanoseconds user_group_delay = std::chrono::milliseconds(10);
    /// The service per slot at which a group becomes a background group.
    std::chrono::nanoseconds background_service = std::chrono::milliseconds(400);
    /// One slice in this many goes to a background group, which prevents starvation.
    uint32_t aging_interval = 10;
};

/// Orders waiting tasks by the deadline of their group, the tasks of one query. The deadline is the arrival time plus a
/// multiple of the attained service, so a short query overtakes a longer one, but only for a bounded time. Background
/// groups run after all others. Not thread-safe.
class RunQueue {
public:
    struct Group {
        std::chrono::steady_clock::time_point deadline;
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        std::chrono::nanoseconds attained_service{0};  ///< Per slot.
        std::chrono::steady_clock::time_point last_finish_time;
        std::string user;
    };

    explicit RunQueue(const SchedulerOptions& options);

    /// Queues an unstarted task. The returned group is valid until FinishTask. A new group counts as having arrived
    /// `query_age` ago, so that a query that has waited on another worker does not wait again.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                   std::chrono::milliseconds query_age = {});
    /// Removes and returns the next task to run, or nullptr if none can run.
    ScheduledTask* PopTask(uint32_t started_task_count);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void ChargeService(Group& group, std::chrono::nanoseconds service) const;
    /// Queues a task that has run before.
    static void RequeueTask(Group& group, ScheduledTask& task) { group.started_tasks.push_front(&task); }
    static void FinishTask(Group& group);

private:
    Group* SelectGroup(uint32_t started_task_count);
    void RemoveIdleGroups();

    SchedulerOptions options_;
    /// Includes recently finished groups, so that a query keeps its deadline from one call to the next.
    std::map<std::pair<std::string, std::string>, Group> groups_;
    std::vector<Group*> active_groups_;  ///< In arrival order.
    uint64_t slice_count_ = 0;
    std::chrono::steady_clock::time_point next_removal_time_;
};

}  // namespace splitplan
