#include "worker/run_queue.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <ranges>
#include <utility>

namespace splitplan {
namespace {

/// Spans the gaps between a query's stages.
constexpr std::chrono::seconds kIdleGroupTtl{10};
/// An update visits every group.
constexpr std::chrono::milliseconds kUpdateInterval{250};
/// Wide classes let long queries of similar size run in arrival order, which minimizes their p99.
constexpr uint32_t kDoublingsPerLongClass = 3;
/// Each class but the first starts at most this fraction of the tasks, and one query half of that.
constexpr uint32_t kClassQuotaDivisor = 3;

/// A short class's weight grows with its queries only up to this many, and falls with its size above a multiple of the
/// mean. Otherwise the largest class would get so much that the queue of a saturated worker forms in smaller ones.
constexpr uint32_t kMaxWeightedGroupCount = 16;
constexpr double kMaxFullWeightSizePerMean = 4;
constexpr double kAveragedGroupCount = 256;

/// Expectations are low and costs vary, and a query that moves to a larger class waits there with its started tasks.
constexpr int kToleratedServicePerExpectation = 3;

/// A query beyond the tolerated service is taken to be halfway through its excess. Progress does not lower the size:
/// the oldest query of a class runs first anyway, and if it left, the class's share would start the next one beside it.
std::chrono::nanoseconds EstimateGroupSize(const RunQueue::Group& group) {
    const std::chrono::nanoseconds expected_service = group.profile.expected_service;
    return std::max(expected_service,
                    2 * (group.attained_service - (kToleratedServicePerExpectation * expected_service)));
}

}  // namespace

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                                   const QueryProfile& profile, TimePoint now) {
    UpdateAllGroups(now);
    GroupId id(user, group_id);
    active_groups_.insert(idle_groups_.extract(id));
    const auto [position, is_new] = active_groups_.try_emplace(std::move(id));
    Group& group = position->second;
    if (is_new) {
        group.id = &position->first;
        group.profile = profile;
        group.deadline = profile.timeout ? std::optional(now + *profile.timeout) : std::nullopt;
        group.arrival_index = arrival_count_++;
        const double size = std::chrono::duration<double>(profile.expected_service) / options_.first_class_service;
        const double short_size = std::clamp<double>(size, 1 / kMaxFullWeightSizePerMean, 1U << (kFirstLongClass - 1));
        mean_size_ = std::lerp(mean_size_, short_size, 1 / kAveragedGroupCount);
    }
    UnlinkGroup(group);
    group.attained_service = std::max<std::chrono::nanoseconds>(group.attained_service, profile.attained_service);
    if (group.unfinished_task_count++ == 0) {
        group.user = user_counts_.try_emplace(user).first;
    }
    group.unstarted_tasks.push_back(&task);
    LinkGroup(group);
    return group;
}

ScheduledTask* RunQueue::PopTask(TimePoint now, bool can_start_task) {
    UpdateAllGroups(now);
    can_start_task &= CountStartedTasks() < options_.max_started_task_count;
    while (Group* group = SelectGroup(can_start_task)) {
        const uint64_t selected_rank = group->rank;
        UpdateGroup(*group);
        if (group->rank > selected_rank) {
            continue;
        }
        UnlinkGroup(*group);
        auto& tasks = group->started_tasks.empty() ? group->unstarted_tasks : group->started_tasks;
        ScheduledTask* task = tasks.front();
        tasks.pop_front();
        LinkGroup(*group);
        return task;
    }
    return nullptr;
}

void RunQueue::RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate) {
    for (Group& group : std::views::values(active_groups_)) {
        if (std::erase_if(group.started_tasks, predicate) + std::erase_if(group.unstarted_tasks, predicate) > 0) {
            UpdateGroup(group);
        }
    }
}

void RunQueue::StartTask(Group& group) {
    UnlinkGroup(group);
    ++group.started_task_count;
    LinkGroup(group);
}

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds cpu_time) {
    ChargeShares(group, cpu_time);
    AddService(group, cpu_time / options_.slot_count);
}

