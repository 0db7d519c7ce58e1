// A coordinator's clients for the registered workers.
#pragma once

#include "coordinator/scheduler/worker_grid.hpp"

namespace splitplan {

uint32_t CountThreads(const WorkerList& workers);
std::vector<uint64_t> ListNameHashes(const WorkerList& workers);
/// Returns the responsive workers, or all of them if none is responsive. Probes those that failed or are overdue.
WorkerList SelectUsableWorkers(const WorkerList& workers);

/// Maintains one WorkerClient per registered worker. Thread-safe.
class WorkerPool {
public:
    using Membership = std::shared_ptr<const std::vector<NodeDescription>>;

    /// With more than `max_fan_out` workers, the probe timeout is at least kLargeClusterProbeTimeout.
    WorkerPool(std::function<Membership()> get_membership, ChannelPool& channels,
               std::chrono::milliseconds probe_timeout = kDefaultProbeTimeout, size_t max_fan_out = SIZE_MAX);

    std::shared_ptr<const WorkerList> ListRegisteredWorkers();
    /// Like ListRegisteredWorkers, but throws VERSION_MISMATCH if a worker has another exchange version.
    std::shared_ptr<const WorkerList> ListCompatibleWorkers();
    /// Returns the grid of `workers`, a non-empty result of ListRegisteredWorkers.
    std::shared_ptr<const WorkerGrid> GetGrid(const std::shared_ptr<const WorkerList>& workers);
    /// Extends every probe timeout for a while if a cluster with relays has many overdue probes. The delay is then the
    /// coordinator's or the whole cluster's, and hedges would increase it. See journal/overload.md.
    void ExtendProbeTimeoutsIfOverloaded(SchedulerClock::time_point now);
    /// Limits the rate at which all queries together hedge tasks of responsive workers.
    bool TryReserveHedge(SchedulerClock::time_point now);
    [[nodiscard]] ChannelPool& GetChannels() const { return channels_; }

private:
    std::function<Membership()> get_membership_;
    ChannelPool& channels_;
    std::chrono::milliseconds probe_timeout_;
    size_t max_fan_out_;
    std::mutex mutex_;
    Membership membership_;
    std::shared_ptr<const WorkerList> workers_ = std::make_shared<WorkerList>();
    std::shared_ptr<const WorkerList> compatible_workers_;  ///< The last list that passed the version check.
    std::shared_ptr<const WorkerList> grid_workers_;
    std::shared_ptr<const WorkerGrid> grid_;
    SchedulerClock::time_point hedge_refill_time_;  ///< When the budget of hedges is full again.
};

}  // namespace splitplan
