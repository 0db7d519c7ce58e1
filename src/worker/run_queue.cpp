#include "worker/run_queue.hpp"

#include <algorithm>

namespace splitplan {
namespace {

constexpr std::chrono::seconds kIdleGroupTtl{2};
/// Groups below this level can use every started-task slot; the others can use half of them.
constexpr uint32_t kFirstLongRunningLevel = 2;

auto GetOrderWithinLevel(const RunQueue::Group& group) { return std::pair(group.started_tasks.empty(), group.round); }

bool IsIdle(const RunQueue::Group* group) { return group->unfinished_task_count == 0; }

}  // namespace

RunQueue::RunQueue(const SchedulerOptions& options) : options_(options) {
    auto service_limit = options.first_level_service * options.slot_count;
    for (Level& level : levels_) {
        level.service_limit = service_limit;
        service_limit = std::min<std::chrono::nanoseconds>(service_limit, std::chrono::years(1)) * options.level_ratio;
    }
    levels_.back().service_limit = std::chrono::nanoseconds::max();
}

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task) {
    RemoveIdleGroups();
    Group& group = groups_[{user, group_id}];
    if (IsIdle(&group)) {
        group.user = user;
        AssignRound(group);
        active_groups_.push_back(&group);
    }
    ++group.unfinished_task_count;
    group.unstarted_tasks.push_back(&task);
    return group;
}

ScheduledTask* RunQueue::PopTask(uint32_t started_task_count) {
    Group* group = SelectGroup(started_task_count);
    if (group == nullptr) {
        return nullptr;
    }
    Level& level = levels_.at(group->level);
    level.last_slice_index = ++slice_count_;
    level.current_round = group->round;
    auto& tasks = group->started_tasks.empty() ? group->unstarted_tasks : group->started_tasks;
    ScheduledTask* task = tasks.front();
    tasks.pop_front();
    return task;
}

void RunQueue::RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate) {
    for (Group* group : active_groups_) {
        std::erase_if(group->started_tasks, predicate);
        std::erase_if(group->unstarted_tasks, predicate);
    }
}

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds service) {
    group.attained_service += service;
    while (group.attained_service >= levels_.at(group.level).service_limit) {
        ++group.level;
        AssignRound(group);
    }
}

void RunQueue::FinishTask(Group& group) {
    --group.unfinished_task_count;
    group.last_finish_time = std::chrono::steady_clock::now();
}

RunQueue::Group* RunQueue::SelectGroup(uint32_t started_task_count) {
    std::array<Group*, kLevelCount> candidates{};
    for (Group* group : active_groups_) {
        const uint32_t start_limit = options_.max_started_task_count / (group->level < kFirstLongRunningLevel ? 1 : 2);
        if (group->started_tasks.empty() && (group->unstarted_tasks.empty() || started_task_count >= start_limit)) {
            continue;
        }
        Group*& candidate = candidates.at(group->level);
        if (candidate == nullptr || GetOrderWithinLevel(*group) < GetOrderWithinLevel(*candidate)) {
            candidate = group;
        }
    }
    const bool is_aging_slice = (slice_count_ + 1) % options_.aging_interval == 0;
    return std::ranges::min(candidates, {}, [&](const Group* group) -> uint64_t {
        if (group == nullptr) {
            return UINT64_MAX;
        }
        return is_aging_slice ? levels_.at(group->level).last_slice_index : group->level;
    });
}

void RunQueue::AssignRound(Group& group) {
    uint64_t previous_round = levels_.at(group.level).current_round;
    for (const Group* other : active_groups_) {
        if (other != &group && other->level == group.level && other->user == group.user) {
            previous_round = std::max(previous_round, other->round);
        }
    }
    group.round = previous_round + 1;
}

void RunQueue::RemoveIdleGroups() {
    std::erase_if(active_groups_, IsIdle);
    const auto now = std::chrono::steady_clock::now();
    if (now >= next_removal_time_) {
        next_removal_time_ = now + kIdleGroupTtl;
        std::erase_if(groups_, [&](const auto& entry) {
            return IsIdle(&entry.second) && now - entry.second.last_finish_time >= kIdleGroupTtl;
        });
    }
}

}  // namespace splitplan
