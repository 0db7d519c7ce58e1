// Avoids the cases in which a join of DuckDB 1.4.3 returns wrong rows. See journal/duckdb-join-defects.md.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// A right semi or anti hash join marks all build rows with an equal key, even those that fail another condition.
void MirrorRightSemiJoins(const PassContext& context, OperatorPointer& plan);

/// An ASOF join reliably checks only its first condition for a NULL on the left, so this prepends a condition whose
/// left operand is NULL whenever that of another condition is.
void ExtendAsofNullChecks(const PassContext& context, OperatorPointer& plan);

/// A nested loop mark join is wrong for nested values that contain NULL, so this compares their sort keys.
void CompareMarkJoinSortKeys(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
