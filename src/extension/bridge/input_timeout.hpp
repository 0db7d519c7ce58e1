// Enforces the session's statement timeout while a local input is computed.
#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>

namespace splitplan {

/// Throws LIMIT_EXCEEDED if the current statement is older than `timeout_seconds`, unless that is 0. Thread-safe.
void CheckStatementTimeout(duckdb::ClientContext& context, double timeout_seconds);

/// The upload checks the timeout for each chunk, but gets none while a filter or an aggregate consumes the rows of a
/// large join. If the session has a timeout, this inserts a check above each such join of `input`.
void InsertTimeoutChecks(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& input);

}  // namespace splitplan
