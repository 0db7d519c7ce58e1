#include "coordinator/query_registry.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxQueryIdLength = 64;
/// For each user, so that nobody can evict the cancellations of another.
constexpr size_t kMaxCancellationCount = 1024;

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
    if (entry_->ticket) {
        registry_.admission_.RemoveQuery(*entry_->ticket, SchedulerClock::now());
    }
    registry_.entries_.erase(entry_);
}

void QueryRegistry::Registration::WaitForAdmission() {
    const AdmissionOptions& options = registry_.options_;
    AdmissionController& admission = registry_.admission_;
    std::unique_lock lock(registry_.mutex_);
    const auto start_query = [this] {
        entry_->is_admitted = true;
        entry_->state_changed.notify_one();
    };
    entry_->ticket = admission.AddQuery(entry_->description.user(), start_query, SchedulerClock::now());
    if (entry_->ticket) {
        entry_->description.set_state("queued");
        entry_->state_changed.wait_for(lock, options.queue_timeout,
                                       [&] { return entry_->is_admitted || entry_->is_cancelled; });
    }
    ThrowIfCancelled();
    if (!entry_->is_admitted) {
        throw Error(ErrorCode::kOverloaded,
                    "{} queries are running and {} are waiting on a coordinator with max_running_queries={} and "
                    "core_count={}; run the query again later",
                    admission.CountRunningQueries(), admission.CountWaitingQueries(), options.max_running_queries,
                    options.core_count);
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
    size_t own_count = 0;
    const auto is_excess = [&](const auto& other) {
        return other.user() == request.user() && ++own_count > kMaxCancellationCount;
    };
    if (const auto oldest = std::ranges::find_if(cancellations_, is_excess); oldest != cancellations_.end()) {
        cancellations_.erase(oldest);
    }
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
    return admission_.GetShortestRunTime();
}

void QueryRegistry::RecordQueueDelay(SchedulerDuration queue_delay) {
    const std::scoped_lock lock(mutex_);
    admission_.RecordQueueDelay(queue_delay, SchedulerClock::now());
}

}  // namespace splitplan
