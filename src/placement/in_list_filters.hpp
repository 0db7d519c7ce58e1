// Moves ordinary predicates below the mark joins of the IN lists that the client must evaluate.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// DuckDB rewrites a long IN list to a mark join below its whole filter. If the list's operand calls a client-only
/// function, moves the predicates and IN lists that read only remote columns below that join.
void PushFiltersBelowClientInLists(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
