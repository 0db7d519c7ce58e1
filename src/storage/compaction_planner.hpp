// Chooses the runs to merge. It does no I/O and reads no clock: its time is the table's last segment_id.
#pragma once

#include <span>

#include "storage/table_layout.hpp"

namespace splitplan {

struct CompactionPolicy {
    /// The limits of a merge in a table with a cluster key. A run above half of either one is final.
    uint64_t max_run_row_count = uint64_t{6} << 30;
    uint64_t max_run_byte_count = uint64_t{256} << 30;
    /// A tiered merge of runs that are not small has this multiple of the rows of its largest input.
    uint64_t growth_factor = 10;
    /// Keeps one run per power of growth_factor. Off because it rewrites each row about four times as often; it leaves
    /// under half as many runs, so turn it on if commits are rare. See journal/sorted-runs.md.
    bool is_leveled = false;
    /// Merges a partition's runs without waiting for more of them.
    bool is_full = false;
};

/// The facts about a table on which the plan for one of its partitions depends.
struct CompactionContext {
    bool has_cluster_key = false;
    uint64_t last_segment_id = 0;
    uint64_t fragmented_partition_count = 0;  ///< The partitions with several runs.
};

/// Returns disjoint sets of the runs of `partition`, each in order of arrival and to be merged into one run.
std::vector<PartitionRuns> PlanPartition(const PartitionRuns& partition, const CompactionContext& context,
                                         const CompactionPolicy& policy);

/// Plans every partition. Merges that rewrite fewer bytes per input run come first.
std::vector<PartitionRuns> PlanCompaction(const proto::TableState& table, std::span<const PartitionRuns> partitions,
                                          const CompactionPolicy& policy);

/// Returns the sum of `field` over `runs`.
uint64_t SumRuns(std::span<const RunSummary> runs, uint64_t RunSummary::* field);

}  // namespace splitplan
