// A join operator for the conditions on which DuckDB compares all pairs of rows, or all pairs with equal keys.
#pragma once

#include "plan/plan_builder.hpp"
#include "scan/build_scheduler.hpp"

namespace splitplan {

/// Replaces the ASOF joins of `plan` and those with an inequality, a disjunction or a residual predicate. The
/// replacement holds its right child in memory. If that is too large, it fails so that the task is repeated with
/// force_external. That keeps DuckDB's operator if it can hash or sort the rows, unless `replaces_hash_joins` is set.
/// Otherwise the replacement buffers both children, and joins all left rows with one part of the right rows at a time.
/// It runs on one thread.
void ReplaceJoins(duckdb::ClientContext& context, OperatorPointer& plan, const BuildScheduler& scheduler,
                  bool replaces_hash_joins = false);

}  // namespace splitplan
