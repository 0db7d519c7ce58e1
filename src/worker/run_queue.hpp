// The scheduling policy of a worker: the highest ratio of age to a power of size first. See docs/workers.md.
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
    // The guaranteed shares of a saturated worker. Each applies to the time that the preceding ones leave.
    double oldest_share = 0.1;  ///< For the oldest query of each of four ranges of size.
    double maintenance_share = 0.15;
    double urgent_share = 0.6;
    double max_routine_share = 0.85;  ///< Routine queries get their users' fair share, up to this.
};

/// What the coordinator knows of a query when it submits tasks. Service is CPU and I/O time per slot of the cluster.
struct QueryProfile {
    std::chrono::microseconds age{0};
    std::chrono::microseconds expected_service{0};
    std::chrono::microseconds attained_service{0};
    std::chrono::microseconds routine_service{0};  ///< Up to this size, the query is usual for its user.
    std::optional<std::chrono::microseconds> timeout;
    bool is_deferred = false;  ///< Far larger than nearly all recent queries.
    bool is_background = false;
    bool is_urgent = false;  ///< Only with `is_background`.
};

/// Orders the waiting tasks by their group, the tasks of one query. The rank of a group rises continuously with its
/// size and falls with its age, so there is no threshold beyond which a query waits for all larger ones. Several lanes,
/// each an order of some of the groups, precede that order until they have received their shares. Performs no I/O and
/// reads no clock. Not thread-safe.
class RunQueue {
public:
    using TimePoint = std::chrono::steady_clock::time_point;

    /// On the size of a deferred query. In a closed loop, the deferred queries then hold nearly all sessions.
    static constexpr uint32_t kDeferralFactor = 8;

    /// In the order of precedence. Every group is in kMainLane.
    enum LaneIndex : uint8_t {
        kOldestLargeLane,  ///< The next two are for larger sizes, so that an endless query does not take its share.
        kMaintenanceLane = kOldestLargeLane + 3,
        kUrgentLane,
        kOldestShortLane,
        kRoutineLane,
        kMainLane,
        kLaneCount,
    };

    /// The number of a user's groups with unfinished tasks, by their `size_class`.
    using UserCounts = std::map<std::string, std::array<uint32_t, 8>>;

    using GroupId = std::pair<std::string, std::string>;  ///< The user and the query.

    struct Group {
        const GroupId* id = nullptr;
        QueryProfile profile;  ///< Of the first task.
        TimePoint start_time;
        std::optional<TimePoint> deadline;             ///< From `profile.timeout`.
        std::chrono::nanoseconds attained_service{0};  ///< Includes the slices of unfinished tasks on this worker.
        std::shared_ptr<LoadAccount> load_account = std::make_shared<LoadAccount>();
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        uint32_t started_task_count = 0;  ///< Waiting, running or blocked.
        uint32_t memory_wait_count = 0;   ///< The blocked tasks that wait for memory.
        uint64_t arrival_index = 0;
        TimePoint last_finish_time;
        LaneIndex charged_lane = kMainLane;  ///< The lane that selected it last.
        bool is_guaranteed = false;          ///< That lane had not received its share.
        // These are valid while the group has unfinished tasks.
        UserCounts::iterator user;
        std::chrono::nanoseconds size{0};                     ///< The estimate of its service.
        std::optional<uint32_t> size_class;                   ///< Only for `user`.
        double ranked_seconds = 0;                            ///< `size` with the factors that kMainLane applies.
        std::array<std::optional<double>, kLaneCount> ranks;  ///< In the lanes that hold it. The lowest runs first.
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
    static void RequeueTask(Group& group, ScheduledTask& task) { group.started_tasks.push_front(&task); }
    /// Queues a started task that has exited, as an unstarted one.
    void RestartTask(Group& group, ScheduledTask& task);
    /// Removes a started task that has exited.
    void FinishTask(Group& group, TimePoint now);

    /// If the next task to run cannot start because far larger queries hold most of `max_started_task_count`, returns
    /// the least `size` that is far larger. The quotas prevent that unless queries exceed their expected service.
    [[nodiscard]] std::optional<std::chrono::nanoseconds> FindMinSizeToEvict() const;

private:
    using GroupsById = std::map<GroupId, Group>;

    struct Lane {
        std::map<std::pair<double, uint64_t>, Group*> groups;  ///< By rank and `arrival_index`.
        /// Its share of the CPU time that passed, minus the CPU time that it received.
        std::chrono::duration<double> credit{0};
    };

    struct Selection {
        Group* group = nullptr;
        LaneIndex lane = kMainLane;
        bool is_guaranteed = false;
    };

    /// Puts `group` at its current rank in each lane, or in none if it has no task. Returns true if a rank changed.
    bool UpdateGroup(Group& group);
    [[nodiscard]] std::array<std::optional<double>, kLaneCount> ComputeRanks(Group& group) const;
    /// Does nothing until the update interval has passed.
    void UpdateAllGroups(TimePoint now);
    void AddService(Group& group, std::chrono::nanoseconds service);

    [[nodiscard]] double GetShare(LaneIndex lane) const;
    /// `preceding_count` is the number of started tasks of `group` and of the groups that precede it in a lane.
    [[nodiscard]] bool CanStartTask(const Group& group, uint32_t preceding_count) const;
    /// Behind a group that waits for memory, started tasks precede unstarted ones: they can hold that memory.
    [[nodiscard]] Group* FindRunnableGroup(LaneIndex lane, bool can_start_task) const;
    [[nodiscard]] Selection SelectGroup(bool can_start_task) const;

    SchedulerOptions options_;
    GroupsById active_groups_;
    /// Recently finished groups, so that a query keeps its attained service from one call to the next.
    GroupsById idle_groups_;
    /// A group's ranks can be stale until the group is selected or UpdateAllGroups runs.
    std::array<Lane, kLaneCount> lanes_;
    UserCounts user_counts_;  ///< Only of the users with unfinished tasks.
    uint32_t started_task_count_ = 0;
    uint64_t arrival_count_ = 0;
    TimePoint update_time_;  ///< All ranks use the ages at this time.
};

}  // namespace splitplan
