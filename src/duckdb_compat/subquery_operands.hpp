// Keeps DuckDB 1.4.3 from reading several results of a volatile subquery that it has copied.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Makes all copies of `x` in `CASE x WHEN`, or of an argument of a built-in macro, read the volatile subqueries and
/// window calls of the first copy. It relies on the binder's locations, so it must be the first pass.
void ShareSubqueryOperands(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
