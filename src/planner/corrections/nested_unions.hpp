// Keeps DuckDB 1.4.3's batch indexes from unions for which they are wrong.
#pragma once

#include "planner/corrections/pass_context.hpp"

namespace splitplan {

/// In `A UNION ALL (B UNION ALL C)`, C runs after B but has the lower batch index. A streamed result then drops its
/// rows, and another sink orders them before B's. This makes the operators above such a union run without batch
/// indexes. The plan must not be serialized afterwards.
void DisableNestedUnionBatches(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
