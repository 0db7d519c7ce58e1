#include "coordinator/query/query_registry.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxQueryIdLength = 64;
constexpr size_t kMaxCancellationCount = 64;
/// No event signals that a running query has reached `max_recent_query_age`.
constexpr std::chrono::seconds kAdmissionPollInterval{1};
constexpr std::chrono::milliseconds kSaturatedEventDelay{50};
constexpr size_t kConcurrencyStepPerCore = 4;

bool CanAccessQuery(const proto::QueryRegistryRequest& request, const proto::QueryDescription& query) {
    return request.is_admin() || request.user() == query.user();
}

bool IsCancelledBy(const proto::QueryRegistryRequest& request, const proto::QueryDescription& query) {
    return request.query_id() == query.query_id() && CanAccessQuery(request, query);
}

}  // namespace

void CheckQueryId(const std::string& query_id) {
    const auto is_allowed = [](char character) { return absl::ascii_isalnum(character) || character == '-'; };
    if (query_id.empty() || query_id.size() > kMaxQueryIdLength || !std::ranges::all_of(query_id, is_allowed)) {
        throw Error(ErrorCode::kInvalidArgument, "query_id must be 1 to {} letters, digits or hyphens",
                    kMaxQueryIdLength);
    }
}

QueryRegistry::Registration::Registration(QueryRegistry& registry, proto::QueryDescription description,
                                          std::function<void()> interrupt_query, StatementTimeout timeout)
    : registry_(registry) {
    const std::scoped_lock lock(registry_.mutex_);
    entry_ = registry_.entries_.emplace(registry_.entries_.end());
    entry_->timeout = timeout;
    entry_->is_cancelled = timeout.HasExpired(timeout.start_time) ||
                           std::ranges::any_of(registry_.cancellations_, [&](const auto& request) {
                               return IsCancelledBy(request, description);
                           });
    entry_->description = std::move(description);
    entry_->interrupt_query = std::move(interrupt_query);
}

QueryRegistry::Registration::~Registration() {
    const std::scoped_lock lock(registry_.mutex_);
    if (entry_->is_admitted) {
        --registry_.running_count_;
        registry_.end_times_.push_back(std::chrono::steady_clock::now());
        registry_.recent_entries_.remove(&*entry_);
        registry_.shortest_run_time_ = std::min(std::chrono::steady_clock::now() - entry_->admission_time,
                                                (registry_.shortest_run_time_ * 9 / 8) + std::chrono::milliseconds(1));
        --registry_.running_counts_by_user_[entry_->description.user()];
    } else {
        registry_.waiting_entries_.remove(&*entry_);
    }
    registry_.entries_.erase(entry_);
    registry_.AdmitWaitingQueries();
}

void QueryRegistry::Registration::WaitForAdmission(size_t worker_count) {
    const QueryLimits& limits = registry_.limits_;
    std::unique_lock lock(registry_.mutex_);
    if (registry_.waiting_entries_.size() < limits.max_running_queries) {
        entry_->description.set_state("queued");
        registry_.waiting_entries_.push_back(&*entry_);
        registry_.max_recent_count_ = limits.GetMaxRecentQueryCount(worker_count);
        const auto is_wait_over = [&] { return entry_->is_admitted || entry_->is_cancelled; };
        auto now = std::chrono::steady_clock::now();
        const auto deadline = now + limits.queue_timeout;
        while (!is_wait_over() && now < deadline) {
            registry_.AdmitWaitingQueries();
            entry_->state_changed.wait_until(lock, std::min(deadline, now + kAdmissionPollInterval), is_wait_over);
            now = std::chrono::steady_clock::now();
        }
    }
    ThrowIfCancelled();
    if (!entry_->is_admitted) {
        throw Error(ErrorCode::kOverloaded,
                    "{} queries are running and {} are waiting on a coordinator with max_running_queries={} and "
                    "core_count={}; run the query again later",
                    registry_.running_count_, registry_.waiting_entries_.size(), limits.max_running_queries,
                    limits.core_count);
    }
}

void QueryRegistry::Registration::UpdateDescription(const std::function<void(proto::QueryDescription&)>& update) {
    const std::scoped_lock lock(registry_.mutex_);
    ThrowIfCancelled();
    update(entry_->description);
}

