// Facts about a join's semantics. A side is a child index: 0 for the left child and 1 for the right.
#pragma once

#include <duckdb/common/enums/join_type.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <vector>

#include "plan/plan_builder.hpp"

namespace splitplan {

inline constexpr size_t kLeftSide = 0;
inline constexpr size_t kRightSide = 1;

/// Returns true for comparison, ASOF and arbitrary-condition joins and for cross products.
bool IsJoin(const duckdb::LogicalOperator& node);

/// Returns INNER for a cross product.
duckdb::JoinType GetJoinType(const duckdb::LogicalOperator& join);

/// Returns true if a row of `side` without a match can yield an output row.
bool PreservesUnmatchedRows(duckdb::JoinType type, size_t side);

duckdb::JoinCondition MakeJoinCondition(duckdb::ExpressionType comparison, ExpressionPointer left,
                                        ExpressionPointer right);
ExpressionPointer& GetOperand(duckdb::JoinCondition& condition, size_t side);

/// Returns the equality conditions for which rows with different keys do not affect each other's result. That excludes
/// the comparison of `x IN (...)` in a mark join, whose result depends on NULLs among all the right rows.
std::vector<duckdb::JoinCondition*> GetKeyConditions(duckdb::LogicalOperator& join);

/// Returns true if `node` is a comparison join with a `predicate`, which DuckDB's operators would ignore.
bool HasResidualPredicate(const duckdb::LogicalOperator& node);

/// Returns true if `node` is a comparison join with key conditions only.
bool IsEquiJoin(duckdb::LogicalOperator& node);

/// Returns true if `node` is the mark join of an uncorrelated `x IN (subquery)` with a scalar x.
bool IsMembershipTest(duckdb::LogicalOperator& node);

/// Changes the type and conditions of `join`, which is not an ASOF join, for swapped children.
void MirrorJoin(duckdb::LogicalOperator& join);

/// Like MirrorJoin, but also swaps the children, and so the order of the output columns.
void SwapJoinSides(duckdb::LogicalComparisonJoin& join);

}  // namespace splitplan
