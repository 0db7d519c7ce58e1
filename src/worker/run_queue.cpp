#include "worker/run_queue.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

namespace splitplan {
namespace {

using Seconds = std::chrono::duration<double>;

/// Spans the gaps between a query's stages.
constexpr std::chrono::seconds kIdleGroupTtl{10};
/// An update visits every group.
constexpr std::chrono::milliseconds kUpdateInterval{250};

/// A query that is twice as large waits 8 times as long. So queries of similar size run nearly in arrival order, and
/// one of a tenth the size overtakes a backlog of minutes. See journal/age-over-size.md.
constexpr double kMainSizeExponent = 3;
/// Beside sessions that each repeat one size, this minimizes the wait of the median session.
constexpr double kRoutineSizeExponent = 0.5;
/// Added to every age, so that new queries run in the order of their sizes.
constexpr std::chrono::seconds kInitialAge{1};
/// Sizes that differ by this factor are far apart, for the purposes of deadlines and evictions.
constexpr int kFarLargerFactor = 4;
/// Expectations are low and costs vary.
constexpr int kToleratedServicePerExpectation = 3;

/// A smaller query has no quota of started tasks.
constexpr std::chrono::milliseconds kTinySize{10};
/// A larger query is never routine, and has the quota of a deferred one.
constexpr std::chrono::seconds kLargeSize{1};
/// A user with more queries of one size class has no routine ones.
constexpr uint32_t kMaxRoutineGroupCount = 2;

bool HasExpectation(const RunQueue::Group& group) { return group.profile.expected_service.count() > 0; }

bool IsLarge(const RunQueue::Group& group) { return group.profile.is_deferred || group.size >= kLargeSize; }

/// A query that has exceeded its expectation is taken to be halfway through its excess, and an unknown one about
/// halfway. Its size rises in steps, so that several of them do not alternate with every slice.
std::chrono::nanoseconds EstimateGroupSize(const RunQueue::Group& group) {
    const std::chrono::nanoseconds expected_service = group.profile.expected_service;
    if (!HasExpectation(group)) {
        return std::chrono::nanoseconds(3 * std::bit_floor<uint64_t>(group.attained_service.count()));
    }
    return std::max(expected_service,
                    2 * (group.attained_service - (kToleratedServicePerExpectation * expected_service)));
}

/// Returns 0 below `min_size`, and one more for each `doubling_count` doublings from there, up to `max_class`.
uint32_t ClassifySize(std::chrono::nanoseconds size, std::chrono::nanoseconds min_size, uint32_t doubling_count,
                      uint32_t max_class) {
    const uint32_t bit_count = std::bit_width(static_cast<uint64_t>(size / min_size));
    return std::min((bit_count + doubling_count - 1) / doubling_count, max_class);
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
        group.start_time = now - profile.age;
        group.deadline = profile.timeout ? std::optional(now + *profile.timeout) : std::nullopt;
        group.arrival_index = arrival_count_++;
    }
    group.attained_service = std::max<std::chrono::nanoseconds>(group.attained_service, profile.attained_service);
    if (group.unfinished_task_count++ == 0) {
        group.user = user_counts_.try_emplace(user).first;
    }
    group.unstarted_tasks.push_back(&task);
    UpdateGroup(group);
    return group;
}

ScheduledTask* RunQueue::PopTask(TimePoint now, bool can_start_task) {
    UpdateAllGroups(now);
    can_start_task &= started_task_count_ < options_.max_started_task_count;
    Selection selection = SelectGroup(can_start_task);
    while (selection.group != nullptr && UpdateGroup(*selection.group)) {
        selection = SelectGroup(can_start_task);
    }
    if (selection.group == nullptr) {
        return nullptr;
    }
    Group& group = *selection.group;
    group.charged_lane = selection.lane;
    group.is_guaranteed = selection.is_guaranteed;
    auto& tasks = group.started_tasks.empty() ? group.unstarted_tasks : group.started_tasks;
    ScheduledTask* task = tasks.front();
    tasks.pop_front();
    return task;
}

void RunQueue::RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate) {
    for (Group& group : std::views::values(active_groups_)) {
        std::erase_if(group.started_tasks, predicate);
        std::erase_if(group.unstarted_tasks, predicate);
    }
}

void RunQueue::StartTask(Group& group) {
    ++group.started_task_count;
    ++started_task_count_;
}

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds cpu_time) {
    ChargeShares(group, cpu_time);
    AddService(group, cpu_time / options_.slot_count);
}

