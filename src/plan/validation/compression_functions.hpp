// Makes the internal functions that DuckDB's compressed materialization inserts safe for untrusted arguments.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <string_view>

namespace splitplan {

bool IsCompressionFunction(std::string_view name);

/// Replaces the implementation that each serialized call selected by the one for its actual argument types, and adds a
/// length check to string decompression. Requires an active transaction. Throws INVALID_PLAN.
void RebindCompressionFunctions(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
