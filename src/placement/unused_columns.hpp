// Removes the columns that have no reader.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Makes each download carry only the columns that are read above it, and replaces unread computations with NULL.
void PruneUnusedColumns(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// DuckDB keeps one column of a UNION ALL and all columns of a shared CTE, even if nothing reads them. This replaces
/// such columns of a remote fragment with NULL where they could come from an upload, which then omits their values.
/// It removes the window and aggregate calls that only those columns read.
void ClearUnreadUploads(duckdb::Binder& binder, duckdb::LogicalOperator& fragment);

}  // namespace splitplan
