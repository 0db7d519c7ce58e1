// Keeps DuckDB 1.4.3 from duplicating a volatile expression, and from merging expressions that differ.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Replaces two kinds of expression by calls that the optimizer leaves alone:
/// - IN with a volatile operand, which it would expand into one comparison for each value.
/// - Constants that compare equal but differ, such as 1 month and 30 days or 0.0 and -0.0. It would compute
///   `d + INTERVAL 1 MONTH` in place of `d + INTERVAL 30 DAY`.
void AddPlaceholders(const PassContext& context, OperatorPointer& plan);
void RemovePlaceholders(const PassContext& context, OperatorPointer& plan);

/// The physical planner lets windows share results, arguments and partitions if they compare equal. This tells such
/// constants apart, and removes repeated partition keys, with which `(a, a)` would count as equal to `(a, b)`.
void SeparateWindows(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
