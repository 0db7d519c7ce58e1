// Applies collations in the operators in which DuckDB 1.4.3 compares the bytes of strings.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Covers GROUP BY ALL, DISTINCT in aggregate and window functions, UNION, INTERSECT and EXCEPT.
/// Also rewrites an EXCEPT ALL or INTERSECT ALL whose sort would change values, so that PreserveSortedValues applies.
void ApplyCollations(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
