// Decides how many tasks and partitions a stage has, from the amount of work in it.
#pragma once

#include "scheduler/executable_query.hpp"
#include "scheduler/split_placement.hpp"

namespace splitplan {

/// Bounds on the scan weight (see GetScanWeight) of one task.
struct ScanTaskLimits {
    uint64_t min_weight = 1;  ///< Amortizes a task's fixed cost.
    uint64_t max_weight = 1;  ///< Bounds the work that a retry repeats and the output that a task buffers.
    /// Overrides `max_weight`, to bound the number of units that the coordinator tracks.
    uint64_t max_tasks_per_thread = 1;
    uint32_t max_slice_count = 1;
    /// Equal slices of row groups that are sorted by a key hold similar keys, so a task then aggregates more rows per
    /// key.
    bool prefers_slices = false;
};

/// `broadcast_row_count` counts the input rows that each task builds hash tables from.
ScanTaskLimits ChooseScanTaskLimits(const ExecutableQuery& query, const proto::Stage& stage,
                                    uint64_t broadcast_row_count);

/// Returns the CPU time that the cost model gives some of the rows and row groups of `stage`.
std::chrono::duration<double> EstimateScanTime(const ExecutableQuery& query, const proto::Stage& stage,
                                               uint64_t row_count, uint64_t row_group_count);

/// The tasks of the last stage depend only on the membership, so that another coordinator can reproduce its result.
/// So do those of a table's broadcast, which workers cache by its units.
bool HasFixedPlacement(const ExecutableQuery& query, const proto::Stage& stage);

/// Returns true if `input` is an upload that has join_keys, and that takes a worker longer to index than a call costs.
bool IsPartitionableUpload(const ExecutableQuery& query, const proto::StageInput& input);
bool HasPartitionableUpload(const ExecutableQuery& query, const proto::Stage& stage);

/// Returns how many of a worker's threads one scan should use. With a `backlog`, other queries occupy the rest, and
/// fewer tasks have a lower fixed cost.
uint32_t ChooseParallelism(uint32_t thread_count, double backlog);

/// Returns into how many slices, each for a task of its own, one worker's `row_groups` should be cut.
uint32_t ChooseSliceCount(std::span<const RowGroupReference> row_groups, uint32_t thread_count,
                          const ScanTaskLimits& limits);

/// Divides one worker's `row_groups` into consecutive, non-empty tasks of similar weight, before those are sliced.
std::vector<std::vector<RowGroupReference>> DivideRowGroups(std::span<const RowGroupReference> row_groups,
                                                            uint32_t thread_count, const ScanTaskLimits& limits,
                                                            uint32_t slice_count = 1);

/// Returns the output partition count of each stage. Producers that share a consumer have equal counts.
std::vector<uint32_t> ChoosePartitionCounts(const ExecutableQuery& query, uint32_t cluster_thread_count);

/// The partitions from `begin` up to, but excluding, `end`.
struct PartitionRange {
    uint32_t begin = 0;
    uint32_t end = 0;

    bool operator==(const PartitionRange&) const = default;
};

/// Groups adjacent partitions into tasks, so that a shuffle that turns out to be small has few of them.
std::vector<PartitionRange> CoalescePartitions(std::span<const uint64_t> partition_row_counts,
                                               uint64_t broadcast_row_count, uint64_t row_cost_factor = 1);

}  // namespace splitplan
