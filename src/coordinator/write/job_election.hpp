// Elects a coordinator for background jobs, among those that can run them.
#pragma once

#include <atomic>
#include <memory>

#include "base/periodic_task.hpp"
#include "catalog/leader_election.hpp"
#include "storage/database.hpp"

namespace splitplan {

/// A coordinator resigns, and is no candidate, while it cannot verify the head in the object store. Thread-safe.
class JobElection {
public:
    JobElection(Database& database, std::string job_name);

    /// Returns true if this process is, or has just become, the leader.
    bool TryAcquireLeadership();

private:
    using Clock = std::chrono::steady_clock;

    [[nodiscard]] bool HasRecentProbe() const;
    [[nodiscard]] std::shared_ptr<LeaderElection> CreateElection() const;

    Database& database_;
    std::string job_name_;
    std::atomic<Clock::time_point> last_probe_time_ = Clock::now();
    std::atomic<std::shared_ptr<LeaderElection>> election_;
    PeriodicTask probe_task_;
    PeriodicTask resignation_task_;  ///< Separate, because a probe can block for as long as the jobs do.
};

}  // namespace splitplan
