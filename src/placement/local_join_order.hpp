// Keeps DuckDB's estimates from choosing a many-to-many join of two local inputs.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Rewrites `(a JOIN b ON a.country = b.country) JOIN remote ON a.id = remote.x AND b.id = remote.y`, in which each
/// local input has its own key to the remote rows, to `(a JOIN remote) JOIN b`. A file has no distinct counts, so
/// DuckDB takes `country` for a key, but the result of the local join can be quadratic in its inputs.
void DeferLocalJoins(duckdb::Binder& binder, OperatorPointer& plan);

}  // namespace splitplan
