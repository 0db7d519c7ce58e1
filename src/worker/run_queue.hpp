// The scheduling policy of a worker: shortest expected service first. See docs/workers.md.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "scan/load_account.hpp"

namespace splitplan {

class ScheduledTask;

struct SchedulerOptions {
    uint32_t slot_count = 1;
    /// Bounds the threads and DuckDB instances that running, preempted and blocked tasks hold.
    uint32_t max_started_task_count = 24;
    uint32_t max_queued_task_count = 200'000;
    std::chrono::nanoseconds time_slice = std::chrono::milliseconds(2);
    std::chrono::nanoseconds stall_timeout = std::chrono::milliseconds(25);
    /// The upper bound of the first size class. Preempting a smaller query costs more than it saves.
    std::chrono::nanoseconds first_class_service = std::chrono::milliseconds(10);
    // The guaranteed shares of a saturated worker. The short classes yield to the others, and any remainder goes to the
    // smallest class.
    double short_share = 0.7;  ///< Divided among the short classes by GetShortClassWeight.
    double long_share = 0.2;   ///< Divided equally among the long classes.
    double maintenance_share = 0.15;
    /// An empty short class saves this share, up to `stall_timeout` per slot, so its next query runs uninterrupted.
    double saved_share = 0.2;
};

/// What the coordinator knows of a query when it submits tasks. Service is CPU and I/O time per slot of the cluster.
struct QueryProfile {
    std::chrono::microseconds start_time{0};  ///< On the coordinator's clock, so that all workers get the same value.
    std::chrono::microseconds expected_service{0};
    std::chrono::microseconds attained_service{0};
    std::optional<std::chrono::microseconds> timeout;
    bool is_background = false;
};

/// Orders waiting tasks by the size class of their group, the tasks of one query, and then by its start time. A class
/// that has received less than its guaranteed share runs first, so none starves. Performs no I/O and reads no clock.
/// Selecting a task takes logarithmic amortized time in the number of groups. Not thread-safe.
class RunQueue {
public:
    using TimePoint = std::chrono::steady_clock::time_point;

    /// The bounds of short classes double. Those of long classes, from kFirstLongClass, grow by a factor of 8.
    static constexpr uint32_t kFirstLongClass = 7;
    static constexpr uint32_t kMaintenanceClass = 12;
    static constexpr uint32_t kClassCount = kMaintenanceClass + 1;

    /// The number of a user's groups with unfinished tasks, by their `base_class`.
    using UserCounts = std::map<std::string, std::array<uint32_t, kClassCount>>;

    using GroupId = std::pair<std::string, std::string>;  ///< The user and the query.

    struct Group {
        const GroupId* id = nullptr;
        QueryProfile profile;                          ///< Of the first task.
        std::optional<TimePoint> deadline;             ///< From `profile.timeout`.
        std::chrono::nanoseconds attained_service{0};  ///< Includes the slices of unfinished tasks on this worker.
        std::shared_ptr<LoadAccount> load_account = std::make_shared<LoadAccount>();
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        uint32_t started_task_count = 0;  ///< Waiting, running or blocked.
        uint64_t arrival_index = 0;
        TimePoint last_finish_time;
        // These are valid while the group has unfinished tasks.
        UserCounts::iterator user;
        uint32_t base_class = 0;  ///< The `size_class` without the user's factor.
        uint32_t size_class = 0;
        uint64_t rank = 0;
    };

    explicit RunQueue(const SchedulerOptions& options) : options_(options) {}

    /// Queues an unstarted task. The returned group is valid until FinishTask.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                   const QueryProfile& profile, TimePoint now);
    /// Removes and returns the next task to run, or nullptr if none can run. Call StartTask if it is unstarted.
    ScheduledTask* PopTask(TimePoint now, bool can_start_task = true);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void StartTask(Group& group);
    /// Charges a slice of `cpu_time`, and the loads that have finished since the last call.
    void ChargeService(Group& group, std::chrono::nanoseconds cpu_time);
    /// Like ChargeService, but affects only the guaranteed shares, and not the group's attained service.
    void ChargeShares(const Group& group, std::chrono::nanoseconds cpu_time);
    /// Charges a task that was blocked for `duration` with its part of `max_started_task_count`.
    void ChargeBlockedTime(Group& group, std::chrono::nanoseconds duration);
    /// Queues a started task.
    void RequeueTask(Group& group, ScheduledTask& task);
    /// Queues a started task that has exited, as an unstarted one.
    void RestartTask(Group& group, ScheduledTask& task);
    /// Removes a started task that has exited.
    void FinishTask(Group& group, TimePoint now);

    /// If the next task to run cannot start because far larger queries hold most of `max_started_task_count`, returns
    /// the first class that is far larger. The quotas prevent that unless queries exceed their expected service.
    [[nodiscard]] std::optional<uint32_t> FindMinClassToEvict() const;

private:
    using GroupsById = std::map<GroupId, Group>;
    using GroupsByRank = std::map<std::pair<uint64_t, uint64_t>, Group*>;  ///< By `rank` and `arrival_index`.

    struct SizeClass {
        GroupsByRank resumable_groups;  ///< Those with a started task that waits.
        GroupsByRank startable_groups;  ///< Those with an unstarted task, unless they are at their quota.
        uint32_t group_count = 0;       ///< Those with unfinished tasks.
        uint32_t started_task_count = 0;
        /// Its guaranteed share of the CPU time that passed while it waited, minus the CPU time that it received.
        std::chrono::duration<double> credit{0};

        [[nodiscard]] bool IsWaiting() const { return !resumable_groups.empty() || !startable_groups.empty(); }
    };

    /// Every change to a group is enclosed in these two calls. They do nothing unless it has unfinished tasks.
    void UnlinkGroup(Group& group);
    void LinkGroup(Group& group);
    void UpdateGroup(Group& group);
    /// Does nothing before `next_update_time_`.
    void UpdateAllGroups(TimePoint now);
    void AddService(Group& group, std::chrono::nanoseconds service);

    [[nodiscard]] uint32_t ClassifyService(std::chrono::duration<double> service) const;
    [[nodiscard]] uint32_t CountStartedTasks(uint32_t begin_class = 0, uint32_t end_class = kClassCount) const;
    /// Returns the limit on the started tasks of `size_class`, or on those of one of `divisor` groups in it.
    [[nodiscard]] uint32_t GetQuota(uint32_t size_class, uint32_t divisor = 1) const;
    /// Returns the weight by which the short class `size_class` takes part in `short_share`.
    [[nodiscard]] double GetShortClassWeight(uint32_t size_class) const;
    [[nodiscard]] Group* FindFirstGroup(uint32_t size_class, bool can_start_task) const;
    [[nodiscard]] Group* SelectGroup(bool can_start_task) const;

    SchedulerOptions options_;
    GroupsById active_groups_;
    /// Recently finished groups, so that a query keeps its attained service from one call to the next.
    GroupsById idle_groups_;
    /// A group's class can be stale until the group is selected or UpdateAllGroups runs.
    std::array<SizeClass, kClassCount> classes_;
    UserCounts user_counts_;  ///< Only of the users with unfinished tasks.
    uint64_t arrival_count_ = 0;
    double mean_size_ = 1;  ///< Of recent arrivals, in multiples of `first_class_service`.
    TimePoint now_;
    TimePoint next_update_time_;
};

}  // namespace splitplan
