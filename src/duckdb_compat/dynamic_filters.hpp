// Removes the run-time scan filters that DuckDB 1.4.3 pushes too far.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Removes the filter of a join or top-n operator if it can pass a limit or a sink. LIMIT, top-n and DISTINCT ON would
/// choose among the wrong rows. A scan below a sink can start before the filter is reset, and apply that of the
/// previous execution or iteration.
void RemoveUnsafeDynamicFilters(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
