// The scheduling policy of a worker: accumulating priority. See journal/traffic-scheduling.md.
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
    /// On a saturated worker, a large query waits this many times as long as a typical one.
    uint32_t large_query_delay_factor = 6;
    /// One slice in this many goes to a background group, which prevents starvation.
    uint32_t background_interval = 20;
};

/// What the coordinator knows about a query when it submits tasks.
struct QueryProfile {
    std::chrono::microseconds age{0};
    std::chrono::microseconds attained_service{0};  ///< Per slot of the cluster.
    uint64_t estimated_cost = 0;                    ///< Only its ratio to other queries' costs matters.
};

/// Orders waiting tasks by the priority of their group, the tasks of one query. The priority is the query's age divided
/// by a delay factor, which depends on its size relative to the recently finished queries. So queries of similar size
/// run in arrival order, and a small query overtakes a large one for a bounded time. Background groups, the very
/// largest, run after all others. Not thread-safe.
class RunQueue {
public:
    using TimePoint = std::chrono::steady_clock::time_point;

    struct Group {
        TimePoint start_time;
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        uint64_t estimated_cost = 0;
        std::chrono::nanoseconds attained_service{0};  ///< Per slot.
        TimePoint last_finish_time;
        std::map<std::string, uint32_t>::iterator user;  ///< Valid while the group has unfinished tasks.
    };

    explicit RunQueue(const SchedulerOptions& options);

    /// Queues an unstarted task. The returned group is valid until FinishTask.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                   const QueryProfile& profile, TimePoint now);
    /// Removes and returns the next task to run, or nullptr if none can run.
    ScheduledTask* PopTask(uint32_t started_task_count, TimePoint now);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void ChargeService(Group& group, std::chrono::nanoseconds service) const;
    /// Queues a task that has run before.
    static void RequeueTask(Group& group, ScheduledTask& task) { group.started_tasks.push_front(&task); }
    void FinishTask(Group& group, TimePoint now);
    [[nodiscard]] double ComputeDelayFactor(const Group& group) const;

private:
    Group* SelectGroup(uint32_t started_task_count, TimePoint now);
    void UpdateReferenceSizes(TimePoint now);

    SchedulerOptions options_;
    /// Includes recently finished groups, so that a query keeps its attained service from one call to the next.
    std::map<std::pair<std::string, std::string>, Group> groups_;
    std::vector<Group*> active_groups_;                    ///< Those with unfinished tasks, in arrival order.
    std::map<std::string, uint32_t> active_group_counts_;  ///< By user.
    uint64_t slice_count_ = 0;
    uint64_t reference_cost_ = UINT64_MAX;        ///< The median of the recently finished groups.
    std::chrono::nanoseconds reference_service_;  ///< Their 90th percentile.
    TimePoint next_update_time_;
};

}  // namespace splitplan
