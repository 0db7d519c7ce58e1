// Inserts a projection into a bound plan.
#pragma once

#include <duckdb/planner/binder.hpp>

#include <vector>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// The operators from the root of a plan down to one of them.
using AncestorPath = std::vector<duckdb::LogicalOperator*>;

/// Visits parents before their children, including the children that `visit` inserts.
void VisitPaths(duckdb::LogicalOperator& plan, const std::function<void(const AncestorPath&)>& visit);

/// Passes the columns of child `child_index` of `path.back()` through a new projection, and returns it.
duckdb::LogicalOperator& ProjectInput(duckdb::Binder& binder, const AncestorPath& path, size_t child_index);

}  // namespace splitplan
