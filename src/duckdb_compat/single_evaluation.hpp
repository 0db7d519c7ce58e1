// Builds an expression that reads a volatile value several times, but evaluates it once for each row.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Appends `argument` to `arguments`, and returns the reference through which the body of EvaluateOnce reads it.
ExpressionPointer AddArgument(ExpressionList& arguments, ExpressionPointer argument);

/// Returns `list_transform([true], lambda _: body)[1]` with `arguments` as the captured values. `body` must read no
/// column other than through AddArgument. DuckDB's optimizer does not rewrite it.
ExpressionPointer EvaluateOnce(duckdb::ClientContext& context, ExpressionList arguments, ExpressionPointer body);

}  // namespace splitplan
