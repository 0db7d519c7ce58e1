// Keeps one query's tasks off workers that answer the coordinator but cannot exchange output with each other.
#pragma once

#include <map>
#include <set>

#include "base/error.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {

/// One failed fetch usually means that the producer died. If a fetch of the output that the same producer has since
/// recomputed fails too, the network is at fault. Either end can be the cause, so both are excluded. Not thread-safe.
class FetchFailures {
public:
    /// Records that `consumer` could not read retained output of `producer`. Ignores an `error` other than the failure
    /// of the connection.
    void RecordFailure(const std::shared_ptr<WorkerStatus>& consumer, const std::shared_ptr<WorkerStatus>& producer,
                       const Error& error, SchedulerTime now);
    /// Records another failure of a task on `worker`, such as a failed read from the object store, or its lateness.
    void RecordTaskError(const std::shared_ptr<WorkerStatus>& worker) { ++task_counts_[worker].error_count; }
    /// Records that `worker` has finished a scan, which shows that it can read the table.
    void RecordFinishedScan(const std::shared_ptr<WorkerStatus>& worker) { ++task_counts_[worker].scan_count; }
    [[nodiscard]] bool IsExcluded(const std::shared_ptr<WorkerStatus>& worker) const {
        return excluded_workers_.contains(worker);
    }
    /// If an excluded worker has fewer task errors than every one of `workers` that is not excluded, keeps only one
    /// with the fewest, which needs no other: the one that has finished the most scans.
    [[nodiscard]] WorkerList RemoveExcludedWorkers(WorkerList workers) const;

private:
    struct TaskCounts {
        int64_t error_count = 0;
        int64_t scan_count = 0;
    };

    std::map<std::shared_ptr<WorkerStatus>, SchedulerTime> last_failure_times_;  ///< By producer.
    std::set<std::shared_ptr<WorkerStatus>> excluded_workers_;
    std::map<std::shared_ptr<WorkerStatus>, TaskCounts> task_counts_;
};

}  // namespace splitplan
