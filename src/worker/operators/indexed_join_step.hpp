// Joins of a scan's rows with an input on intervals, disjunctions or residual predicates, and ASOF joins.
#pragma once

#include "worker/operators/join_matcher.hpp"
#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Appends the join and binds the columns of `build_side`. `plan` must not preserve unmatched build rows.
void AddIndexedJoin(ScanPipeline& pipeline, const LookupPlan& plan, const BuildSide& build_side);

/// Binds the columns of `build_side` to the batch source `source_index`.
void BindBuildColumns(ScanPipeline& pipeline, const BuildSide& build_side, size_t source_index);

}  // namespace splitplan
