// Corrects `(a, b) IN (SELECT ...)` and its negation for rows that contain NULL.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// A mark join without a match returns NULL if any key of either side contains a NULL. The result is unknown only if a
/// row of the subquery differs in no field, and false otherwise. This adds an operator that records the subquery's
/// keys, and one that decides each NULL mark from them.
void ResolveRowMarks(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
