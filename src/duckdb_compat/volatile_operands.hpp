// Keeps DuckDB 1.4.3, and the other corrections, from evaluating a volatile expression several times for a row.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Computes these volatile expressions in a projection:
/// - A grouping key, which filter pushdown would copy.
/// - A field of `(a, b) IN (SELECT ...)`, which ResolveRowMarks evaluates again.
/// - An argument of `weighted_avg`, which expands to two aggregates.
/// - The bounds of a window frame, the key that RANGE bounds copy, and the operands of the calls that other passes
/// copy.
void ProjectVolatileOperands(const PassContext& context, OperatorPointer& plan);

/// DuckDB copies `x` in `CASE x WHEN`, and the arguments of built-in macros such as `nullif` and `fmod`, before it
/// binds them. This evaluates a volatile one once. It moves the expansion into a lambda function, so the passes that
/// skip those must precede it.
void ShareVolatileOperands(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
