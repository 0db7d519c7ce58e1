// Evaluates the select list of a small top-n only for the rows of its result.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// DuckDB's late materialization does so for its own tables and files, so an expression that fails on another row
/// raises no error. This moves the projections between a top-n and a remote scan above the top-n if one can fail.
void DeferFallibleProjections(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
