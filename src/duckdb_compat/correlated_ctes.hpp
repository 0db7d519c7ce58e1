// Corrects a nested subquery that reads a CTE which is correlated with a query further out.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// DuckDB joins the CTE's correlated columns to the first correlated columns of the nested subquery, whichever those
/// are, or to none. This joins them to the right ones, and first correlates the subquery on those that it lacks.
/// Throws UNSUPPORTED if that needs a subquery with a set operation, a further subquery, a right or full join,
/// or an uncorrelated LIMIT or total of the CTE.
void RejoinCorrelatedCtes(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
