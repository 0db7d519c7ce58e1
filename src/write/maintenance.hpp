// Background compaction, garbage collection and scrubbing.
#pragma once

#include <chrono>
#include <stop_token>

#include "base/periodic_task.hpp"
#include "storage/committer.hpp"
#include "storage/garbage_collector.hpp"
#include "write/background_scrub.hpp"
#include "write/job_election.hpp"
#include "write/table_compaction.hpp"

namespace splitplan {

/// Returns the options that `config` selects.
CollectionOptions GetCollectionOptions(const proto::MaintenanceConfig& config);

std::chrono::seconds GetCompactionInterval(const proto::MaintenanceConfig& config);

/// Runs on the one coordinator that wins an election. The election only avoids duplicate work: the jobs are safe
/// when they run on several coordinators at once.
class Maintenance {
public:
    Maintenance(const proto::MaintenanceConfig& config, Committer& committer, TableCompactor& compactor,
                const WorkerAccess& workers);
    /// For shutdown: also stops the database from retrying catalog calls.
    ~Maintenance();

private:
    using Clock = std::chrono::steady_clock;

    void RunCompaction(MergeClass merge_class);
    void RunCollection();
    void RunScrubStep();

    Committer& committer_;
    TableCompactor& compactor_;
    CollectionOptions collection_options_;
    int collection_idle_factor_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    JobElection election_;
    Clock::time_point next_collection_time_;
    BackgroundScrub scrub_;
    PeriodicTask small_merge_task_;
    PeriodicTask large_merge_task_;
    PeriodicTask collection_task_;
    PeriodicTask scrub_task_;
};

}  // namespace splitplan
