// Keeps the materialized views complete and merged in the background.
#pragma once

#include <deque>
#include <map>

#include "base/periodic_task.hpp"
#include "catalog/leader_election.hpp"
#include "coordinator/write/rewrite_client.hpp"
#include "storage/committer.hpp"

namespace splitplan {

/// Runs on the one coordinator that wins an election, which only avoids duplicate work.
class ViewMaintenance {
public:
    ViewMaintenance(std::chrono::seconds interval, Committer& committer, const NodeDirectory& workers,
                    ChannelPool& channels);
    ~ViewMaintenance() { stop_source_.request_stop(); }

private:
    using Clock = std::chrono::steady_clock;

    struct ViewProgress {
        /// The table's last_segment_id at earlier times. The segments up to the first are due for parts.
        std::deque<std::pair<Clock::time_point, uint64_t>> last_segment_ids;
        Clock::time_point retry_time;
    };

    /// Gives each view one update. Returns true if one of them committed.
    bool RunPass();
    bool TryUpdateView(const proto::TableState& table, const proto::ViewState& view, ViewProgress& progress);

    std::chrono::seconds interval_;
    Committer& committer_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    LeaderElection election_;
    std::map<uint64_t, ViewProgress> progress_by_view_id_;
    PeriodicTask task_;
};

}  // namespace splitplan
