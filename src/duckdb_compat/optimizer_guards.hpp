// Keeps rules of DuckDB 1.4.3's optimizer away from the plans for which they are wrong.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Two rules move a cast from a column to the constants that it is compared with, even if the cast can yield NULL or
/// merge values. This limits them to casts between numeric types, other than TRY_CAST.
void KeepLossyCasts(const PassContext& context, OperatorPointer& plan);

/// A rule divides both sides of `x * -1 > c` by -1, and makes any such comparison false if -c is outside the type's
/// range. This keeps it away from that factor.
void KeepNegatingProducts(const PassContext& context, OperatorPointer& plan);

/// A rule turns `a = b OR (a IS NULL AND b IS NULL)` into IS NOT DISTINCT FROM, which is false where the original is
/// NULL. This limits it to the filters and join conditions in which that makes no difference.
void RestrictEqualOrNullRule(const PassContext& context, OperatorPointer& plan);

/// An IN list of five or more values becomes a mark join, whose filter drops the mark. The join order optimizer moves
/// that filter's predicate above a DISTINCT or a sort, where the mark is missing. If the plan has such a list, this
/// puts a projection between those operators and a join, which the optimizer does not pass.
void IsolateJoinInputs(const PassContext& context, OperatorPointer& plan);

/// Inserts operations without effect that hide four patterns from the optimizer:
/// - It merges grouping keys that are the same column, even if they belong to different grouping sets. Such keys get a
///   COALESCE of one operand.
/// - It merges the inequalities of a correlated subquery into the outer join with wrong rules for NULL, and leaves a
///   partial change behind if it gives up. One operand of each inequality gets such a COALESCE.
/// - It replaces an outer ASOF join by an empty result if either input is empty. Such inputs get a sort without keys.
/// - It replaces an anti join by an empty result if statistics prove its condition. Constant columns get a TRY.
void AddOptimizerGuards(const PassContext& context, OperatorPointer& plan);
void RemoveOptimizerGuards(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
