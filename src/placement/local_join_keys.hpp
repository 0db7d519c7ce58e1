// Evaluates the local side of a hybrid join's conditions before the upload.
#pragma once

#include <duckdb/planner/binder.hpp>

namespace splitplan {

/// Rewrites `remote.key = f(local.a, local.b)` to read a column that the local child computes. The operands then stay
/// on the client, `f` can be a client-only function, and the cluster can use the column as a key set.
void ComputeJoinKeysLocally(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

}  // namespace splitplan
