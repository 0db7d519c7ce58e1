// Adapts a parse tree to what PostgreSQL's clients mean by it.
#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <span>

namespace splitplan {

struct RewriteOptions {
    std::string database_name;  ///< The one that the client has connected to.
    /// A query of the catalog gets PostgreSQL's meaning of ~, LIKE and set-returning functions.
    bool reads_catalog = false;
    std::span<const duckdb::Value> values;  ///< Of the parameters, if they are known.
};

/// Returns true if `statement` reads a view of pg_catalog or information_schema.
bool ReadsCatalog(const duckdb::SQLStatement& statement);

/// In every statement, it resolves the names of the database, of files and of pg_catalog's objects, and reads the text
/// of an array in a cast or after `= ANY`.
void RewriteQuery(duckdb::SQLStatement& statement, const RewriteOptions& options);

}  // namespace splitplan
