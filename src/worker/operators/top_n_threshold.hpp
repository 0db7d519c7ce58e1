// Drops scanned rows that cannot be among the first rows of a top-n, before their other columns are decoded.
#pragma once

#include <duckdb/planner/operator/logical_top_n.hpp>

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Appends a filter on the first sort key of `top_n`, if its type allows it. `top_n` must remain above the pipeline.
void FuseTopNThreshold(ScanPipeline& pipeline, const duckdb::LogicalTopN& top_n);

/// Does the same for each partition of the window below `filter`, if FindRankLimit matches that and the rows of a
/// partition are probably adjacent. Both must remain above the pipeline.
void FuseRankThreshold(ScanPipeline& pipeline, duckdb::LogicalOperator& filter);

}  // namespace splitplan
