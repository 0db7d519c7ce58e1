// Corrects an aggregate operator that has no output columns.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// `GROUPING SETS ((), ())` without an aggregate call yields rows without columns, which no stage can exchange. This
/// adds `count(*)`, as DuckDB does for a single grouping set.
void CountEmptyGroupingSets(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
