// The optimizer extension that splits every statement that reads a remote table.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

void RegisterHybridOptimizer(duckdb::DatabaseInstance& database);

}  // namespace splitplan
