// Expresses lateral table functions with operators that the cluster accepts, because it binds no table function.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Replaces each call of unnest, range or generate_series on another operator's columns by an UNNEST operator with the
/// same output columns. Requires an active transaction.
void RewriteLateralFunctions(duckdb::ClientContext& context, OperatorPointer& plan);

}  // namespace splitplan
