// Corrects the batch indexes and dependencies that DuckDB 1.4.3 gives to the pipelines of a union.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// In `A UNION ALL (B UNION ALL C)`, C runs after B but has the lower batch index. A streamed result then drops its
/// rows, and another sink orders them before B's. A streamed result also deadlocks if a branch fills its buffer while a
/// later branch's sink waits for that branch. The plan must not be serialized afterwards.
void OrderNestedUnionBatches(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
