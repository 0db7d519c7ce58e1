// The scheduling policy of a worker: least attained service, in discrete levels. See journal/worker-scheduling.md.
#pragma once

#include <array>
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
    /// A group leaves level n after `first_level_service * level_ratio^n` of service per slot.
    std::chrono::nanoseconds first_level_service = std::chrono::milliseconds(4);
    uint32_t level_ratio = 16;
    /// One slice in this many goes to the level that has waited longest, which prevents starvation.
    uint32_t aging_interval = 10;
};

/// Orders waiting tasks. A group, the tasks of one stage, moves to a higher level as it attains service. Lower levels
/// run first. Within a level, started tasks run first, then groups in arrival order, alternating between users.
/// Not thread-safe.
class RunQueue {
public:
    struct Group {
        uint32_t level = 0;
        uint64_t round = 0;  ///< A user has at most one group in each round of a level.
        std::deque<ScheduledTask*> started_tasks;
        std::deque<ScheduledTask*> unstarted_tasks;
        uint64_t unfinished_task_count = 0;
        std::chrono::nanoseconds attained_service{0};
        std::chrono::steady_clock::time_point last_finish_time;
        std::string user;
    };

    explicit RunQueue(const SchedulerOptions& options);

    /// Queues an unstarted task. The returned group is valid until FinishTask.
    Group& AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task);
    /// Removes and returns the next task to run, or nullptr if none can run.
    ScheduledTask* PopTask(uint32_t started_task_count);
    void RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate);
    void ChargeService(Group& group, std::chrono::nanoseconds service);
    /// Queues a task that has run before.
    static void RequeueTask(Group& group, ScheduledTask& task) { group.started_tasks.push_front(&task); }
    static void FinishTask(Group& group);

private:
    static constexpr uint32_t kLevelCount = 6;

    struct Level {
        std::chrono::nanoseconds service_limit{0};
        uint64_t current_round = 0;
        uint64_t last_slice_index = 0;
    };

    Group* SelectGroup(uint32_t started_task_count);
    void AssignRound(Group& group);
    void RemoveIdleGroups();

    SchedulerOptions options_;
    std::array<Level, kLevelCount> levels_;
    /// Includes recently finished groups, so that a stage sent in several calls keeps its attained service.
    std::map<std::pair<std::string, std::string>, Group> groups_;
    std::vector<Group*> active_groups_;  ///< In arrival order.
    uint64_t slice_count_ = 0;
    std::chrono::steady_clock::time_point next_removal_time_;
};

}  // namespace splitplan
