// The scheduler state that all queries of a coordinator share: the registered workers, and the cluster's queue delay.
#pragma once

#include "scheduler/replica_groups.hpp"
#include "scheduler/worker_grid.hpp"

namespace splitplan {

uint32_t CountThreads(const WorkerList& workers);
std::vector<uint64_t> ListNameHashes(const WorkerList& workers);
/// Returns the usable workers, or all of them if none is usable. Probes those that failed or are overdue.
WorkerList SelectUsableWorkers(const WorkerList& workers, const ProbeFunction& probe_worker, SchedulerTime now);

struct TaskLatency {
    std::shared_ptr<WorkerStatus> worker;
    SchedulerDuration latency;
};

/// Compares each task of one scan with the others, which have similar sizes and the same priority.
void RecordScanLatencies(const std::vector<TaskLatency>& tasks);

/// Maintains one WorkerStatus per registered worker. Performs no I/O and reads no clock. Thread-safe.
class WorkerPool {
public:
    using Membership = std::shared_ptr<const std::vector<NodeDescription>>;

    struct Options {
        /// Must not block.
        std::function<Membership()> get_membership;
        std::function<std::shared_ptr<WorkerClient>(const std::string& address)> create_client = [](const auto&) {
            return nullptr;
        };
        std::chrono::milliseconds probe_timeout = kDefaultProbeTimeout;
        /// With more workers, the probe timeout is at least kLargeClusterProbeTimeout.
        size_t max_fan_out = SIZE_MAX;
    };

    WorkerPool(Options options, SchedulerTime now);

    std::shared_ptr<const WorkerList> ListRegisteredWorkers();
    /// Like ListRegisteredWorkers, but throws VERSION_MISMATCH if a worker has another exchange version.
    std::shared_ptr<const WorkerList> ListCompatibleWorkers();
    /// Returns the grid of `workers`, a non-empty result of ListRegisteredWorkers.
    std::shared_ptr<const WorkerGrid> GetGrid(const std::shared_ptr<const WorkerList>& workers);
    [[nodiscard]] const ProbeTimeouts& GetProbeTimeouts() const { return *timeouts_; }
    [[nodiscard]] ReplicaGroups& GetReplicaGroups() { return replica_groups_; }

    /// Takes a periodic measurement of how late the coordinator handles its events. Returns the queue delay: the recent
    /// peak of that measurement, and of the delay that the probes of many workers share. No single worker causes that
    /// delay and hedges would increase it, so it lengthens every probe timeout. See journal/overload.md.
    SchedulerDuration UpdateQueueDelay(SchedulerDuration event_delay, SchedulerTime now);
    /// Limits the rate at which all queries together hedge tasks of responsive workers.
    bool TryReserveHedge(SchedulerTime now);
    /// Ejects `worker` for a few seconds. If that would leave too few workers, it can only replace an ejected one, and
    /// only if a far larger share of its tasks is late than an ejection needs.
    void EjectWorker(WorkerStatus& worker, SchedulerTime now);

private:
    const Options options_;
    const std::shared_ptr<ProbeTimeouts> timeouts_;
    ReplicaGroups replica_groups_;
    Mutex mutex_;
    Membership membership_ ABSL_GUARDED_BY(mutex_);
    std::shared_ptr<const WorkerList> workers_ ABSL_GUARDED_BY(mutex_) = std::make_shared<WorkerList>();
    /// The last list that passed the version check.
    std::shared_ptr<const WorkerList> compatible_workers_ ABSL_GUARDED_BY(mutex_);
    std::shared_ptr<const WorkerList> grid_workers_ ABSL_GUARDED_BY(mutex_);
    std::shared_ptr<const WorkerGrid> grid_ ABSL_GUARDED_BY(mutex_);
    /// Of the last measurement. It is the join time of the workers that register until the next.
    SchedulerTime update_time_ ABSL_GUARDED_BY(mutex_);
    SchedulerDuration queue_delay_ ABSL_GUARDED_BY(mutex_){};
    SchedulerTime hedge_refill_time_ ABSL_GUARDED_BY(mutex_);  ///< When the budget of hedges is full again.
};

}  // namespace splitplan
