// Replaces a stage plan's LogicalRemoteScan with the worker's selective scan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <map>
#include <memory>

#include "proto/task.pb.h"
#include "scan/column_cache.hpp"
#include "scan/input_relation.hpp"

namespace splitplan {

/// What one task's scan reads. It must outlive the plan's execution.
struct ScanTask {
    ColumnCache& column_cache;
    const proto::StageScan& scan;
    const google::protobuf::RepeatedPtrField<proto::Split>& splits;
    /// The complete inputs that are held in memory, by input_id. Key filters and joins on others are not fused.
    std::map<uint32_t, std::shared_ptr<const InputRelation>> inputs;
    /// The scan calls it about once per millisecond. It can block to let other tasks run, and throws on cancellation.
    std::function<void()> yield_cpu;
    /// Runs an operation that waits for I/O without occupying a CPU slot.
    std::function<void(const std::function<void()>& operation)> run_blocking;
    proto::ExecutionStatistics& statistics;
};

/// Returns an equivalent plan in which the scan, and the filters, joins and aggregates that can be fused into it, are
/// executable on one thread. The caller replaces the LogicalInput leaves that remain.
duckdb::unique_ptr<duckdb::LogicalOperator> BindScan(duckdb::ClientContext& context,
                                                     duckdb::unique_ptr<duckdb::LogicalOperator> plan, ScanTask& task);

}  // namespace splitplan