void RunQueue::ChargeShares(const Group& group, std::chrono::nanoseconds cpu_time) {
    const std::chrono::duration<double> max_credit = options_.stall_timeout * options_.slot_count;
    double short_weight = 0;
    for (uint32_t index = 0; index < kFirstLongClass; ++index) {
        short_weight += GetShortClassWeight(index);
    }
    const auto long_class_count = std::ranges::count_if(&classes_[kFirstLongClass], &classes_[kMaintenanceClass],
                                                        [](const auto& item) { return item.group_count > 0; });
    for (uint32_t index = 0; index < kClassCount; ++index) {
        SizeClass& size_class = classes_[index];
        if (size_class.group_count == 0) {
            size_class.credit = std::min<std::chrono::duration<double>>(
                size_class.credit + (cpu_time * options_.saved_share), max_credit * (index < kFirstLongClass ? 1 : 0));
        }
        if (!size_class.IsWaiting() && index != group.size_class) {
            continue;
        }
        double share = options_.maintenance_share;
        if (index < kFirstLongClass) {
            share = options_.short_share * GetShortClassWeight(index) / short_weight;
        } else if (index < kMaintenanceClass) {
            share = options_.long_share / static_cast<double>(long_class_count);
        }
        const double net_share = index == group.size_class ? share - 1 : share;
        size_class.credit = std::clamp<std::chrono::duration<double>>(size_class.credit + (cpu_time * net_share),
                                                                      -max_credit, max_credit);
    }
}

void RunQueue::ChargeBlockedTime(Group& group, std::chrono::nanoseconds duration) {
    AddService(group, duration / options_.max_started_task_count);
}

void RunQueue::RequeueTask(Group& group, ScheduledTask& task) {
    group.started_tasks.push_front(&task);
    UpdateGroup(group);
}

void RunQueue::RestartTask(Group& group, ScheduledTask& task) {
    UnlinkGroup(group);
    group.unstarted_tasks.push_front(&task);
    --group.started_task_count;
    LinkGroup(group);
}

void RunQueue::FinishTask(Group& group, TimePoint now) {
    UnlinkGroup(group);
    --group.started_task_count;
    group.last_finish_time = now;
    if (--group.unfinished_task_count == 0) {
        if (std::ranges::max(group.user->second) == 0) {
            user_counts_.erase(group.user);
        }
        idle_groups_.insert(active_groups_.extract(*group.id));
    }
    LinkGroup(group);
}

std::optional<uint32_t> RunQueue::FindMinClassToEvict() const {
    const Group* group = CountStartedTasks() < options_.max_started_task_count ? nullptr : SelectGroup(true);
    if (group == nullptr || !group->started_tasks.empty()) {
        return std::nullopt;
    }
    const uint32_t size_class = group->size_class == kMaintenanceClass ? kFirstLongClass : group->size_class;
    const uint32_t min_class = size_class + (size_class < kFirstLongClass ? 2 : 1);
    const bool holds_most = 2 * CountStartedTasks(min_class, kMaintenanceClass) > options_.max_started_task_count;
    return holds_most ? std::optional(min_class) : std::nullopt;
}

void RunQueue::UnlinkGroup(Group& group) {
    if (group.unfinished_task_count == 0) {
        return;
    }
    SizeClass& size_class = classes_[group.size_class];
    size_class.resumable_groups.erase({group.rank, group.arrival_index});
    size_class.startable_groups.erase({group.rank, group.arrival_index});
    size_class.started_task_count -= group.started_task_count;
    --size_class.group_count;
    --group.user->second[group.base_class];
}

void RunQueue::LinkGroup(Group& group) {
    if (group.unfinished_task_count == 0) {
        return;
    }
    const auto size = std::max(EstimateGroupSize(group), options_.time_slice);
    group.base_class = group.profile.is_background ? kMaintenanceClass : ClassifyService(size);
    const double user_factor = ++group.user->second[group.base_class] / static_cast<double>(user_counts_.size());
    group.size_class = std::max(group.base_class, ClassifyService(size * user_factor));
    // In arrival order, every query of an overloaded class would start just before its deadline, and none finish.
    const bool is_late = group.deadline && (*group.deadline - now_) * options_.long_share <
                                               group.profile.expected_service - group.attained_service;
    group.rank = LoadAccount::MakeRank((2 * group.size_class) + (is_late ? 1 : 0), group.profile.start_time);
    group.load_account->rank.store(group.rank, std::memory_order_relaxed);

    SizeClass& size_class = classes_[group.size_class];
    ++size_class.group_count;
    size_class.started_task_count += group.started_task_count;
    if (!group.started_tasks.empty()) {
        size_class.resumable_groups[{group.rank, group.arrival_index}] = &group;
    } else if (!group.unstarted_tasks.empty() && group.started_task_count < GetQuota(group.size_class, 2)) {
        size_class.startable_groups[{group.rank, group.arrival_index}] = &group;
    }
}

