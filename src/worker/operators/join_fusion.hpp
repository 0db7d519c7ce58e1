// Turns a logical join of a scan with an in-memory input into a lookup join.
#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Appends `join`, whose child at `scan_child_index` is `pipeline`. Returns false if DuckDB must execute the join.
bool TryFuseJoin(ScanPipeline& pipeline, duckdb::LogicalOperator& join, size_t scan_child_index);

}  // namespace splitplan
