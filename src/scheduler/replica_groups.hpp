// Keeps the small data of a table or view on a few workers, so that a scan's fan-out follows its work and not the
// cluster's size. See journal/replica-groups.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/mutex.hpp"
#include "scheduler/executable_query.hpp"
#include "scheduler/split_placement.hpp"

namespace splitplan {

/// Returns true if `segment` is small enough that such segments of its tree fit in one worker's cache together.
bool IsReplicated(const ReplicatedScan& scan, const proto::Segment& segment);

/// Returns, by stage_id, the scans of `query` that call fewer of `workers` if they use their replica groups.
std::map<uint32_t, ReplicatedScan> FindReplicatedScans(const ExecutableQuery& query, const WorkerList& workers);

/// Returns an upper bound on the workers that a scan of `segments` calls, unless it has a history of high costs.
uint64_t EstimateFanOut(const SegmentCover& segments, uint64_t row_cost_factor);

/// Returns the indexes of the first `count` workers in the ranking of a group, or of all if there are fewer.
std::vector<size_t> RankReplicas(uint64_t group_hash, std::span<const uint64_t> worker_hashes, size_t count);

/// A group consists of the first workers in its ranking. It has one while that worker has no queue, and otherwise as
/// many as keep its scans to a small part of each one's time. Reads no clock. Thread-safe.
class ReplicaGroups {
public:
    /// Returns the indexes of `scan.worker_count` workers for `scan`, or of all if there are fewer. Queries with the
    /// same uploads get the same members, where those are indexed, unless a member has a low entry in `shares`.
    std::vector<size_t> SelectWorkers(const ExecutableQuery& query, const ReplicatedScan& scan,
                                      const WorkerList& workers, std::span<const double> shares, SchedulerTime now);
    /// Returns the size of the group, which is at least `scan.worker_count`.
    [[nodiscard]] size_t CountReplicas(const ReplicatedScan& scan, SchedulerTime now);

private:
    struct Demand {
        [[nodiscard]] double GetWorkerCount(SchedulerTime now) const;

        double worker_count = 0;  ///< The recent rate of work, in whole workers, at `time`.
        SchedulerTime time;
    };

    void AddDemand(uint64_t group_hash, std::chrono::duration<double> worker_time, SchedulerTime now);

    Mutex mutex_;
    absl::flat_hash_map<uint64_t, Demand> demands_ ABSL_GUARDED_BY(mutex_);
    SchedulerTime next_removal_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
