// Moves calls of client-only functions above the remote operators that reduce their input.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "placement/placement.hpp"

namespace splitplan {

/// Runs before DuckDB's optimizer, which would push a client-only predicate on group keys below its aggregate. Inserts
/// a LIMIT without a row count below each such predicate.
void BlockClientFilterPushdown(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
/// Removes those LIMIT operators from the optimized plan.
void RemovePushdownBarriers(duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

/// Moves client-only predicates, columns and IN lists on remote rows above the filters, joins and limits that do not
/// depend on them. The plan's result is unchanged, but its operators can output unused columns. With
/// `can_upload_values`, a call on groups can stay below a join with raw rows, which then reads an upload of its
/// results.
void PullUpClientFunctions(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                           const PlacementOptions& options);

}  // namespace splitplan
