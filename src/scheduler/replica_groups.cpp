#include "scheduler/replica_groups.hpp"

#include <absl/functional/overload.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/digest.hpp"
#include "scheduler/task_sizing.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {
namespace {

using ReplicaTime = std::chrono::duration<double>;

/// The replicated segments of a tree take at most twice this size.
constexpr double kMaxReplicatedBytes = 128 << 20;
/// A row that compresses better still takes time to scan.
constexpr uint64_t kMinReplicatedRowBytes = 16;
/// A scan calls a further worker for this much work per thread, of which the call's own cost is about a fifth.
constexpr std::chrono::milliseconds kWorkPerCalledThread{10};
constexpr std::chrono::milliseconds kMinScanWork{1};
/// The part of a worker's time that one coordinator's scans of one group take before the group grows.
constexpr double kMaxReplicaLoad = 0.02;
constexpr std::chrono::seconds kDemandDecayTime{15};
/// A worker with a lower share passes some of its scans to the next member.
constexpr double kMinAcceptingShare = 0.8;

struct ReplicatedCounts {
    [[nodiscard]] uint64_t GetWeight() const { return row_count + (row_group_count * GetScanWeight({})); }

    uint64_t row_count = 0;
    uint64_t row_group_count = 0;
    uint64_t other_row_group_count = 0;  ///< Of the segments that are not replicated.
};

ReplicatedCounts CountReplicatedRows(const ReplicatedScan& scan, const SegmentCover& segments) {
    ReplicatedCounts counts;
    segments.VisitEntries(absl::Overload{
        [&](const proto::Segment& segment) {
            if (IsReplicated(scan, segment)) {
                counts.row_count += segment.row_count();
                counts.row_group_count += segment.row_group_row_counts_size();
            } else {
                counts.other_row_group_count += segment.row_group_row_counts_size();
            }
        },
        [&](const proto::NodeReference& subtree) { counts.other_row_group_count += subtree.segment_count(); }});
    return counts;
}

ReplicatedScan DescribeTree(const SegmentCover& segments, uint64_t row_cost_factor) {
    return {.tree_size = segments.GetTreeSize(), .row_cost_factor = row_cost_factor};
}

/// Returns the part of the query's expected service that `weight` accounts for.
ReplicaTime ApportionService(const ExecutableQuery& query, uint64_t weight) {
    uint64_t total_weight = 0;
    for (const SegmentCover& segments : query.stage_segments) {
        total_weight += segments.GetRowCount() + (segments.GetSegmentCount() * GetScanWeight({}));
    }
    return query.expected_service * (static_cast<double>(weight) / static_cast<double>(std::max(weight, total_weight)));
}

/// Uploads are cached per user.
uint64_t ComputeAffinityHash(const ExecutableQuery& query) {
    return query.uploads_by_digest.empty() ? ComputeChecksum(query.request_prototype.query_id())
                                           : ComputeChecksum(query.uploads_by_digest.begin()->first,
                                                             ComputeChecksum(query.request_prototype.user()));
}

}  // namespace

bool IsReplicated(const ReplicatedScan& scan, const proto::Segment& segment) {
    const auto& [row_count, segment_count] = scan.tree_size;
    if (row_count == 0) {
        return false;
    }
    // Each of these shares sums to about 1 over the tree.
    const double share = std::max(static_cast<double>(segment.row_count()) / static_cast<double>(row_count),
                                  1 / static_cast<double>(segment_count));
    const uint64_t byte_count =
        std::max(segment.byte_count(), segment.row_count() * kMinReplicatedRowBytes * scan.row_cost_factor);
    return static_cast<double>(byte_count) <= kMaxReplicatedBytes * std::min(share, 1.0);
}

std::map<uint32_t, ReplicatedScan> FindReplicatedScans(const ExecutableQuery& query, const WorkerList& workers) {
    std::map<uint32_t, ReplicatedScan> scans;
    for (const proto::Stage& stage : query.plan.stages()) {
        const SegmentCover& segments = query.stage_segments[stage.stage_id()];
        ReplicatedScan scan = DescribeTree(segments, query.row_cost_factor);
        const ReplicatedCounts counts = CountReplicatedRows(scan, segments);
        if (counts.row_group_count == 0 || counts.other_row_group_count >= workers.size() ||
            segments.GetSegmentCount() > query.batch_segment_count) {
            continue;
        }
        // The uncovered segments of a view are in the view's group.
        const uint64_t id = stage.scan().has_view_id() ? stage.scan().view_id() : stage.scan().table().table_id();
        scan.group_hash = ComputeChecksum(stage.scan().table().name(), id);
        scan.work = std::max<ReplicaTime>(EstimateScanTime(query, stage, counts.row_count, counts.row_group_count),
                                          kMinScanWork);
        if (!HasFixedPlacement(query, stage)) {
            scan.work = std::max(scan.work, ApportionService(query, counts.GetWeight()));
        }
        const double thread_count = static_cast<double>(CountThreads(workers)) / static_cast<double>(workers.size());
        scan.worker_count = static_cast<size_t>(std::ceil(scan.work / kWorkPerCalledThread / thread_count));
        if (scan.worker_count < workers.size()) {
            scans.emplace(stage.stage_id(), scan);
        }
    }
    return scans;
}

