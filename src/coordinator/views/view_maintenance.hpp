// Keeps the materialized views complete and merged in the background.
#pragma once

#include <map>

#include "base/periodic_task.hpp"
#include "catalog/leader_election.hpp"
#include "coordinator/write/rewrite_client.hpp"
#include "storage/committer.hpp"

namespace splitplan {

/// Runs on the one coordinator that wins an election, which only avoids duplicate work.
class ViewMaintenance {
public:
    ViewMaintenance(std::chrono::seconds interval, Committer& committer, const WorkerAccess& workers);
    ~ViewMaintenance() { stop_source_.request_stop(); }

private:
    using Clock = std::chrono::steady_clock;

    /// Gives the views of each table one update, if the head has changed or the last pass left work.
    void RunPass();
    /// Returns true if the views need no further update.
    bool UpdateViews(const std::vector<std::string>& names);

    std::chrono::seconds interval_;
    Committer& committer_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    LeaderElection election_;
    std::map<std::string, Clock::time_point> retry_times_;  ///< By the name of a view whose update has failed.
    Clock::time_point next_pass_time_;
    uint64_t complete_snapshot_id_ = 0;
    PeriodicTask task_;
};

}  // namespace splitplan
