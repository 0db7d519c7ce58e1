// Removes struct_update, which reads its arguments' aliases at run time. Plan rewrites do not preserve aliases.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Replaces each struct_update call by an equivalent struct_pack call. A call on a volatile struct remains and runs on
/// the client. Requires an active transaction.
void RewriteStructUpdates(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
