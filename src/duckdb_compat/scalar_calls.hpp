// Corrects scalar expressions that DuckDB 1.4.3 gets wrong for particular arguments.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Rewrites two calls:
/// - LIKE with `ESCAPE '%'` treats the escapes at the end of its pattern as wildcards, so it gets another escape.
/// - date_part of a TIMESTAMPTZ fails internally if a column names the part `epoch` or `julian`.
void RewriteScalarCalls(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
