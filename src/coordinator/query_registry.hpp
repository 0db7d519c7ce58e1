// Admission, listing and cancellation of the queries on one coordinator.
#pragma once

#include <cmath>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>

#include "proto/query.pb.h"
#include "scheduler/admission_controller.hpp"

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

/// Blocks each query until the AdmissionController starts it. Thread-safe.
class QueryRegistry {
    struct Entry {
        proto::QueryDescription description;
        std::function<void()> interrupt_query;
        std::condition_variable state_changed;
        std::optional<AdmissionController::Ticket> ticket;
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
        void WaitForAdmission();
        /// Throws CANCELLED once the query has been cancelled, or LIMIT_EXCEEDED if its timeout has expired.
        void UpdateDescription(const std::function<void(proto::QueryDescription&)>& update);
        [[nodiscard]] bool IsCancelled() const;
        [[nodiscard]] proto::QueryDescription GetDescription() const;

    private:
        void ThrowIfCancelled() const;

        QueryRegistry& registry_;
        std::list<Entry>::iterator entry_;
    };

    explicit QueryRegistry(const AdmissionOptions& options) : options_(options), admission_(options) {}

    /// Both apply to the queries of `request.user`, or to all if it is an admin.
    std::vector<proto::QueryDescription> ListQueries(const proto::QueryRegistryRequest& request);
    /// Returns false if there is no such query.
    bool CancelQuery(const proto::QueryRegistryRequest& request);
    /// Cancels the queries whose timeout has expired.
    void CancelExpiredQueries();
    /// Returns the least time from admission to completion among recent queries.
    std::chrono::nanoseconds GetShortestRunTime();
    void RecordQueueDelay(SchedulerDuration queue_delay);

private:
    AdmissionOptions options_;
    std::mutex mutex_;
    std::list<Entry> entries_;
    AdmissionController admission_;
    /// The most recent ones. A client repeats a call whose stream was reset, and the repeat must fail too.
    std::deque<proto::QueryRegistryRequest> cancellations_;
};

}  // namespace splitplan
