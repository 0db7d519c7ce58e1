// Applies to a scan the constraints that only save work, because the plan retains the operators that imply them.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Sets the ranges of `scan`, a leaf of the stage's `plan`, to those of the task's StageScan, narrowed by what the
/// inputs in memory imply. Only a worker knows the outputs of earlier stages.
void DeriveTaskRanges(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, LogicalRemoteScan& scan,
                      const ScanTask& task);

/// Applies the key filters of the task's StageScan whose inputs are in memory.
void FuseKeyFilters(ScanPipeline& pipeline);

/// Removes rows for which `key`, a function of one scanned string column, is not in `key_column` of `input`.
void FuseComputedKeyFilter(ScanPipeline& pipeline, const duckdb::Expression& key, const InputRelation& input,
                           uint32_t key_column);

/// Applies the ranges of `scan` that no filter of `pipeline` implies. Call it after the other filters are added.
void FuseColumnRanges(ScanPipeline& pipeline, const LogicalRemoteScan& scan);

}  // namespace splitplan
