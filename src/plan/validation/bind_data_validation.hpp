// Checks the scalar functions that DuckDB deserializes without binding them again.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Requires each call's result type and bind data to fit its arguments. A function would otherwise leave a part of its
/// result uninitialized, or read a missing argument. Requires an active transaction. Throws INVALID_PLAN.
void ValidateBindData(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
