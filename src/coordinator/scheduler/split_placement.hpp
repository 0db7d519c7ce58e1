// Assigns row groups to workers so that repeated scans find them in the same caches.
#pragma once

#include <span>
#include <vector>

#include "dispatch/block_checksum_cache.hpp"
#include "storage/segment_list.hpp"

namespace splitplan {

/// The unit of placement.
struct RowGroupReference {
    const proto::Segment* segment = nullptr;
    uint32_t row_group_index = 0;
    uint32_t row_count = 0;
    uint64_t placement_hash = 0;
};

/// `segments` must outlive the result.
std::vector<RowGroupReference> ListRowGroups(const SegmentList& segments);

/// Returns the cost of scanning `row_group`, in rows: its row count plus a fixed cost for opening it.
uint64_t GetScanWeight(const RowGroupReference& row_group);
uint64_t SumScanWeights(std::span<const RowGroupReference> row_groups);

/// Appends `row_groups` to `splits`, merging adjacent ones. Omits the block checksums of `scanned_row_groups`.
void AddSplits(std::span<const RowGroupReference> row_groups, google::protobuf::RepeatedPtrField<proto::Split>& splits,
               ScannedRowGroups* scanned_row_groups = nullptr);

uint64_t ComputeRendezvousScore(uint64_t placement_hash, uint64_t worker_hash);

struct WorkerChoices {
    size_t first = 0;
    size_t second = 0;
};

/// Returns the indexes of the two workers with the highest rendezvous scores.
WorkerChoices RankWorkers(const RowGroupReference& row_group, std::span<const uint64_t> worker_hashes);

/// Returns the row groups of each worker, in their original order. `worker_hashes` must not be empty.
///
/// A row group goes to the worker that ranks first by rendezvous hashing, or to the second if the first is above its
/// share of the scan. It is therefore cached on at most two workers, and the second takes over when the first is lost.
/// If `shares` is empty, every row group goes to its first choice.
std::vector<std::vector<RowGroupReference>> PlaceRowGroups(std::span<const RowGroupReference> row_groups,
                                                           std::span<const uint64_t> worker_hashes,
                                                           std::span<const double> shares);

/// Returns the relative share of a scan for each worker: 1 at the mean backlog, and less above it.
std::vector<double> ComputeShares(std::vector<double> backlogs);

}  // namespace splitplan
