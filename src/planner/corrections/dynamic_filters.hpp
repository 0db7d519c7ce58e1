// Removes the run-time scan filters that DuckDB 1.4.3 pushes too far.
#pragma once

#include "planner/corrections/pass_context.hpp"

namespace splitplan {

/// A join or top-n operator passes its filter through LIMIT, top-n and DISTINCT ON, which then choose among the wrong
/// rows. This removes the filter of each operator whose first input contains one of those.
void RemoveFiltersAboveRowSelections(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
