// Adapts a parse tree to what PostgreSQL's clients mean by it.
#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <span>

namespace splitplan {

struct RewriteOptions {
    std::string database_name;  ///< The one that the client has connected to.
    /// A query of the catalog gets PostgreSQL's meaning of ~, LIKE, set-returning functions and casts to regclass.
    bool reads_catalog = false;
    std::span<const duckdb::Value> values;  ///< Of the parameters, if they are known.
};

/// In every statement, it resolves the names of the database, of files and of pg_catalog's objects, and reads the text
/// of an array in a cast or after `= ANY`.
void RewriteQuery(duckdb::SQLStatement& statement, const RewriteOptions& options);

}  // namespace splitplan
