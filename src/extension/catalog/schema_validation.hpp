// Handles statements that were bound to cached schemas that have since changed.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Returns true if the unoptimized `plan` refers to every column of a remote table, as SELECT * does. Such a plan
/// cannot be carried over to a schema with more columns.
bool BindsEveryColumn(duckdb::LogicalOperator& plan);

/// Throws SCHEMA_CHANGED if the statement being planned used outdated schemas. ConnectionState then rebinds it.
void RequireCurrentSchemas(duckdb::ClientContext& context);

/// Makes the running statement read the snapshot whose schemas it checks, in every warehouse that it has used.
void PinOpenWarehouses(duckdb::ClientContext& context);

/// Returns true if `statement` was bound to a schema that is known to be outdated, or can depend on one that no
/// coordinator would check, as with DESCRIBE.
bool HasUncheckedSchemas(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement);

/// Rebinds the scans of `remote_plan` to the current schemas of the warehouse of `fragment`, after a coordinator has
/// refused it. Returns false, and changes nothing, unless the running statement means the same under both schemas.
bool TryRebindScans(duckdb::ClientContext& context, const RemoteFragment& fragment,
                    duckdb::LogicalOperator& remote_plan);

}  // namespace splitplan
