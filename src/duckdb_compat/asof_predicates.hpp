// Corrects ASOF joins whose condition has more than equalities and one inequality.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Matches the nearest right row that satisfies the whole condition. DuckDB tests only the nearest row.
/// An anti join always becomes a regular one, because DuckDB's operator drops left rows that cannot match.
/// Throws UNSUPPORTED for a right or full join whose further predicate reads the right side.
void RewriteAsofPredicates(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