void RunQueue::ChargeShares(const Group& group, std::chrono::nanoseconds cpu_time) {
    const Seconds max_credit = 2 * options_.stall_timeout * options_.slot_count;
    const uint32_t end_index = group.is_guaranteed ? group.charged_lane + 1 : kMainLane;
    for (uint32_t index = 0; index < end_index; ++index) {
        Lane& lane = lanes_[index];
        // An empty lane repays its debt, and saves nothing.
        const double net_share = GetShare(static_cast<LaneIndex>(index)) - (index == group.charged_lane ? 1 : 0);
        lane.credit = std::clamp<Seconds>(lane.credit + (cpu_time * net_share), -max_credit,
                                          lane.groups.empty() ? Seconds(0) : max_credit);
    }
}

void RunQueue::ChargeBlockedTime(Group& group, std::chrono::nanoseconds duration) {
    AddService(group, duration / options_.max_started_task_count);
}

void RunQueue::RestartTask(Group& group, ScheduledTask& task) {
    group.unstarted_tasks.push_front(&task);
    --group.started_task_count;
    --started_task_count_;
}

void RunQueue::FinishTask(Group& group, TimePoint now) {
    --group.started_task_count;
    --started_task_count_;
    group.last_finish_time = now;
    if (--group.unfinished_task_count == 0) {
        UpdateGroup(group);
        if (std::ranges::max(group.user->second) == 0) {
            user_counts_.erase(group.user);
        }
        idle_groups_.insert(active_groups_.extract(*group.id));
    }
}

std::optional<std::chrono::nanoseconds> RunQueue::FindMinSizeToEvict() const {
    if (started_task_count_ < options_.max_started_task_count) {
        return std::nullopt;
    }
    const Group* group = FindRunnableGroup(kMainLane, /*can_start_task=*/true);
    if (group != nullptr && !group->started_tasks.empty()) {
        group = SelectGroup(/*can_start_task=*/true).group;
    }
    if (group == nullptr || !group->started_tasks.empty()) {
        return std::nullopt;
    }
    const auto min_size = kFarLargerFactor * std::max<std::chrono::nanoseconds>(group->size, kTinySize / 2);
    uint32_t larger_count = 0;
    for (const Group& other : std::views::values(active_groups_)) {
        larger_count += other.size >= min_size && !other.profile.is_background ? other.started_task_count : 0;
    }
    return 2 * larger_count > options_.max_started_task_count ? std::optional(min_size) : std::nullopt;
}

bool RunQueue::UpdateGroup(Group& group) {
    if (group.size_class) {
        --group.user->second[*std::exchange(group.size_class, std::nullopt)];
    }
    std::array<std::optional<double>, kLaneCount> ranks;
    if (group.unfinished_task_count > 0) {
        // Background queries have their shares, so their sizes only put them behind the short or all other queries.
        const std::chrono::nanoseconds background_size = group.profile.is_urgent ? kLargeSize : std::chrono::hours(1);
        group.size =
            group.profile.is_background ? background_size : std::max(EstimateGroupSize(group), options_.time_slice);
        group.size_class = ClassifySize(group.size, kTinySize, 1, group.user->second.size() - 1);
        ++group.user->second[*group.size_class];
        ranks = ComputeRanks(group);
    }
    if (ranks == group.ranks) {
        return false;
    }
    for (uint8_t index = 0; index < kLaneCount; ++index) {
        if (const auto old_rank = std::exchange(group.ranks[index], ranks[index])) {
            lanes_[index].groups.erase({*old_rank, group.arrival_index});
        }
        if (const auto rank = ranks[index]) {
            lanes_[index].groups[{*rank, group.arrival_index}] = &group;
        }
    }
    if (const auto rank = ranks[kMainLane]) {
        group.load_account->rank.store(LoadAccount::MakeRank(*rank), std::memory_order_relaxed);
    }
    return true;
}

