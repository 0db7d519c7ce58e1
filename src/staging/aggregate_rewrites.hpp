// Rewrites that express an operator with aggregates, which tasks can compute in parts.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns `node`, or an equivalent plan with the same column order if `node` is a set operation without ALL, an
/// ordered DISTINCT ON, or a comparison with ANY or ALL.
OperatorPointer RewriteWithAggregates(StageBuilder& builder, OperatorPointer node);

/// If every function of `window` is a decomposable aggregate of the same whole partitions, as in `sum(x) OVER ()`,
/// returns a childless operator that groups by their keys and has the bindings of those functions. Otherwise null.
OperatorPointer MakeWindowTotals(StageBuilder& builder, duckdb::LogicalOperator& window);

}  // namespace splitplan::staging
