#include "worker/run_queue.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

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
constexpr double kMaxLargeService = 16;
constexpr int kMinBackgroundService = 64;

template <typename Value>
Value ComputePercentile(std::vector<Value>& values, size_t percent) {
    const auto position = values.begin() + static_cast<ptrdiff_t>(values.size() * percent / 100);
    std::ranges::nth_element(values, position);
    return *position;
}

/// Keeps 4 significant bits.
double RoundDelayFactor(double delay_factor) {
    int exponent = 0;
    const double fraction = std::frexp(delay_factor, &exponent);
    return std::ldexp(std::round(16 * fraction) / 16, exponent);
}

}  // namespace

RunQueue::RunQueue(const SchedulerOptions& options) : options_(options), reference_service_(kMinReferenceService) {}

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                                   const QueryProfile& profile, TimePoint now) {
    UpdateReferenceSizes(now);
    const auto [position, is_new] = groups_.try_emplace({user, group_id});
    Group& group = position->second;
    if (is_new) {
        group.start_time = now - profile.age;
        group.estimated_cost = profile.estimated_cost;
        group.attained_service = profile.attained_service;
    }
    if (group.unfinished_task_count++ == 0) {
        group.user = active_group_counts_.try_emplace(user).first;
        ++group.user->second;
    }
    group.unstarted_tasks.push_back(&task);
    UpdateQueuePosition(group);
    return group;
}

ScheduledTask* RunQueue::PopTask(uint32_t started_task_count, TimePoint now) {
    UpdateReferenceSizes(now);
    Group* group = SelectGroup(started_task_count, now);
    while (group != nullptr && UpdateQueuePosition(*group)) {
        group = SelectGroup(started_task_count, now);
    }
    if (group == nullptr) {
        return nullptr;
    }
    if (IsBackground(*group)) {
        // With a debt, the slot would otherwise be idle, and idle time does not count towards the share.
        background_debt_ = std::min(background_debt_, {});
        // Charging one slice in advance keeps the other slots from selecting background groups at the same time.
        AddBackgroundDebt(options_.time_slice);
    }
    auto& tasks = group->started_tasks.empty() ? group->unstarted_tasks : group->started_tasks;
    ScheduledTask* task = tasks.front();
    tasks.pop_front();
    UpdateQueuePosition(*group);
    return task;
}

void RunQueue::RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate) {
    for (Group* group : ListWaitingGroups()) {
        if (std::erase_if(group->started_tasks, predicate) + std::erase_if(group->unstarted_tasks, predicate) > 0) {
            UpdateQueuePosition(*group);
        }
    }
}

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds service) {
    if (IsBackground(group)) {
        AddBackgroundDebt(service - options_.time_slice);
    } else if (background_debt_.count() > 0) {
        background_debt_ -= std::min<std::chrono::duration<double>>(service, background_debt_);
    }
    group.attained_service += service / options_.slot_count;
}

void RunQueue::RequeueTask(Group& group, ScheduledTask& task) {
    group.started_tasks.push_front(&task);
    UpdateQueuePosition(group);
}

void RunQueue::FinishTask(Group& group, TimePoint now) {
    group.last_finish_time = now;
    if (--group.unfinished_task_count == 0 && --group.user->second == 0) {
        active_group_counts_.erase(group.user);
    }
}

bool RunQueue::IsBackground(const Group& group) const {
    return group.attained_service >= kMinBackgroundService * reference_service_;
}

RunQueue::PriorityClass RunQueue::ClassifyGroup(const Group& group) const {
    const double delay_factor = ComputeDelayFactor(group);
    const double user_factor = std::max(1.0, group.user->second / static_cast<double>(active_group_counts_.size()));
    // Preempted tasks of large queries must leave room for other queries to start.
    const uint32_t start_limit = options_.max_started_task_count / (delay_factor > 1 ? 2 : 1);
    return {.is_background = IsBackground(group),
            .delay_factor = RoundDelayFactor(delay_factor * user_factor),
            .start_limit = group.started_tasks.empty() ? start_limit : UINT32_MAX};
}

bool RunQueue::UpdateQueuePosition(Group& group) {
    const bool is_waiting = !group.started_tasks.empty() || !group.unstarted_tasks.empty();
    const auto priority_class = is_waiting ? std::optional(ClassifyGroup(group)) : std::nullopt;
    if (group.queue_position) {
        const auto [class_position, position] = *group.queue_position;
        if (class_position->first == priority_class) {
            return false;
        }
        class_position->second.erase(position);
        if (class_position->second.empty()) {
            waiting_groups_.erase(class_position);
        }
        group.queue_position.reset();
    }
    if (priority_class) {
        const auto class_position = waiting_groups_.try_emplace(*priority_class).first;
        group.queue_position.emplace(class_position, class_position->second.emplace(group.start_time, &group));
    }
    return true;
}

std::vector<RunQueue::Group*> RunQueue::ListWaitingGroups() const {
    auto groups = waiting_groups_ | std::views::values | std::views::join | std::views::values;
    return {groups.begin(), groups.end()};
}

RunQueue::Group* RunQueue::SelectGroup(uint32_t started_task_count, TimePoint now) const {
    const bool prefers_background = background_debt_.count() <= 0;
    Group* selected_group = nullptr;
    std::pair<bool, double> max_priority;
    for (const auto& [priority_class, groups] : waiting_groups_) {
        const auto [start_time, group] = *groups.begin();
        const std::chrono::duration<double> age = now + options_.time_slice - start_time;
        const std::pair priority(priority_class.is_background == prefers_background,
                                 age.count() / priority_class.delay_factor);
        if (started_task_count < priority_class.start_limit && (selected_group == nullptr || priority > max_priority)) {
            selected_group = group;
            max_priority = priority;
        }
    }
    return selected_group;
}

void RunQueue::AddBackgroundDebt(std::chrono::nanoseconds service) {
    background_debt_ += service * ((1 / options_.background_share) - 1);
}

double RunQueue::ComputeDelayFactor(const Group& group) const {
    const double cost = static_cast<double>(group.estimated_cost) / static_cast<double>(reference_cost_);
    const double service =
        std::chrono::duration<double>(std::max(group.attained_service, kMinReferenceService)) / reference_service_;
    // Where the estimates do not tell queries apart, a cheap one must not wait behind far more expensive ones.
    const double discount = std::pow(std::min(1.0, service / kMinTypicalService), 2);
    const double largeness = std::clamp((cost - kMaxTypicalCost) / (kMinLargeCost - kMaxTypicalCost), 0.0, 1.0);
    // A query that runs far longer than others also becomes far older, so a constant factor would not limit its share.
    const double cost_factor =
        std::lerp(discount, options_.large_query_delay_factor, largeness) * std::max(1.0, service / kMaxLargeService);
    // Attained service corrects an estimate that is too low.
    return service > kMaxTypicalService ? std::max(cost_factor, service / kMaxTypicalService) : cost_factor;
}

void RunQueue::UpdateReferenceSizes(TimePoint now) {
    if (now < next_update_time_) {
        return;
    }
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
    for (Group* group : ListWaitingGroups()) {
        UpdateQueuePosition(*group);
    }
}

}  // namespace splitplan
