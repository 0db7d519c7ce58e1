// Decides when a coordinator starts a waiting query. See journal/overload.md and journal/scheduler-core.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "transport/worker_status.hpp"

namespace splitplan {

struct AdmissionOptions {
    /// One user runs at most three quarters of them, and can have as many waiting as the whole limit. A quarter as many
    /// further slots are reserved for users who run few queries.
    uint32_t max_running_queries = 512;
    SchedulerDuration queue_timeout = std::chrono::seconds(30);
    uint32_t core_count = 1;
};

/// While the queue delay is short, the limit on queries grows with each measurement. Otherwise it is the number that
/// ended recently, which by Little's law bounds their mean run time whatever the bottleneck. A query that has run far
/// longer than a typical one stops counting, so that short queries do not wait for long ones to end. A free slot goes
/// to the oldest query of the user who runs the fewest. Performs no I/O and reads no clock. Not thread-safe.
class AdmissionController {
    struct Query {
        std::string user;
        std::function<void()> start_query;
        uint64_t arrival_index = 0;
        std::optional<SchedulerTime> admission_time;
    };

public:
    using Ticket = std::list<Query>::iterator;

    explicit AdmissionController(const AdmissionOptions& options);

    /// Queues a query, or returns nothing if the user's part of the queue is full. This or a later call runs
    /// `start_query`, which must not call the controller. The caller enforces `queue_timeout`.
    std::optional<Ticket> AddQuery(std::string user, std::function<void()> start_query, SchedulerTime now);
    /// Removes a waiting or running query.
    void RemoveQuery(Ticket ticket, SchedulerTime now);
    /// Takes a periodic result of WorkerPool::UpdateQueueDelay.
    void RecordQueueDelay(SchedulerDuration queue_delay, SchedulerTime now);

    [[nodiscard]] size_t CountRunningQueries() const { return running_queries_.size(); }
    [[nodiscard]] size_t CountWaitingQueries() const { return waiting_queries_.size(); }
    /// Returns the least time from admission to completion among recent queries.
    [[nodiscard]] SchedulerDuration GetShortestRunTime() const { return shortest_run_time_; }

private:
    struct User {
        uint32_t running_count = 0;
        std::map<uint64_t, Ticket> waiting_tickets;  ///< By arrival_index.
    };

    /// Applies `update` to the state of `user_name`, and keeps `next_tickets_` consistent with it.
    void UpdateUser(const std::string& user_name, absl::FunctionRef<void(User& user)> update);
    [[nodiscard]] size_t CountRecentQueries(SchedulerTime now) const;
    [[nodiscard]] bool HasFreeSlot(size_t user_running_count) const;
    void AdmitWaitingQueries(SchedulerTime now);

    AdmissionOptions options_;
    std::list<Query> waiting_queries_;   ///< Oldest first.
    std::list<Query> running_queries_;   ///< Oldest first.
    std::map<std::string, User> users_;  ///< Those with a waiting or running query.
    /// The oldest waiting query of each user, by the user's running_count and its arrival_index.
    std::map<std::pair<uint32_t, uint64_t>, Ticket> next_tickets_;
    uint64_t arrival_count_ = 0;
    std::deque<SchedulerTime> end_times_;  ///< Of recent queries, oldest first.
    size_t sustained_concurrency_ = 0;     ///< How many recent queries the last measurement showed to be safe.
    SchedulerDuration typical_run_time_;
    SchedulerDuration shortest_run_time_{};  ///< Grows by a bounded step with each slower query.
};

}  // namespace splitplan
