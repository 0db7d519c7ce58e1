// Lets another connection run a plan on the local tables as one transaction sees them.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Replaces each scan of a local table in the unoptimized `plan` by the rows that the transaction of `context` sees, if
/// that transaction has changed the table's database.
void InlineUncommittedTables(duckdb::ClientContext& context, OperatorPointer& plan);

}  // namespace splitplan
