#include "worker/run_queue.hpp"

#include <algorithm>

namespace splitplan {
namespace {

constexpr std::chrono::seconds kIdleGroupTtl{10};
/// Groups with less attained service can use every started-task slot; the others can use half of them.
constexpr std::chrono::milliseconds kShortGroupService{64};

bool IsIdle(const RunQueue::Group* group) { return group->unfinished_task_count == 0; }

}  // namespace

RunQueue::RunQueue(const SchedulerOptions& options) : options_(options) {}

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                                   std::chrono::milliseconds query_age) {
    RemoveIdleGroups();
    const auto [position, is_new] = groups_.try_emplace({user, group_id});
    Group& group = position->second;
    if (is_new) {
        group.user = user;
        // An older query may have had a group here, whose attained service is no longer known.
        const auto credited_age = query_age < kIdleGroupTtl ? query_age : std::chrono::milliseconds(0);
        group.deadline = std::chrono::steady_clock::now() - credited_age +
                         (std::ranges::count(active_groups_, user, &Group::user) * options_.user_group_delay);
    }
    if (IsIdle(&group)) {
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
    ++slice_count_;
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

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds service) const {
    group.attained_service += service / options_.slot_count;
    group.deadline += service * options_.service_weight / options_.slot_count;
}

void RunQueue::FinishTask(Group& group) {
    --group.unfinished_task_count;
    group.last_finish_time = std::chrono::steady_clock::now();
}

RunQueue::Group* RunQueue::SelectGroup(uint32_t started_task_count) {
    const bool is_aging_slice = (slice_count_ + 1) % options_.aging_interval == 0;
    const auto get_order = [&](const Group& group) {
        const bool is_background = group.attained_service >= options_.background_service;
        return std::pair(is_background != is_aging_slice, group.deadline);
    };
    Group* selected_group = nullptr;
    for (Group* group : active_groups_) {
        const uint32_t start_limit =
            options_.max_started_task_count / (group->attained_service < kShortGroupService ? 1 : 2);
        if (group->started_tasks.empty() && (group->unstarted_tasks.empty() || started_task_count >= start_limit)) {
            continue;
        }
        if (selected_group == nullptr || get_order(*group) < get_order(*selected_group)) {
            selected_group = group;
        }
    }
    return selected_group;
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
