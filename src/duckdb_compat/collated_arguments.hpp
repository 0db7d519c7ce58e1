// Keeps DuckDB 1.4.3's binder from merging aggregate calls that differ only in the collation of their argument.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// The merge precedes every pass, so this changes the catalog of `database`: the aggregates of strings for which
/// DISTINCT matters tag their argument with its collation. The optimizer removes the tag, and no value changes.
void RegisterCollationTags(duckdb::DatabaseInstance& database);

}  // namespace splitplan
