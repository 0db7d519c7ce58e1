// Evaluates expressions that read only one local input before the upload, so that their operands stay on the client.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "placement/remote_fragment.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

/// Moves expressions such as `upper(p.label)` from the operators of `fragment` into new
/// columns of `local_inputs`. A moved expression also sees the rows that a join drops, so one that DuckDB labels as
/// fallible is not moved, and the errors of the others are deferred. Unless `can_upload_values`, a comparison that ids
/// suffice for stays in the cluster.
void ComputeExpressionsLocally(duckdb::Binder& binder, RemoteFragment& fragment,
                               duckdb::vector<OperatorPointer>& local_inputs, bool can_upload_values);

}  // namespace splitplan
