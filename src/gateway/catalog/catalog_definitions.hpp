// Replaces DuckDB's pg_catalog and information_schema with the definitions of the two .sql files.
#pragma once

#include <duckdb/main/database.hpp>

#include <string_view>

namespace splitplan {

/// An entry is created when a statement first names it. DuckDB's entries remain where the files have none.
void RegisterCatalogDefinitions(duckdb::DatabaseInstance& database);

/// Both return true if pg_catalog.sql defines `name`.
bool IsCatalogRelation(std::string_view name);
bool IsCatalogMacro(const std::string& name);

}  // namespace splitplan
