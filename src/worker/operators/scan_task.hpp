// The inputs of one task's scan.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "proto/task.pb.h"
#include "scan/column_cache.hpp"
#include "scan/input_relation.hpp"

namespace splitplan {

/// Switches for measuring and testing each optimization by itself. None changes a result.
struct ScanOptions {
    bool use_key_filters = true;
    bool use_run_index = true;
    bool use_zone_maps = true;
    bool use_secondary_indexes = true;
    bool use_encoded_filters = true;
    bool use_lookup_joins = true;
    bool use_vector_arithmetic = true;
    bool use_dense_aggregation = true;
    bool use_run_kernels = true;
    bool use_top_n_threshold = true;
    bool use_dimension_arrays = true;
    bool use_row_group_constants = true;
    bool use_scan_samples = true;
    bool use_scatter_kernels = true;
    bool use_shared_bitmaps = true;
    bool use_shared_groups = true;
    bool use_summary_arrays = true;
};

/// What one task's scan reads. It must outlive the plan's execution.
struct ScanTask {
    ColumnCache& column_cache;
    const proto::StageScan& scan;
    const google::protobuf::RepeatedPtrField<proto::Split>& splits;
    proto::RowSlice slice;
    /// The complete inputs that are held in memory, by input_id. Key filters and joins on others are not fused.
    std::map<uint32_t, std::shared_ptr<const InputRelation>> inputs;
    /// The scan calls it for every vector of rows. It can block to let other tasks run, and throws on cancellation.
    std::function<void()> yield_cpu;
    /// Runs an operation that waits for I/O without occupying a CPU slot.
    std::function<void(const std::function<void()>& operation)> run_blocking;
    BuildScheduler build_scheduler;                   ///< For the indexes of `inputs`.
    std::function<LoadPriority()> get_load_priority;  ///< Optional.
    proto::ExecutionStatistics& statistics;
    ScanOptions options;
};

}  // namespace splitplan
