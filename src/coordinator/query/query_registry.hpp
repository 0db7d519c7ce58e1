// Admission, listing and cancellation of the queries on one coordinator.
#pragma once

#include <cmath>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "coordinator/query/query_limits.hpp"
#include "proto/query.pb.h"

namespace splitplan {

/// Throws INVALID_ARGUMENT unless `query_id` is short and safe to write to logs and listings.
void CheckQueryId(const std::string& query_id);

/// Ends a query once `seconds` have passed since its statement began.
struct StatementTimeout {
    double seconds = INFINITY;
    double initial_age_seconds = 0;
    std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();

    [[nodiscard]] bool HasExpired(std::chrono::steady_clock::time_point now) const {
        return initial_age_seconds + std::chrono::duration<double>(now - start_time).count() >= seconds;
    }
};

/// At most `max_running_queries` run and as many wait. A free slot goes to the oldest waiting query of the user with
/// the fewest running queries, and one user holds at most three quarters of the slots. Queries also wait while
/// QueryLimits::GetMaxRecentQueryCount recent ones run, and at the limit that RecordEventDelay sets. Thread-safe.
class QueryRegistry {
    struct Entry {
        proto::QueryDescription description;
        std::function<void()> interrupt_query;
        std::condition_variable state_changed;
        std::chrono::steady_clock::time_point admission_time;
        StatementTimeout timeout;
        bool is_admitted = false;
        bool is_cancelled = false;

        void CancelQuery();
    };

public:
    /// Keeps a query listed, and its slot occupied, for this object's lifetime.
    class Registration {
    public:
        /// CancelQuery calls `interrupt_query` from another thread; it must not block.
        Registration(QueryRegistry& registry, proto::QueryDescription description,
                     std::function<void()> interrupt_query, StatementTimeout timeout = {});
        Registration(const Registration&) = delete;
        Registration& operator=(const Registration&) = delete;
        ~Registration();

        /// Throws OVERLOADED or CANCELLED.
        void WaitForAdmission(size_t worker_count);
        /// Throws CANCELLED once the query has been cancelled, or LIMIT_EXCEEDED if its timeout has expired.
        void UpdateDescription(const std::function<void(proto::QueryDescription&)>& update);
        [[nodiscard]] bool IsCancelled() const;
        [[nodiscard]] proto::QueryDescription GetDescription() const;

    private:
        void ThrowIfCancelled() const;

        QueryRegistry& registry_;
        std::list<Entry>::iterator entry_;
    };

    explicit QueryRegistry(const QueryLimits& limits) : limits_(limits) {}

    /// Both apply to the queries of `request.user`, or to all if it is an admin.
    std::vector<proto::QueryDescription> ListQueries(const proto::QueryRegistryRequest& request);
    /// Returns false if there is no such query.
    bool CancelQuery(const proto::QueryRegistryRequest& request);
    /// Cancels the queries whose timeout has expired.
    void CancelExpiredQueries();
    /// Returns the least time from admission to completion among recent queries.
    std::chrono::nanoseconds GetShortestRunTime();
    /// Takes a measurement of EventDelayMonitor. Until the next one, a few more queries can run than ended within
    /// `throughput_window` or, if recent delays are short, than run now. See journal/overload.md.
    void RecordEventDelay(std::chrono::nanoseconds delay);

private:
    void AdmitWaitingQueries();

    QueryLimits limits_;
    std::mutex mutex_;
    std::list<Entry> entries_;
    std::list<Entry*> waiting_entries_;  ///< Oldest first.
    std::list<Entry*> recent_entries_;   ///< Running for less than `max_recent_query_age`, oldest first.
    size_t max_recent_count_ = 0;
    std::chrono::nanoseconds max_event_delay_{0};                  ///< Decays with each shorter delay.
    std::deque<std::chrono::steady_clock::time_point> end_times_;  ///< Of recent queries, oldest first.
    size_t sustained_concurrency_ = 0;  ///< How many running queries the last measurement showed to be safe.
    std::map<std::string, uint32_t> running_counts_by_user_;
    uint32_t running_count_ = 0;
    std::chrono::nanoseconds shortest_run_time_{0};  ///< Grows by a bounded step with each slower query.
    /// The most recent ones. A client repeats a call whose stream was reset, and the repeat must fail too.
    std::deque<proto::QueryRegistryRequest> cancellations_;
};

}  // namespace splitplan