uint64_t EstimateFanOut(const SegmentCover& segments, uint64_t row_cost_factor) {
    constexpr uint64_t kMinWeightPerCall = 1'000'000;
    const ReplicatedCounts counts = CountReplicatedRows(DescribeTree(segments, row_cost_factor), segments);
    return counts.other_row_group_count + 1 + (counts.GetWeight() * row_cost_factor / kMinWeightPerCall);
}

std::vector<size_t> RankReplicas(uint64_t group_hash, std::span<const uint64_t> worker_hashes, size_t count) {
    std::vector<uint64_t> scores(worker_hashes.size());
    std::ranges::transform(worker_hashes, scores.begin(), std::bind_front(ComputeRendezvousScore, group_hash));
    std::vector<size_t> indexes(scores.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    count = std::min(count, indexes.size());
    std::ranges::partial_sort(indexes, indexes.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                              [&](size_t index) { return scores[index]; });
    indexes.resize(count);
    return indexes;
}

std::vector<size_t> ReplicaGroups::SelectWorkers(const ExecutableQuery& query, const ReplicatedScan& scan,
                                                 const WorkerList& workers, std::span<const double> shares,
                                                 SchedulerTime now) {
    const size_t replica_count = CountReplicas(scan, now);
    // The worker after the members is the substitute for any of them.
    std::vector<size_t> indexes = RankReplicas(scan.group_hash, ListNameHashes(workers), replica_count + 1);
    std::ranges::sort(indexes | std::views::take(replica_count), std::greater(),
                      [&, affinity_hash = ComputeAffinityHash(query)](size_t index) {
                          return ComputeRendezvousScore(affinity_hash, workers[index]->GetNameHash());
                      });
    // All scans of a query draw the same number, so those of one group usually get the same worker.
    const double draw = std::ldexp(static_cast<uint32_t>(ComputeChecksum(query.request_prototype.query_id())), -32);
    const double min_share = kMinAcceptingShare * std::sqrt(draw);
    std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) { return std::min(shares[index], min_share); });
    indexes.resize(std::min(indexes.size(), scan.worker_count));

    // Further members are of no use to scans that meet no other, and make a cache that is too small worse.
    const WorkerStatus& worker = *workers[indexes.front()];
    if (!worker.IsCacheThrashing()) {
        AddDemand(scan.group_hash,
                  scan.work / worker.GetDescription().thread_count *
                      std::min(1.0, worker.EstimateBacklog(now) / worker.GetDescription().thread_count),
                  now);
    }
    return indexes;
}

size_t ReplicaGroups::CountReplicas(const ReplicatedScan& scan, SchedulerTime now) {
    const MutexLock lock(mutex_);
    const auto demand = demands_.find(scan.group_hash);
    const double worker_count = demand == demands_.end() ? 0 : demand->second.GetWorkerCount(now);
    return std::max(scan.worker_count, 1 + static_cast<size_t>(worker_count / kMaxReplicaLoad));
}

double ReplicaGroups::Demand::GetWorkerCount(SchedulerTime now) const {
    return worker_count * std::exp(-ReplicaTime(std::max(now, time) - time) / kDemandDecayTime);
}

void ReplicaGroups::AddDemand(uint64_t group_hash, ReplicaTime worker_time, SchedulerTime now) {
    const MutexLock lock(mutex_);
    if (now >= next_removal_time_) {
        next_removal_time_ = now + kDemandDecayTime;
        absl::erase_if(demands_, [&](const auto& entry) { return now - entry.second.time > 10 * kDemandDecayTime; });
    }
    Demand& demand = demands_[group_hash];
    demand = {.worker_count = demand.GetWorkerCount(now) + (worker_time / kDemandDecayTime),
              .time = std::max(now, demand.time)};
}

}  // namespace splitplan
