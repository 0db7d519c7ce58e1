// A physical operator that sorts rows in memory and evaluates window functions on them.
#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>

#include <functional>

namespace splitplan {

/// Replaces the windows of `plan` whose functions MatchWindowCall accepts, and its sorts by numbers, dates and times.
/// The plan must then run on one thread. If the rows do not fit, the operator fails, so that the task is repeated with
/// force_external and DuckDB's operator.
void ReplaceWindows(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan, const std::function<void()>& yield_cpu);

}  // namespace splitplan
