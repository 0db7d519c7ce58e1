#include "worker/run_queue.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

namespace splitplan {
namespace {

/// Spans the gaps between a query's stages.
constexpr std::chrono::seconds kIdleGroupTtl{10};
/// An update visits every group.
constexpr std::chrono::milliseconds kUpdateInterval{250};
/// The threshold is a moving average over about this many queries. Over a shorter span it oscillates, because it falls
/// while large queries wait, which delays them further.
constexpr double kAveragedQueryCount = 512;
/// At a few queries per second that average needs minutes to follow a heavier workload, during which ordinary queries
/// would count as large. A second one, over about this many completed queries, therefore sets a lower bound.
constexpr double kRecentQueryCount = 32;
/// Limits the time for which a burst of long queries can stay typical because of that bound.
constexpr std::chrono::duration<double> kMaxRecentThreshold = std::chrono::milliseconds(250);
/// The threshold is this multiple of the mean service, in which a query counts at most the threshold. So fewer than one
/// query in this many exceeds it, and how far they exceed it has no effect.
constexpr double kThresholdPerMean = 4;
/// Preempting a query that has less service than this costs more than it saves.
constexpr std::chrono::duration<double> kMinThreshold = std::chrono::milliseconds(10);

// The delay factor is a function of the attained service, in multiples of the threshold. It is proportional up to
// kMinTypicalService, then 1, rises geometrically from 1 to 2 thresholds, and is proportional again above
// kMaxLargeService. Equal factors mean arrival order, which minimizes the p99 within each of the two plateaus.
constexpr double kMinTypicalService = 0.125;
constexpr double kMaxLargeService = 8;
constexpr double kMinBackgroundService = 32;
/// Up to this service, a large query is barely large: by default its delay factor is below a quarter of the plateau's.
constexpr double kMaxBarelyLargeService = 1.75;

/// Keeps 4 significant bits.
double RoundDelayFactor(double delay_factor) {
    int exponent = 0;
    const double fraction = std::frexp(delay_factor, &exponent);
    return std::ldexp(std::round(16 * fraction) / 16, exponent);
}

RunQueue::SizeClass ClassifyService(double relative_service) {
    using enum RunQueue::SizeClass;
    if (relative_service >= kMinBackgroundService) {
        return kBackground;
    }
    return relative_service > 1 ? kLarge : kTypical;
}

}  // namespace

RunQueue::RunQueue(const SchedulerOptions& options)
    : options_(options), threshold_(kMinThreshold), recent_threshold_(kMinThreshold) {}

RunQueue::Group& RunQueue::AddTask(const std::string& user, const std::string& group_id, ScheduledTask& task,
                                   const QueryProfile& profile, TimePoint now) {
    UpdateAllGroups(now);
    const auto [position, is_new] = groups_.try_emplace({user, group_id});
    Group& group = position->second;
    if (is_new) {
        group.start_time = now - profile.age;
        threshold_ = std::max(threshold_ * (1 - (1 / kAveragedQueryCount)), kMinThreshold);
    }
    RaiseService(group, profile.attained_service);
    if (group.unfinished_task_count++ == 0) {
        group.user = active_group_counts_.try_emplace(user).first;
        ++group.user->second;
    }
    group.unstarted_tasks.push_back(&task);
    UpdateGroup(group);
    return group;
}

ScheduledTask* RunQueue::PopTask(TimePoint now, bool can_start_task) {
    UpdateAllGroups(now);
    Group* group = SelectGroup(now, can_start_task);
    while (group != nullptr && UpdateGroup(*group)) {
        group = SelectGroup(now, can_start_task);
    }
    if (group == nullptr) {
        return nullptr;
    }
    if (group->size_class == SizeClass::kBackground) {
        // With a debt, the slot would otherwise be idle, and idle time does not count towards the share.
        background_debt_ = std::min(background_debt_, {});
        // Charging one slice in advance keeps the other slots from selecting background groups at the same time.
        AddBackgroundDebt(options_.time_slice);
    }
    group->uses_large_share = group->size_class == SizeClass::kLarge && large_credit_.count() > 0;
    auto& tasks = group->started_tasks.empty() ? group->unstarted_tasks : group->started_tasks;
    ScheduledTask* task = tasks.front();
    tasks.pop_front();
    UpdateGroup(*group);
    return task;
}

void RunQueue::RemoveTasksIf(const std::function<bool(ScheduledTask*)>& predicate) {
    auto groups = waiting_groups_ | std::views::values | std::views::join | std::views::values;
    for (Group* group : std::vector(groups.begin(), groups.end())) {
        if (std::erase_if(group->started_tasks, predicate) + std::erase_if(group->unstarted_tasks, predicate) > 0) {
            UpdateGroup(*group);
        }
    }
}

void RunQueue::StartTask(Group& group) { AddStartedTasks(group, 1); }

void RunQueue::ChargeService(Group& group, std::chrono::nanoseconds service) {
    ChargeShares(group, service);
    RaiseService(group, group.attained_service + (service / options_.slot_count));
    UpdateGroup(group);
}

void RunQueue::ChargeShares(const Group& group, std::chrono::nanoseconds service) {
    if (group.size_class == SizeClass::kBackground) {
        AddBackgroundDebt(service - options_.time_slice);
    } else if (background_debt_.count() > 0) {
        background_debt_ -= std::min<std::chrono::duration<double>>(service, background_debt_);
    }
    if (group.uses_large_share) {
        large_credit_ -= service * (1 - options_.large_share);
    } else if (HasWaitingLargeGroup()) {
        // The limit applies while no large group can start a task.
        large_credit_ = std::min<std::chrono::duration<double>>(large_credit_ + (service * options_.large_share),
                                                                options_.stall_timeout);
    }
}

void RunQueue::MarkGroupLarge(Group& group) {
    group.min_size_class = SizeClass::kLarge;
    UpdateGroup(group);
}

void RunQueue::RequeueTask(Group& group, ScheduledTask& task) {
    group.started_tasks.push_front(&task);
    UpdateGroup(group);
}

void RunQueue::RestartTask(Group& group, ScheduledTask& task) {
    group.unstarted_tasks.push_front(&task);
    AddStartedTasks(group, -1);
}

void RunQueue::FinishTask(Group& group, TimePoint now) {
    AddStartedTasks(group, -1);
    group.last_finish_time = now;
    if (--group.unfinished_task_count == 0 && --group.user->second == 0) {
        active_group_counts_.erase(group.user);
    }
}

std::optional<RunQueue::SizeClass> RunQueue::FindClassToEvict(uint32_t exiting_task_count) const {
    if (CountStartedTasks() >= options_.max_started_task_count + exiting_task_count) {
        for (const SizeClass size_class : {SizeClass::kBackground, SizeClass::kLarge}) {
            if (CountQuotaTasks(size_class) > GetQuota(size_class) + exiting_task_count) {
                return size_class;
            }
        }
    }
    return std::nullopt;
}

double RunQueue::ComputeDelayFactor(const Group& group) const {
    const double service = std::max(group.attained_service, options_.time_slice) / GetThreshold();
    const double largeness = std::clamp(service - 1, 0.0, 1.0);
    // A query that runs far longer than others also becomes far older, so a constant factor would not limit its share.
    return std::min(1.0, service / kMinTypicalService) * std::pow(options_.large_query_delay_factor, largeness) *
           std::max(1.0, service / kMaxLargeService);
}

std::chrono::duration<double> RunQueue::GetThreshold() const { return std::max(threshold_, recent_threshold_); }

uint32_t RunQueue::CountStartedTasks() const {
    return std::reduce(started_task_counts_.begin(), started_task_counts_.end());
}

/// Each class can start half as many tasks as the preceding one, and at least enough to use every slot.
uint32_t RunQueue::GetQuota(SizeClass size_class) const {
    return std::max(options_.max_started_task_count >> static_cast<uint32_t>(size_class), options_.slot_count);
}

uint32_t RunQueue::CountQuotaTasks(SizeClass size_class) const {
    return started_task_counts_[static_cast<size_t>(size_class)] -
           (size_class == SizeClass::kLarge ? exempt_task_count_ : 0);
}

bool RunQueue::IsBarelyLarge(const Group& group) const {
    return group.size_class == SizeClass::kLarge && group.min_size_class == SizeClass::kTypical &&
           group.attained_service <= GetThreshold() * kMaxBarelyLargeService;
}

/// Without an exemption, a barely large query would wait for the end of a task of far lower priority. Exempt tasks take
/// at most half of the room that the quotas leave to typical queries, and none from the quotas.
bool RunQueue::CanExemptTask() const {
    return GetQuota(SizeClass::kLarge) + GetQuota(SizeClass::kBackground) + (2 * (exempt_task_count_ + 1)) <=
           options_.max_started_task_count;
}

bool RunQueue::CanStartTask(const PriorityClass& priority_class) const {
    const uint32_t total_count = CountStartedTasks();
    const uint32_t class_count = CountQuotaTasks(priority_class.size_class);
    const bool is_exempt = priority_class.next_task == NextTask::kExemptible && CanExemptTask();
    // Without this exception, tasks that never end could keep the other queries of their class from running.
    const bool can_exceed_quota = priority_class.next_task != NextTask::kFurtherUnstarted &&
                                  total_count + GetQuota(SizeClass::kBackground) < options_.max_started_task_count;
    return total_count < options_.max_started_task_count &&
           (class_count < GetQuota(priority_class.size_class) || can_exceed_quota || is_exempt);
}

void RunQueue::AddStartedTasks(Group& group, int task_count) {
    group.started_task_count += task_count;
    started_task_counts_[static_cast<size_t>(group.size_class)] += task_count;
    UpdateGroup(group);
}

RunQueue::PriorityClass RunQueue::ClassifyGroup(const Group& group) const {
    const double user_factor = std::max(1.0, group.user->second / static_cast<double>(active_group_counts_.size()));
    const NextTask first_task = IsBarelyLarge(group) ? NextTask::kExemptible : NextTask::kFirstUnstarted;
    const NextTask unstarted_task = group.started_task_count == 0 ? first_task : NextTask::kFurtherUnstarted;
    return {.size_class = group.size_class,
            .next_task = group.started_tasks.empty() ? unstarted_task : NextTask::kStarted,
            .delay_factor = RoundDelayFactor(ComputeDelayFactor(group) * user_factor)};
}

bool RunQueue::UpdateGroup(Group& group) {
    started_task_counts_[static_cast<size_t>(group.size_class)] -= group.started_task_count;
    group.size_class = std::max(ClassifyService(group.attained_service / GetThreshold()), group.min_size_class);
    started_task_counts_[static_cast<size_t>(group.size_class)] += group.started_task_count;
    exempt_task_count_ -= group.has_exempt_task ? 1 : 0;
    group.has_exempt_task = group.started_task_count > 0 && IsBarelyLarge(group) && CanExemptTask();
    exempt_task_count_ += group.has_exempt_task ? 1 : 0;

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

RunQueue::Group* RunQueue::FindRunnableGroup(const GroupsByClass::value_type& entry, bool can_start_task) const {
    const auto& [priority_class, groups] = entry;
    if (priority_class.next_task == NextTask::kStarted) {
        return groups.begin()->second;
    }
    // A query becomes large while its tasks run. Until its own turn, they would hold memory that older queries need.
    if (priority_class.size_class == SizeClass::kLarge) {
        const auto& [first_class, first_groups] =
            *waiting_groups_.lower_bound({.size_class = SizeClass::kLarge, .delay_factor = 0});
        if (first_class.next_task == NextTask::kStarted && first_class.delay_factor <= priority_class.delay_factor) {
            return first_groups.begin()->second;
        }
    }
    return can_start_task && CanStartTask(priority_class) ? groups.begin()->second : nullptr;
}

bool RunQueue::HasWaitingLargeGroup() const {
    const auto entry = waiting_groups_.lower_bound({.size_class = SizeClass::kLarge, .delay_factor = 0});
    return entry != waiting_groups_.end() && entry->first.size_class == SizeClass::kLarge;
}

RunQueue::Group* RunQueue::SelectGroup(TimePoint now, bool can_start_task) const {
    enum class Precedence : uint8_t { kIdleTime, kPriority, kLargeShare, kBackgroundShare };
    Group* selected_group = nullptr;
    std::pair<Precedence, double> max_priority;
    for (const auto& entry : waiting_groups_) {
        const auto& [priority_class, groups] = entry;
        const std::chrono::duration<double> age = now + options_.time_slice - groups.begin()->first;
        std::pair priority(Precedence::kPriority, age.count() / priority_class.delay_factor);
        if (priority_class.size_class == SizeClass::kBackground) {
            priority.first = background_debt_.count() <= 0 ? Precedence::kBackgroundShare : Precedence::kIdleTime;
        } else if (priority_class.size_class == SizeClass::kLarge && large_credit_.count() > 0) {
            // By priority, a stream of barely large queries would take the whole share.
            priority = {Precedence::kLargeShare, age.count()};
        }
        if (selected_group != nullptr && priority <= max_priority) {
            continue;
        }
        if (Group* group = FindRunnableGroup(entry, can_start_task)) {
            selected_group = group;
            max_priority = priority;
        }
    }
    return selected_group;
}

void RunQueue::RaiseService(Group& group, std::chrono::nanoseconds service) {
    const auto counted_service = std::min<std::chrono::duration<double>>(service, threshold_);
    if (counted_service > group.attained_service) {
        threshold_ += (counted_service - group.attained_service) * kThresholdPerMean / kAveragedQueryCount;
    }
    group.attained_service = std::max(group.attained_service, service);
}

void RunQueue::RecordCompletion(const Group& group) {
    const auto counted_service = std::min<std::chrono::duration<double>>(group.attained_service, GetThreshold());
    recent_threshold_ += ((counted_service * kThresholdPerMean) - recent_threshold_) / kRecentQueryCount;
    recent_threshold_ = std::min(recent_threshold_, kMaxRecentThreshold);
}

void RunQueue::AddBackgroundDebt(std::chrono::nanoseconds service) {
    background_debt_ += service * ((1 / options_.background_share) - 1);
}

void RunQueue::UpdateAllGroups(TimePoint now) {
    if (now < next_update_time_) {
        return;
    }
    next_update_time_ = now + kUpdateInterval;
    for (Group& group : std::views::values(groups_)) {
        if (group.unfinished_task_count == 0 && now - group.last_finish_time >= kUpdateInterval &&
            std::exchange(group.can_record_completion, false)) {
            RecordCompletion(group);
        }
    }
    std::erase_if(groups_, [&](const auto& entry) {
        return entry.second.unfinished_task_count == 0 && now - entry.second.last_finish_time >= kIdleGroupTtl;
    });
    for (Group& group : std::views::values(groups_)) {
        if (group.unfinished_task_count > 0) {
            UpdateGroup(group);
        }
    }
}

}  // namespace splitplan
