#include "coordinator/query/query_registry.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxCancelledQueryCount = 64;

bool CanAccessQuery(const Principal& principal, const proto::QueryDescription& query) {
    return principal.role == Role::kAdmin || principal.user == query.user();
}

}  // namespace

QueryRegistry::Registration::Registration(QueryRegistry& registry, proto::QueryDescription description,
                                          std::function<void()> interrupt_query)
    : registry_(registry) {
    const std::scoped_lock lock(registry_.mutex_);
    entry_ = registry_.entries_.emplace(registry_.entries_.end());
    entry_->is_cancelled = std::ranges::any_of(registry_.cancelled_queries_, [&](const auto& query) {
        return query.second == description.query_id() && query.first == description.user();
    });
    entry_->description = std::move(description);
    entry_->interrupt_query = std::move(interrupt_query);
}

QueryRegistry::Registration::~Registration() {
    const std::scoped_lock lock(registry_.mutex_);
    if (entry_->is_admitted) {
        --registry_.running_count_;
        --registry_.running_counts_by_user_[entry_->description.user()];
    } else {
        registry_.waiting_entries_.remove(&*entry_);
    }
    registry_.entries_.erase(entry_);
    registry_.AdmitWaitingQueries();
}

void QueryRegistry::Registration::WaitForAdmission() {
    const QueryLimits& limits = registry_.limits_;
    std::unique_lock lock(registry_.mutex_);
    if (registry_.waiting_entries_.size() < limits.max_running_queries) {
        entry_->description.set_state("queued");
        registry_.waiting_entries_.push_back(&*entry_);
        registry_.AdmitWaitingQueries();
        entry_->state_changed.wait_for(lock, limits.queue_timeout,
                                       [&] { return entry_->is_admitted || entry_->is_cancelled; });
    }
    ThrowIfCancelled();
    if (!entry_->is_admitted) {
        throw Error(ErrorCode::kOverloaded,
                    "max_running_queries={} are running and {} are waiting; run the query again later",
                    limits.max_running_queries, registry_.waiting_entries_.size());
    }
}

void QueryRegistry::Registration::UpdateDescription(const std::function<void(proto::QueryDescription&)>& update) {
    const std::scoped_lock lock(registry_.mutex_);
    ThrowIfCancelled();
    update(entry_->description);
}

void QueryRegistry::Registration::ThrowIfCancelled() const {
    if (entry_->is_cancelled) {
        throw Error(ErrorCode::kCancelled, "query_id={} was cancelled by request", entry_->description.query_id());
    }
}

std::vector<proto::QueryDescription> QueryRegistry::ListQueries(const Principal& principal) {
    const std::scoped_lock lock(mutex_);
    std::vector<proto::QueryDescription> queries;
    for (const Entry& entry : entries_) {
        if (CanAccessQuery(principal, entry.description)) {
            queries.push_back(entry.description);
        }
    }
    return queries;
}

bool QueryRegistry::CancelQuery(const Principal& principal, const std::string& query_id) {
    const std::scoped_lock lock(mutex_);
    bool is_found = false;
    for (Entry& entry : entries_) {
        if (entry.description.query_id() == query_id && CanAccessQuery(principal, entry.description)) {
            is_found = true;
            entry.is_cancelled = true;
            entry.state_changed.notify_one();
            entry.interrupt_query();
            cancelled_queries_.emplace_front(entry.description.user(), query_id);
            cancelled_queries_.resize(std::min(cancelled_queries_.size(), kMaxCancelledQueryCount));
        }
    }
    return is_found;
}

void QueryRegistry::AdmitWaitingQueries() {
    while (!waiting_entries_.empty() && running_count_ < limits_.max_running_queries) {
        const auto next = std::ranges::min_element(waiting_entries_, {}, [&](const Entry* entry) {
            return running_counts_by_user_[entry->description.user()];
        });
        Entry& entry = **next;
        waiting_entries_.erase(next);
        ++running_count_;
        ++running_counts_by_user_[entry.description.user()];
        entry.is_admitted = true;
        entry.state_changed.notify_one();
    }
}

}  // namespace splitplan
