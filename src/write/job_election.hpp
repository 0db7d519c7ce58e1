// Elects a coordinator for background jobs, among those that can run them.
#pragma once

#include <atomic>
#include <memory>

#include "base/periodic_task.hpp"
#include "catalog/leader_election.hpp"
#include "catalog/membership.hpp"
#include "storage/database.hpp"

namespace splitplan {

/// A coordinator resigns, and is no candidate, while it cannot verify the head in the object store, or no registered
/// worker answers it. Thread-safe.
class JobElection {
public:
    JobElection(Database& database, const NodeDirectory& workers, ChannelPool& channels, std::string job_name);

    /// Returns true if this process is, or has just become, the leader. One that lacks only the workers runs the jobs
    /// while there is no leader, because all coordinators can lack them, and a collection needs none.
    bool TryAcquireLeadership();

private:
    using Clock = std::chrono::steady_clock;

    void ProbeWorker();
    [[nodiscard]] bool HasRecentProbe() const;
    [[nodiscard]] bool HasRecentWorkerProbe() const;
    [[nodiscard]] std::shared_ptr<LeaderElection> CreateElection() const;

    Database& database_;
    const NodeDirectory& workers_;
    ChannelPool& channels_;
    std::string job_name_;
    size_t worker_index_ = 0;  ///< Advances after each probe interval without a response.
    Clock::time_point worker_request_time_;
    /// Shared with the pending calls, which can outlive this object.
    std::shared_ptr<std::atomic<Clock::time_point>> worker_response_time_ =
        std::make_shared<std::atomic<Clock::time_point>>(Clock::now());
    std::atomic<Clock::time_point> last_probe_time_ = Clock::now();
    std::atomic<std::shared_ptr<LeaderElection>> election_;
    PeriodicTask probe_task_;
    PeriodicTask resignation_task_;  ///< Separate, because a probe can block for as long as the jobs do.
};

}  // namespace splitplan
