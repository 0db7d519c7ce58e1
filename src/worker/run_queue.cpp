#include "worker/run_queue.hpp"

#include <algorithm>
#include <cmath>

namespace splitplan {
namespace {

constexpr std::chrono::seconds kIdleGroupTtl{10};
constexpr std::chrono::milliseconds kReferenceUpdateInterval{250};
/// Differences in service below this are mostly noise, such as the kernel descheduling a task.
constexpr std::chrono::nanoseconds kMinReferenceService = std::chrono::milliseconds(5);

// Multiples of the reference cost. The delay factor rises linearly between them.
constexpr double kMaxTypicalCost = 2;
constexpr double kMinLargeCost = 4;

// Multiples of the reference service.
constexpr double kMinTypicalService = 1.0 / 32;
constexpr double kMaxTypicalService = 4;
constexpr int kMinBackgroundService = 64;

template <typename Value>
Value ComputePercentile(std::vector<Value>& values, size_t percent) {
    const auto position = values.begin() + static_cast<ptrdiff_t>(values.size() * percent / 100);
    std::ranges::nth_element(values, position);
    return *position;
}

}  // namespace

RunQueue::RunQueue(const SchedulerOptions& options) : options_(options), reference_service_(kMinReferenceService) {}

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                                   const QueryProfile& profile, TimePoint now) {
    if (now >= next_update_time_) {
        UpdateReferenceSizes(now);
    }
    const auto [position, is_new] = groups_.try_emplace({user, group_id});
    Group& group = position->second;
    if (is_new) {
        group.start_time = now - profile.age;
        group.estimated_cost = profile.estimated_cost;
        group.attained_service = profile.attained_service;
    }
    if (group.unfinished_task_count++ == 0) {
        active_groups_.push_back(&group);
        group.user = active_group_counts_.try_emplace(user).first;
        ++group.user->second;
    }
    group.unstarted_tasks.push_back(&task);
    return group;
}

ScheduledTask* RunQueue::PopTask(uint32_t started_task_count, TimePoint now) {
    Group* group = SelectGroup(started_task_count, now);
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
}

void RunQueue::FinishTask(Group& group, TimePoint now) {
    group.last_finish_time = now;
    if (--group.unfinished_task_count == 0) {
        std::erase(active_groups_, &group);
        if (--group.user->second == 0) {
            active_group_counts_.erase(group.user);
        }
    }
}

RunQueue::Group* RunQueue::SelectGroup(uint32_t started_task_count, TimePoint now) {
    const bool is_background_slice = (slice_count_ + 1) % options_.background_interval == 0;
    Group* selected_group = nullptr;
    std::pair<bool, double> max_priority;
    for (Group* group : active_groups_) {
        const double delay_factor = ComputeDelayFactor(*group);
        // Preempted tasks of large queries must leave room for other queries to start.
        const uint32_t start_limit = options_.max_started_task_count / (delay_factor > 1 ? 2 : 1);
        if (group->started_tasks.empty() && (group->unstarted_tasks.empty() || started_task_count >= start_limit)) {
            continue;
        }
        const double user_factor =
            std::max(1.0, group->user->second / static_cast<double>(active_group_counts_.size()));
        const std::chrono::duration<double> age = now + options_.time_slice - group->start_time;
        const bool is_background = group->attained_service >= kMinBackgroundService * reference_service_;
        const std::pair priority(is_background == is_background_slice, age.count() / (delay_factor * user_factor));
        if (selected_group == nullptr || priority > max_priority) {
            selected_group = group;
            max_priority = priority;
        }
    }
    return selected_group;
}

double RunQueue::ComputeDelayFactor(const Group& group) const {
    const double cost = static_cast<double>(group.estimated_cost) / static_cast<double>(reference_cost_);
    const double service =
        std::chrono::duration<double>(std::max(group.attained_service, kMinReferenceService)) / reference_service_;
    // Where the estimates do not tell queries apart, a cheap one must not wait behind far more expensive ones.
    const double discount = std::pow(std::min(1.0, service / kMinTypicalService), 2);
    const double largeness = std::clamp((cost - kMaxTypicalCost) / (kMinLargeCost - kMaxTypicalCost), 0.0, 1.0);
    const double cost_factor = std::lerp(discount, options_.large_query_delay_factor, largeness);
    // Attained service corrects an estimate that is too low.
    return service > kMaxTypicalService ? std::max(cost_factor, service / kMaxTypicalService) : cost_factor;
}

void RunQueue::UpdateReferenceSizes(TimePoint now) {
    next_update_time_ = now + kReferenceUpdateInterval;
    std::erase_if(groups_, [&](const auto& entry) {
        return entry.second.unfinished_task_count == 0 && now - entry.second.last_finish_time >= kIdleGroupTtl;
    });
    std::vector<uint64_t> costs;
    std::vector<std::chrono::nanoseconds> services;
    for (const auto& [key, group] : groups_) {
        if (group.unfinished_task_count == 0) {
            costs.push_back(group.estimated_cost);
            services.push_back(group.attained_service);
        }
    }
    if (!costs.empty()) {
        reference_cost_ = std::max<uint64_t>(ComputePercentile(costs, 50), 1);
        reference_service_ = std::max(ComputePercentile(services, 90), kMinReferenceService);
    }
}

}  // namespace splitplan
