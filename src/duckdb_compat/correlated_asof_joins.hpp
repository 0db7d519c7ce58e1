// Corrects an ASOF join in a subquery if only its right input refers to the outer query.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// DuckDB picks one nearest row among the right rows of all outer rows. This repeats the left input for each outer row
/// and joins on the correlated columns. Throws UNSUPPORTED if it cannot find those in the right input.
void CorrelateAsofJoins(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
