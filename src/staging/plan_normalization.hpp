// Rewrites that reduce the kinds of operators which the stage planner must distribute.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

// These passes leave the recursive term of a recursive CTE as it is.

/// See correlated_exists.hpp.
void DecorrelateExists(StageBuilder& builder, OperatorPointer& plan);
/// See join_predicates.hpp.
void NormalizeJoinPredicates(StageBuilder& builder, OperatorPointer& plan);
void BoundPrefixJoins(StageBuilder& builder, OperatorPointer& plan);
/// Rewrites delim joins to CTEs and set operations without ALL to joins and aggregates, and inlines the CTEs that are
/// cheaper to recompute than to exchange.
void NormalizeOperators(StageBuilder& builder, OperatorPointer& plan);
/// See distinct_key_join.hpp.
void JoinDistinctKeys(StageBuilder& builder, OperatorPointer& plan);

/// Replaces each reference in `plan` to the CTE `cte_index` by a copy of `definition`.
void ReplaceCteReferences(duckdb::ClientContext& context, OperatorPointer& plan, duckdb::idx_t cte_index,
                          duckdb::LogicalOperator& definition);

}  // namespace splitplan::staging
