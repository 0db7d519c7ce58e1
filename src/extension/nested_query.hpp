// Runs a query on behalf of a statement that occupies its own connection.
#pragma once

#include <duckdb/main/connection.hpp>

namespace splitplan {

/// Returns the rows of `statement`, which runs on `connection` with the plan settings of `context`, until `context` is
/// interrupted.
duckdb::unique_ptr<duckdb::ColumnDataCollection> RunNestedQuery(duckdb::ClientContext& context,
                                                                duckdb::Connection& connection,
                                                                duckdb::unique_ptr<duckdb::SQLStatement> statement);

}  // namespace splitplan
