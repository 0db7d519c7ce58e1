// Removes the columns that placement's rewrites have left without a reader.
#pragma once

#include "planner/plan_builder.hpp"

namespace splitplan {

/// Makes each download carry only the columns that are read above it, and replaces unread computations with NULL.
void PruneUnusedColumns(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
