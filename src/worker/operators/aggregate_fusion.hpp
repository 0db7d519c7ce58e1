// Splits an aggregate above a scan into a dense pre-aggregation and a merge.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Appends a pre-aggregation and rewrites `aggregate` to merge its partial results. Returns the bindings that the
/// pipeline must then produce, or nullopt, with `aggregate` unchanged, if one of its functions is not supported.
std::optional<duckdb::vector<duckdb::ColumnBinding>> TryFuseAggregate(ScanPipeline& pipeline,
                                                                      duckdb::LogicalAggregate& aggregate);

}  // namespace splitplan