bool QueryRegistry::Registration::IsCancelled() const {
    const std::scoped_lock lock(registry_.mutex_);
    return entry_->is_cancelled;
}

proto::QueryDescription QueryRegistry::Registration::GetDescription() const {
    const std::scoped_lock lock(registry_.mutex_);
    return entry_->description;
}

void QueryRegistry::Registration::ThrowIfCancelled() const {
    if (entry_->is_cancelled && entry_->timeout.HasExpired(std::chrono::steady_clock::now())) {
        throw Error(ErrorCode::kLimitExceeded,
                    "query_id={} reached its statement timeout, splitplan_statement_timeout_seconds={}; simplify the "
                    "query or SET a higher value",
                    entry_->description.query_id(), entry_->timeout.seconds);
    }
    if (entry_->is_cancelled) {
        throw Error(ErrorCode::kCancelled, "query_id={} was cancelled by request", entry_->description.query_id());
    }
}

std::vector<proto::QueryDescription> QueryRegistry::ListQueries(const proto::QueryRegistryRequest& request) {
    const std::scoped_lock lock(mutex_);
    std::vector<proto::QueryDescription> queries;
    for (const Entry& entry : entries_) {
        if (CanAccessQuery(request, entry.description)) {
            queries.push_back(entry.description);
        }
    }
    return queries;
}

bool QueryRegistry::CancelQuery(const proto::QueryRegistryRequest& request) {
    const std::scoped_lock lock(mutex_);
    cancellations_.push_front(request);
    cancellations_.resize(std::min(cancellations_.size(), kMaxCancellationCount));
    bool is_found = false;
    for (Entry& entry : entries_) {
        if (IsCancelledBy(request, entry.description)) {
            is_found = true;
            entry.CancelQuery();
        }
    }
    return is_found;
}

void QueryRegistry::CancelExpiredQueries() {
    const std::scoped_lock lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    for (Entry& entry : entries_) {
        if (!entry.is_cancelled && entry.timeout.HasExpired(now)) {
            entry.CancelQuery();
        }
    }
}

void QueryRegistry::Entry::CancelQuery() {
    is_cancelled = true;
    state_changed.notify_one();
    interrupt_query();
}

std::chrono::nanoseconds QueryRegistry::GetShortestRunTime() {
    const std::scoped_lock lock(mutex_);
    return shortest_run_time_;
}

void QueryRegistry::RecordEventDelay(std::chrono::nanoseconds delay) {
    const std::scoped_lock lock(mutex_);
    max_event_delay_ = std::max(delay, max_event_delay_ * 7 / 8);
    end_times_.erase(end_times_.begin(), std::ranges::lower_bound(
                                             end_times_, std::chrono::steady_clock::now() - limits_.throughput_window));
    sustained_concurrency_ =
        std::max<size_t>(end_times_.size(), max_event_delay_ < kSaturatedEventDelay ? running_count_ : 0);
    AdmitWaitingQueries();
}

void QueryRegistry::AdmitWaitingQueries() {
    const uint32_t max_user_count = limits_.max_running_queries - (limits_.max_running_queries / 4);
    const auto now = std::chrono::steady_clock::now();
    while (!recent_entries_.empty() && now - recent_entries_.front()->admission_time >= limits_.max_recent_query_age) {
        recent_entries_.pop_front();
    }
    const size_t concurrency_limit = sustained_concurrency_ + (kConcurrencyStepPerCore * limits_.core_count);
    // One recent query is always allowed, so that long queries and idle readers cannot stop all others.
    while (!waiting_entries_.empty() && running_count_ < limits_.max_running_queries &&
           recent_entries_.size() < (running_count_ < concurrency_limit ? max_recent_count_ : 1)) {
        const auto next = std::ranges::min_element(waiting_entries_, {}, [&](const Entry* entry) {
            return running_counts_by_user_[entry->description.user()];
        });
        Entry& entry = **next;
        if (running_counts_by_user_[entry.description.user()] >= max_user_count) {
            return;
        }
        waiting_entries_.erase(next);
        ++running_count_;
        ++running_counts_by_user_[entry.description.user()];
        entry.is_admitted = true;
        entry.admission_time = now;
        recent_entries_.push_back(&entry);
        entry.state_changed.notify_one();
    }
}

}  // namespace splitplan
