// Rewrites that reduce the kinds of operators which the stage planner must distribute.
#pragma once

#include "planner/staging/stage_builder.hpp"

namespace splitplan::staging {

/// Rewrites delim joins to CTEs and set operations without ALL to joins and aggregates, and inlines the CTEs that are
/// cheaper to recompute than to exchange. The recursive term of a recursive CTE is left as it is.
void NormalizePlan(StageBuilder& builder, OperatorPointer& plan);

/// Replaces each reference in `plan` to the CTE `cte_index` by a copy of `definition`.
void ReplaceCteReferences(duckdb::ClientContext& context, OperatorPointer& plan, duckdb::idx_t cte_index,
                          duckdb::LogicalOperator& definition);

}  // namespace splitplan::staging
