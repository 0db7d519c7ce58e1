// Removes the run-time scan filters of DuckDB 1.4.3's joins and top-n operators.
#pragma once

#include "planner/corrections/pass_context.hpp"

namespace splitplan {

/// Such a filter passes LIMIT, top-n and DISTINCT ON, which then choose among the wrong rows. A scan in another
/// pipeline can also start before the filter is reset, and apply that of the previous execution or iteration.
void RemoveDynamicFilters(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
