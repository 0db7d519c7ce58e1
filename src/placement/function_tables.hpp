// Keeps an operator in the cluster although it calls a client-only function, if that function reads only local columns.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "placement/column_origins.hpp"

namespace splitplan {

/// Returns true if TabulateClientFunctions can remove every client-only function from `expression`.
bool CanTabulateFunctions(duckdb::ClientContext& context, const ColumnOrigins& origins,
                          const duckdb::Expression& expression);

/// Replaces each such call that would keep a filter, an aggregate or a limit on the client with a join to a table of
/// its results. The cluster first finds the distinct arguments in a copy of the operator's input, so the function sees
/// no argument that it would not see otherwise, and its errors stay unchanged. Without `can_upload_values`, this is
/// limited to the operators for which opaque ids suffice. For a call in a correlated subquery, a copy of the outer rows
/// replaces the DELIM_GET operators first.
void TabulateClientFunctions(duckdb::Binder& binder, OperatorPointer& plan, bool can_upload_values);

}  // namespace splitplan
