// Background compaction, garbage collection and scrubbing.
#pragma once

#include <chrono>
#include <map>
#include <stop_token>

#include "base/periodic_task.hpp"
#include "catalog/leader_election.hpp"
#include "coordinator/write/background_scrub.hpp"
#include "coordinator/write/rewrite_client.hpp"
#include "storage/committer.hpp"
#include "storage/garbage_collector.hpp"

namespace splitplan {

/// Returns the options that `config` selects.
CollectionOptions GetCollectionOptions(const proto::MaintenanceConfig& config);

std::chrono::seconds GetCompactionInterval(const proto::MaintenanceConfig& config);

/// Runs on the one coordinator that wins an election. The election only avoids duplicate work: the jobs are safe
/// when they run on several coordinators at once.
class Maintenance {
public:
    Maintenance(const proto::MaintenanceConfig& config, Committer& committer, const NodeDirectory& workers,
                ChannelPool& channels);
    /// For shutdown: also stops the database from retrying catalog calls.
    ~Maintenance();

private:
    using Clock = std::chrono::steady_clock;

    struct TableProgress {
        std::string compacted_root_digest;  ///< The root that was last compacted successfully.
        Clock::time_point retry_time;
    };

    void RunCompaction();
    void CompactChangedTable(const proto::TableState& table, TableProgress& progress);
    void RunCollection();
    void RunScrubStep();

    Committer& committer_;
    CollectionOptions collection_options_;
    int collection_idle_factor_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    LeaderElection election_;
    std::map<uint64_t, TableProgress> progress_by_table_id_;
    Clock::time_point next_collection_time_;
    BackgroundScrub scrub_;
    PeriodicTask compaction_task_;
    PeriodicTask collection_task_;
    PeriodicTask scrub_task_;
};

}  // namespace splitplan
