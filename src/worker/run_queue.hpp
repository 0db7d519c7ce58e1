// The scheduling policy of a worker: accumulating priority by measured service. See journal/measured-service.md.
#pragma once

#include <array>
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
    uint32_t large_query_delay_factor = 300;
    /// The share of a saturated worker's CPU time that goes to background groups, which prevents starvation.
    double background_share = 0.2;
    /// The share that is reserved for the oldest large group, whatever its delay factor.
    double large_share = 0.1;
};

/// What the coordinator has measured of a query when it submits tasks.
struct QueryProfile {
    std::chrono::microseconds age{0};
    std::chrono::microseconds attained_service{0};  ///< On all workers, per slot of the cluster.
};

/// Orders waiting tasks by the priority of their group, the tasks of one query. The priority is the query's age divided
/// by a delay factor, which grows with the service that it has attained, relative to the mean of the recent queries. So
/// queries of similar size run in arrival order, and a small query overtakes a large one for a bounded time. Performs
/// no I/O and reads no clock. Selecting a task takes logarithmic amortized time in the number of groups.
/// Not thread-safe.
class RunQueue {
public:
    using TimePoint = std::chrono::steady_clock::time_point;

    /// Large and background groups each have a quota of started tasks. Background groups get only idle time and
    /// `background_share`. Large groups get `large_share` in addition to what their priority gives them.
    enum class SizeClass : uint8_t { kTypical, kLarge, kBackground };
    /// Why a waiting group may be unable to run. kExemptible is the first unstarted task of a barely large group.
    enum class NextTask : uint8_t { kStarted, kExemptible, kFirstUnstarted, kFurtherUnstarted };

    struct Group;

    /// The groups of one class keep their order as time passes, so only the oldest can have the highest priority.
    struct PriorityClass {
        SizeClass size_class = SizeClass::kTypical;
        NextTask next_task = NextTask::kStarted;
        double delay_factor = 1;  ///< Includes the user's factor. Rounded, which bounds the number of classes.

        auto operator<=>(const PriorityClass&) const = default;
    };
    using GroupsByStartTime = std::multimap<TimePoint, Group*>;
    using GroupsByClass = std::map<PriorityClass, GroupsByStartTime>;

    struct Group {
        TimePoint start_time;
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        uint32_t started_task_count = 0;               ///< Waiting, running or blocked.
        std::chrono::nanoseconds attained_service{0};  ///< Per slot.
        SizeClass size_class = SizeClass::kTypical;
        SizeClass min_size_class = SizeClass::kTypical;
        bool has_exempt_task = false;       ///< One of its started tasks does not count towards the large quota.
        bool uses_large_share = false;      ///< For its latest slice.
        bool can_record_completion = true;  ///< False once it is recorded, or if a task was cancelled.
        TimePoint last_finish_time;
        std::map<std::string, uint32_t>::iterator user;  ///< Valid while the group has unfinished tasks.
        /// Set while the group has waiting tasks.
        std::optional<std::pair<GroupsByClass::iterator, GroupsByStartTime::iterator>> queue_position;
    };

    explicit RunQueue(const SchedulerOptions& options);

    /// Queues an unstarted task. The returned group is valid until FinishTask.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                   const QueryProfile& profile, TimePoint now);
    /// Removes and returns the next task to run, or nullptr if none can run. Call StartTask if it is unstarted.
    ScheduledTask* PopTask(TimePoint now, bool can_start_task = true);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void StartTask(Group& group);
    void ChargeService(Group& group, std::chrono::nanoseconds service);
    /// Like ChargeService, but affects only the reserved shares, and not the group's attained service.
    void ChargeShares(const Group& group, std::chrono::nanoseconds service);
    /// Subjects the group to the quota of large groups, whatever its service. Its priority does not change.
    void MarkGroupLarge(Group& group);
    /// Queues a started task.
    void RequeueTask(Group& group, ScheduledTask& task);
    /// Queues a started task that has exited, as an unstarted one.
    void RestartTask(Group& group, ScheduledTask& task);
    /// Removes a started task that has exited.
    void FinishTask(Group& group, TimePoint now);

    /// Returns the size class that must give up a started task, if no task can start and one is above its quota. A
    /// class exceeds its quota when queries enter it with the tasks that they started earlier.
    [[nodiscard]] std::optional<SizeClass> FindClassToEvict(uint32_t exiting_task_count) const;
    [[nodiscard]] double ComputeDelayFactor(const Group& group) const;

private:
    [[nodiscard]] std::chrono::duration<double> GetThreshold() const;
    [[nodiscard]] uint32_t CountStartedTasks() const;
    [[nodiscard]] uint32_t GetQuota(SizeClass size_class) const;
    [[nodiscard]] uint32_t CountQuotaTasks(SizeClass size_class) const;
    [[nodiscard]] bool IsBarelyLarge(const Group& group) const;
    [[nodiscard]] bool CanExemptTask() const;
    [[nodiscard]] bool CanStartTask(const PriorityClass& priority_class) const;
    void AddStartedTasks(Group& group, int task_count);
    [[nodiscard]] PriorityClass ClassifyGroup(const Group& group) const;
    /// Moves `group` to its current class, or dequeues it if it has no waiting task. Returns false if nothing changed.
    bool UpdateGroup(Group& group);
    /// Returns the group that runs with the priority of the class in `entry`, or nullptr if none can.
    [[nodiscard]] Group* FindRunnableGroup(const GroupsByClass::value_type& entry, bool can_start_task) const;
    [[nodiscard]] bool HasWaitingLargeGroup() const;
    [[nodiscard]] Group* SelectGroup(TimePoint now, bool can_start_task) const;
    /// Does nothing if the group has already attained `service`.
    void RaiseService(Group& group, std::chrono::nanoseconds service);
    void RecordCompletion(const Group& group);
    void AddBackgroundDebt(std::chrono::nanoseconds service);
    /// Does nothing before `next_update_time_`.
    void UpdateAllGroups(TimePoint now);

    SchedulerOptions options_;
    /// Includes recently finished groups, so that a query keeps its attained service from one call to the next.
    std::map<std::pair<std::string, std::string>, Group> groups_;
    /// A group's class can be stale until the group is selected or UpdateAllGroups runs.
    GroupsByClass waiting_groups_;
    std::map<std::string, uint32_t> active_group_counts_;  ///< Groups with unfinished tasks, by user.
    std::array<uint32_t, 3> started_task_counts_{};        ///< By SizeClass.
    uint32_t exempt_task_count_ = 0;                       ///< Included in the count of SizeClass::kLarge.
    /// The service that other groups must attain before background groups have priority again.
    std::chrono::duration<double> background_debt_{0};
    /// The part of `large_share` that has accrued while large groups waited, and that they have not used.
    std::chrono::duration<double> large_credit_{0};
    std::chrono::duration<double> threshold_;         ///< The service above which a query is large.
    std::chrono::duration<double> recent_threshold_;  ///< A lower bound on it, from the latest completed queries.
    TimePoint next_update_time_;
};

}  // namespace splitplan
