// Removes the predicates that read one side from ON, where they make DuckDB plan a nested loop.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Turns a predicate into a filter if the join discards the unmatched rows of its side, and otherwise into the key
/// `predicate = true`. A predicate that can fail stays in ON, where it sees only the rows whose keys match.
void MoveOneSidedPredicates(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
