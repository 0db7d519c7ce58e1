// The scheduling policy of a worker: accumulating priority. See journal/traffic-scheduling.md.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <optional>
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
    uint32_t large_query_delay_factor = 12;
    /// The share of a saturated worker's CPU time that goes to background groups, which prevents starvation.
    double background_share = 0.08;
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
/// largest, get only idle time and `background_share`. Selecting a task takes logarithmic amortized time in the number
/// of groups. Not thread-safe.
class RunQueue {
public:
    using TimePoint = std::chrono::steady_clock::time_point;

    struct Group;

    /// The groups of one class keep their order as time passes, so only the oldest can have the highest priority.
    struct PriorityClass {
        bool is_background = false;
        double delay_factor = 1;   ///< Includes the user's factor. Rounded, which bounds the number of classes.
        uint32_t start_limit = 0;  ///< The groups can run while fewer tasks than this are started.

        auto operator<=>(const PriorityClass&) const = default;
    };
    using GroupsByStartTime = std::multimap<TimePoint, Group*>;
    using GroupsByClass = std::map<PriorityClass, GroupsByStartTime>;

    struct Group {
        TimePoint start_time;
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        uint64_t estimated_cost = 0;
        std::chrono::nanoseconds attained_service{0};  ///< Per slot.
        TimePoint last_finish_time;
        std::map<std::string, uint32_t>::iterator user;  ///< Valid while the group has unfinished tasks.
        /// Set while the group has waiting tasks.
        std::optional<std::pair<GroupsByClass::iterator, GroupsByStartTime::iterator>> queue_position;
    };

    explicit RunQueue(const SchedulerOptions& options);

    /// Queues an unstarted task. The returned group is valid until FinishTask.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                   const QueryProfile& profile, TimePoint now);
    /// Removes and returns the next task to run, or nullptr if none can run.
    ScheduledTask* PopTask(uint32_t started_task_count, TimePoint now);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void ChargeService(Group& group, std::chrono::nanoseconds service);
    /// Queues a task that has run before.
    void RequeueTask(Group& group, ScheduledTask& task);
    void FinishTask(Group& group, TimePoint now);
    [[nodiscard]] double ComputeDelayFactor(const Group& group) const;

private:
    [[nodiscard]] bool IsBackground(const Group& group) const;
    [[nodiscard]] PriorityClass ClassifyGroup(const Group& group) const;
    /// Moves `group` to its current class, or removes it if it has no waiting task. Returns false if nothing changed.
    bool UpdateQueuePosition(Group& group);
    [[nodiscard]] std::vector<Group*> ListWaitingGroups() const;
    [[nodiscard]] Group* SelectGroup(uint32_t started_task_count, TimePoint now) const;
    void AddBackgroundDebt(std::chrono::nanoseconds service);
    /// Does nothing before `next_update_time_`.
    void UpdateReferenceSizes(TimePoint now);

    SchedulerOptions options_;
    /// Includes recently finished groups, so that a query keeps its attained service from one call to the next.
    std::map<std::pair<std::string, std::string>, Group> groups_;
    /// A group's class can be stale until the group is selected or the reference sizes are updated.
    GroupsByClass waiting_groups_;
    std::map<std::string, uint32_t> active_group_counts_;  ///< Groups with unfinished tasks, by user.
    /// The service that other groups must attain before background groups have priority again.
    std::chrono::duration<double> background_debt_{0};
    uint64_t reference_cost_ = UINT64_MAX;        ///< The median of the recently finished groups.
    std::chrono::nanoseconds reference_service_;  ///< Their 90th percentile.
    TimePoint next_update_time_;
};

}  // namespace splitplan
