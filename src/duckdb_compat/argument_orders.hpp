// Corrects window functions with an ORDER BY argument, such as `lead(x ORDER BY y) OVER (...)`.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// nth_value(x, n ORDER BY ...) returns NULL for a frame of exactly n rows. This returns their last_value.
void CompleteNthValues(const PassContext& context, OperatorPointer& plan);

/// If the argument's order is a prefix of the window's, DuckDB derives ranks from row positions, which is wrong for
/// ties and for a frame that omits the current row. This selects the general algorithm, in which lead and lag count an
/// omitted current row as a member of the frame, and corrects their offset.
/// Throws UNSUPPORTED if lead or lag needs that algorithm and has IGNORE NULLS.
void CorrectArgumentOrders(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
