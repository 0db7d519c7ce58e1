#include "scheduler/admission_controller.hpp"

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

/// Above this queue delay, probes risk their timeout.
constexpr SchedulerDuration kMaxQueueDelay = kDefaultProbeTimeout / kTimeoutPerDelay;
/// The mean run time on a saturated coordinator. It is well below the keepalive timeout.
constexpr SchedulerDuration kThroughputWindow = std::chrono::seconds(2);
/// Enough queries to keep a core busy while they wait for workers, and few enough that one step cannot overload it.
constexpr size_t kConcurrencyStepPerCore = 4;
/// A user gets a reserved slot only while this many are free for each query that the user runs.
constexpr size_t kFreeReservedSlotsPerQuery = 4;

}  // namespace

AdmissionController::AdmissionController(const AdmissionOptions& options)
    : options_(options), typical_run_time_(options.queue_timeout) {}

std::optional<AdmissionController::Ticket> AdmissionController::AddQuery(std::string user,
                                                                         std::function<void()> start_query,
                                                                         SchedulerTime now) {
    // A user can have at most as many entries as remain free, so each one leaves room for the next.
    const auto entry = users_.find(user);
    const size_t user_waiting_count = entry == users_.end() ? 0 : entry->second.waiting_tickets.size();
    if (waiting_queries_.size() + user_waiting_count >= 2 * size_t{options_.max_running_queries}) {
        return std::nullopt;
    }
    const auto ticket =
        waiting_queries_.emplace(waiting_queries_.end(), std::move(user), std::move(start_query), arrival_count_++);
    UpdateUser(ticket->user, [&](User& state) { state.waiting_tickets.emplace(ticket->arrival_index, ticket); });
    AdmitWaitingQueries(now);
    return ticket;
}

void AdmissionController::RemoveQuery(Ticket ticket, SchedulerTime now) {
    if (!ticket->admission_time) {
        UpdateUser(ticket->user, [&](User& user) { user.waiting_tickets.erase(ticket->arrival_index); });
        waiting_queries_.erase(ticket);
        return;
    }
    const SchedulerDuration run_time = now - *ticket->admission_time;
    typical_run_time_ = UpdateTypicalDuration(typical_run_time_, run_time);
    shortest_run_time_ = std::min(run_time, (shortest_run_time_ * 9 / 8) + std::chrono::milliseconds(1));
    end_times_.push_back(now);
    UpdateUser(ticket->user, [](User& user) { --user.running_count; });
    running_queries_.erase(ticket);
    AdmitWaitingQueries(now);
}

void AdmissionController::RecordQueueDelay(SchedulerDuration queue_delay, SchedulerTime now) {
    end_times_.erase(end_times_.begin(), std::ranges::lower_bound(end_times_, now - kThroughputWindow));
    sustained_concurrency_ = std::max(end_times_.size(), queue_delay < kMaxQueueDelay ? CountRecentQueries(now) : 0);
    AdmitWaitingQueries(now);
}

void AdmissionController::UpdateUser(const std::string& user_name, absl::FunctionRef<void(User& user)> update) {
    const auto entry = users_.try_emplace(user_name).first;
    User& user = entry->second;
    if (!user.waiting_tickets.empty()) {
        next_tickets_.erase({user.running_count, user.waiting_tickets.begin()->first});
    }
    update(user);
    if (!user.waiting_tickets.empty()) {
        const auto& [arrival_index, ticket] = *user.waiting_tickets.begin();
        next_tickets_.emplace(std::pair(user.running_count, arrival_index), ticket);
    } else if (user.running_count == 0) {
        users_.erase(entry);
    }
}

size_t AdmissionController::CountRecentQueries(SchedulerTime now) const {
    // If the coordinator itself is slow, so is the typical query, and queries do not accumulate. The upper bound lets
    // a query start before its timeout even if no running one ever ends.
    const SchedulerDuration max_age =
        std::min(kThroughputWindow + (kTimeoutPerDelay * typical_run_time_), options_.queue_timeout / 2);
    const auto is_recent = [&](const Query& query) { return now - *query.admission_time < max_age; };
    return std::ranges::distance(running_queries_ | std::views::reverse | std::views::take_while(is_recent));
}

bool AdmissionController::HasFreeSlot(size_t user_running_count) const {
    const size_t slot_count = options_.max_running_queries;
    const size_t reserved_count = slot_count / 4;
    return user_running_count < slot_count - reserved_count &&
           (running_queries_.size() < slot_count ||
            running_queries_.size() + (kFreeReservedSlotsPerQuery * user_running_count) < slot_count + reserved_count);
}

void AdmissionController::AdmitWaitingQueries(SchedulerTime now) {
    if (waiting_queries_.empty()) {
        return;
    }
    const size_t max_recent_count = sustained_concurrency_ + (kConcurrencyStepPerCore * options_.core_count);
    for (size_t recent_count = CountRecentQueries(now); recent_count < max_recent_count; ++recent_count) {
        if (next_tickets_.empty() || !HasFreeSlot(next_tickets_.begin()->first.first)) {
            return;
        }
        const auto query = next_tickets_.begin()->second;
        running_queries_.splice(running_queries_.end(), waiting_queries_, query);
        UpdateUser(query->user, [&](User& user) {
            user.waiting_tickets.erase(query->arrival_index);
            ++user.running_count;
        });
        query->admission_time = now;
        query->start_query();
    }
}

}  // namespace splitplan
