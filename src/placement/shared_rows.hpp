// Keeps the rows of remote CTEs in the cluster although some operators above them run on the client.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Moves each CTE that can have remote rows down to the lowest common ancestor of its readers, or removes it if it has
/// none.
void NarrowCteScopes(OperatorPointer& plan);

/// Finds a CTE whose remote rows would be downloaded because a client operator separates its readers, and
/// gives each reader a copy of the definition. Returns false if there is none that can be copied.
bool InlineDownloadedCte(duckdb::Binder& binder, OperatorPointer& plan);

}  // namespace splitplan
