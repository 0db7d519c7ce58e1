// Rewrites of expressions that DuckDB 1.4.3 would evaluate unsafely, or differently once a plan is split.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// DuckDB's optimizer merges two comparisons into a BETWEEN, which its executor cannot select with on a nested type.
void SplitNestedBetweens(const PassContext& context, OperatorPointer& plan);

/// Applies CorrectTextCast. It must precede constant folding, and serialization undoes it.
void CorrectTextCasts(const PassContext& context, OperatorPointer& plan);

/// Applies IsolateCallRows.
void IsolateDependentRows(const PassContext& context, OperatorPointer& plan);

/// ICU cannot be interrupted, and its Hebrew and Islamic calendars can take 0.5 s for one distant date. Under those,
/// this evaluates the functions and casts of a TIMESTAMPTZ row by row, so that a cancellation takes effect in between.
void IsolateSlowCalendarRows(const PassContext& context, OperatorPointer& plan);

/// Gives the operand of each TRY its own result vector. After an error, TRY evaluates each row into a vector of one
/// element, which COALESCE overruns, and writes NULLs to a validity mask that a function can share with its input
/// column. Also marks every function of the operand as fallible, because DuckDB would otherwise reuse its incomplete
/// output for a dictionary after an error, and makes it catch the errors of LIKE with ESCAPE. Serialization undoes this
/// rewrite.
void BufferTryOperands(const PassContext& context, OperatorPointer& plan);

/// Applies CompleteUnionCast. It must precede constant folding, and serialization undoes it.
void CompleteUnionCasts(const PassContext& context, OperatorPointer& plan);

/// Applies CheckRoundedRange. It must precede constant folding, and serialization undoes it.
void CheckFloatCasts(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