std::array<std::optional<double>, RunQueue::kLaneCount> RunQueue::ComputeRanks(Group& group) const {
    const QueryProfile& profile = group.profile;
    const double age_seconds = Seconds(update_time_ - group.start_time + kInitialAge).count();
    const double size_seconds = Seconds(group.size).count();
    std::array<std::optional<double>, kLaneCount> ranks;
    if (profile.is_background) {
        group.ranked_seconds = size_seconds;
        ranks[profile.is_urgent ? kUrgentLane : kMaintenanceLane] = 1 / age_seconds;
        ranks[kMainLane] = std::pow(size_seconds, kMainSizeExponent) / age_seconds;
        return ranks;
    }
    const uint32_t user_group_count = group.user->second[group.size_class.value_or(0)];
    const auto user_count = static_cast<double>(user_counts_.size());
    // In arrival order, every query of an overloaded size would start just before its deadline, and none finish.
    const bool is_late = group.deadline && *group.deadline - update_time_ <
                                               kFarLargerFactor * (profile.expected_service - group.attained_service);
    // A query that is under way holds memory, so one of similar size and age should not overtake it.
    const bool is_under_way = HasExpectation(group) && 8 * group.attained_service > profile.expected_service;
    const double weighted_age = age_seconds * (is_under_way ? 2 : 1);

    const double late_factor = is_late ? kFarLargerFactor : 1;
    group.ranked_seconds = size_seconds * late_factor * (profile.is_deferred ? kDeferralFactor : 1) *
                           (user_count > 1 ? std::max(1.0, user_group_count / user_count) : 1);
    ranks[kMainLane] = std::pow(group.ranked_seconds, kMainSizeExponent) / weighted_age;
    const uint32_t oldest_lane =
        IsLarge(group)
            ? kOldestLargeLane + ClassifySize(group.size, 8 * kLargeSize, 3, kMaintenanceLane - kOldestLargeLane - 1)
            : kOldestShortLane;
    ranks[oldest_lane] = is_late ? age_seconds : 1 / age_seconds;
    const auto known_service = std::max<std::chrono::nanoseconds>(profile.expected_service, group.attained_service);
    if (known_service < std::min<std::chrono::nanoseconds>(profile.routine_service, kLargeSize) &&
        user_group_count <= kMaxRoutineGroupCount) {
        // Unlike `size`, the user's median does not grow while the query runs.
        const auto usual_size = profile.routine_service < 2 * kLargeSize ? profile.routine_service / 2 : group.size;
        ranks[kRoutineLane] = std::pow(Seconds(usual_size).count() * late_factor, kRoutineSizeExponent) / weighted_age;
    }
    return ranks;
}

void RunQueue::UpdateAllGroups(TimePoint now) {
    if (now < update_time_ + kUpdateInterval) {
        return;
    }
    update_time_ = now;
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

double RunQueue::GetShare(LaneIndex lane) const {
    const auto& groups = lanes_[lane].groups;
    const auto group_count = static_cast<double>(groups.size());
    switch (lane) {
        case kOldestLargeLane:
            // The whole share could cover the demand of small deferred queries, and a queue would form among the
            // others.
            return options_.oldest_share *
                   (groups.empty()
                        ? 1
                        : std::clamp(Seconds(groups.begin()->second->size) / kLargeSize, 1 / group_count, 1.0));
        case kMaintenanceLane:
            return options_.maintenance_share;
        case kUrgentLane:
            return options_.urgent_share;
        case kRoutineLane:
            // The minimum repays the debt of an empty lane.
            return std::clamp(group_count / static_cast<double>(std::max<size_t>(user_counts_.size(), 1)),
                              options_.oldest_share, options_.max_routine_share);
        default:
            return options_.oldest_share;
    }
}

bool RunQueue::CanStartTask(const Group& group, uint32_t preceding_count) const {
    const uint32_t max_count = options_.max_started_task_count;
    if (group.size < kTinySize || preceding_count < options_.slot_count) {
        return true;
    }
    if (group.started_task_count >= std::max(options_.slot_count, max_count / 6)) {
        return false;
    }
    return IsLarge(group) ? preceding_count < max_count / 4 && started_task_count_ < max_count / 2
                          : preceding_count < max_count / 2;
}

RunQueue::Group* RunQueue::FindRunnableGroup(LaneIndex lane, bool can_start_task) const {
    uint32_t preceding_count = 0;
    bool follows_memory_wait = false;
    Group* postponed_group = nullptr;
    for (Group* group : std::views::values(lanes_[lane].groups)) {
        if (!group->started_tasks.empty()) {
            const bool precedes = postponed_group != nullptr && !IsLarge(*postponed_group) && IsLarge(*group);
            return precedes ? postponed_group : group;
        }
        preceding_count += group->started_task_count;
        follows_memory_wait |= group->memory_wait_count > 0;
        if (postponed_group == nullptr && can_start_task && !group->unstarted_tasks.empty() &&
            CanStartTask(*group, preceding_count)) {
            if (!follows_memory_wait) {
                return group;
            }
            postponed_group = group;
        }
    }
    return lane == kMainLane ? postponed_group : nullptr;
}

RunQueue::Selection RunQueue::SelectGroup(bool can_start_task) const {
    Group* const main_group = FindRunnableGroup(kMainLane, can_start_task);
    Selection selection{.group = main_group};
    for (uint8_t index = 0; index < kMainLane; ++index) {
        const auto lane = static_cast<LaneIndex>(index);
        Group* const group = FindRunnableGroup(lane, can_start_task);
        if (group == nullptr) {
            continue;
        }
        if (lanes_[lane].credit.count() > 0 || main_group == nullptr) {
            return {.group = group, .lane = lane, .is_guaranteed = true};
        }
        // Similar queries run in the lane's order. The lane runs into debt, which lets the next far smaller query run
        // without interruption.
        if (group->ranked_seconds <= 2 * main_group->ranked_seconds &&
            (HasExpectation(*group) || !HasExpectation(*main_group))) {
            selection = {.group = group, .lane = lane};
        }
    }
    return selection;
}

}  // namespace splitplan
