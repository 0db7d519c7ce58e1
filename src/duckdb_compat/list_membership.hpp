// Turns searches in a constant list into IN lists, which become key sets.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Rewrites `list_contains(constant, x)` in filters. DuckDB binds `x IN ?` and `x IN [...]` to that function.
void RewriteListMembership(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