void RunQueue::UpdateGroup(Group& group) {
    UnlinkGroup(group);
    LinkGroup(group);
}

void RunQueue::UpdateAllGroups(TimePoint now) {
    now_ = now;
    if (now < next_update_time_) {
        return;
    }
    next_update_time_ = now + kUpdateInterval;
    std::erase_if(idle_groups_,
                  [&](const auto& entry) { return now - entry.second.last_finish_time >= kIdleGroupTtl; });
    for (Group& group : std::views::values(active_groups_)) {
        UpdateGroup(group);
    }
}

void RunQueue::AddService(Group& group, std::chrono::nanoseconds service) {
    const std::chrono::microseconds load_service(group.load_account->uncharged_microseconds.exchange(0));
    group.attained_service += service + (std::chrono::nanoseconds(load_service) / options_.slot_count);
    UpdateGroup(group);
}

uint32_t RunQueue::ClassifyService(std::chrono::duration<double> service) const {
    const uint32_t doubling_count = std::bit_width(static_cast<uint64_t>(service / options_.first_class_service));
    if (doubling_count < kFirstLongClass) {
        return doubling_count;
    }
    return std::min(kFirstLongClass + ((doubling_count - kFirstLongClass) / kDoublingsPerLongClass),
                    kMaintenanceClass - 1);
}

uint32_t RunQueue::CountStartedTasks(uint32_t begin_class, uint32_t end_class) const {
    uint32_t count = 0;
    for (uint32_t index = begin_class; index < end_class; ++index) {
        count += classes_[index].started_task_count;
    }
    return count;
}

uint32_t RunQueue::GetQuota(uint32_t size_class, uint32_t divisor) const {
    const uint32_t max_count = options_.max_started_task_count;
    return size_class == 0 ? UINT32_MAX : std::max(options_.slot_count, max_count / kClassQuotaDivisor / divisor);
}

double RunQueue::GetShortClassWeight(uint32_t size_class) const {
    const double middle_size = (1U << size_class) / std::numbers::sqrt2;
    const double size_factor = std::min(1.0, kMaxFullWeightSizePerMean * mean_size_ / middle_size);
    return std::min(classes_[size_class].group_count, kMaxWeightedGroupCount) * size_factor * size_factor;
}

RunQueue::Group* RunQueue::FindFirstGroup(uint32_t size_class, bool can_start_task) const {
    const auto& [resumable_groups, startable_groups, group_count, started_task_count, credit] = classes_[size_class];
    if (can_start_task && !startable_groups.empty() && started_task_count < GetQuota(size_class) &&
        (resumable_groups.empty() || startable_groups.begin()->first < resumable_groups.begin()->first)) {
        return startable_groups.begin()->second;
    }
    return resumable_groups.empty() ? nullptr : resumable_groups.begin()->second;
}

RunQueue::Group* RunQueue::SelectGroup(bool can_start_task) const {
    // The long classes are checked first, so that the credit that short ones have saved cannot reduce their share.
    for (uint32_t offset = 0; offset < kClassCount; ++offset) {
        const uint32_t index = (kFirstLongClass + offset) % kClassCount;
        if (Group* group = classes_[index].credit.count() > 0 ? FindFirstGroup(index, can_start_task) : nullptr) {
            return group;
        }
    }
    for (uint32_t index = 0; index < kClassCount; ++index) {
        if (Group* group = FindFirstGroup(index, can_start_task)) {
            return group;
        }
    }
    return nullptr;
}

}  // namespace splitplan
