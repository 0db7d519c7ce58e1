// Assigns row groups to workers so that repeated scans find them in the same caches.
#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "scheduler/rendezvous_hashing.hpp"
#include "storage/segment_list.hpp"
#include "transport/block_checksum_cache.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {

/// The unit of placement.
struct RowGroupReference {
    const proto::Segment* segment = nullptr;
    uint32_t row_group_index = 0;
    uint32_t row_count = 0;
    uint64_t identity_hash = 0;
    uint64_t placement_hash = 0;  ///< Ranks the workers. It equals `identity_hash` unless row groups are colocated.
};

/// `segments` must outlive the result.
std::vector<RowGroupReference> ListRowGroups(const SegmentList& segments);

/// Gives the small row groups of a partition one placement_hash, if that leaves every worker some partitions.
void ColocateSmallRowGroups(std::span<RowGroupReference> row_groups, size_t worker_count);

/// Returns the cost of scanning `row_group`, in rows: its row count plus a fixed cost for opening it.
uint64_t GetScanWeight(const RowGroupReference& row_group);
uint64_t SumScanWeights(std::span<const RowGroupReference> row_groups);

/// Appends `row_groups` to `splits`, merging adjacent ones. Omits the block checksums of `scanned_row_groups`.
void AddSplits(std::span<const RowGroupReference> row_groups, google::protobuf::RepeatedPtrField<proto::Split>& splits,
               ScannedRowGroups* scanned_row_groups = nullptr);

/// Returns how many of each row group's choices a scan can use. Only a scan with few row groups per worker uses the
/// third, which bounds the cache space that third copies take.
size_t CountChoices(size_t row_group_count, size_t worker_count);

WorkerChoices RankWorkers(const RowGroupReference& row_group, std::span<const uint64_t> worker_hashes);

/// Returns the row groups of each worker, in their original order. `worker_hashes` must not be empty.
///
/// A row group goes to the worker that ranks first by rendezvous hashing, or to the second if the first is above its
/// share of the scan. The second takes over when the first is lost.
/// If `shares` is empty, every row group goes to its first choice.
std::vector<std::vector<RowGroupReference>> PlaceRowGroups(std::span<const RowGroupReference> row_groups,
                                                           std::span<const uint64_t> worker_hashes,
                                                           std::span<const double> shares);

/// Like PlaceRowGroups, but minimizes the total work instead of the longest task: it covers the row groups with few
/// workers that have high `shares`. A call costs as much as scanning `call_weight` rows. Requires three choices.
std::vector<std::vector<RowGroupReference>> PackRowGroups(std::span<const RowGroupReference> row_groups,
                                                          std::span<const uint64_t> worker_hashes,
                                                          std::span<const double> shares, uint64_t call_weight);

struct WorkerLoad {
    double backlog = 0;
    std::chrono::duration<double> uptime{0};
};

/// Returns each worker's relative share of a stage: 1 at the median backlog, and less above it. In a busy cluster, the
/// share of a worker that joined later than the others rises gradually, while its caches fill.
std::vector<double> ComputeShares(std::span<const WorkerLoad> loads);

/// Returns a worker index for each task. A worker's task count is proportional to its share, rounded up or down.
std::vector<size_t> DistributeTasks(size_t task_count, std::span<const double> shares, uint64_t seed);

}  // namespace splitplan
