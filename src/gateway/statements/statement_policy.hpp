// Decides which of DuckDB's statements a connection can run.
#pragma once

#include <duckdb/parser/sql_statement.hpp>

namespace splitplan {

/// Throws for a statement that attaches a database, uses secrets or extensions, writes a file, or is of an unknown
/// type. The locked configuration refuses a SET.
void RequirePermittedStatement(const duckdb::SQLStatement& statement);

}  // namespace splitplan
