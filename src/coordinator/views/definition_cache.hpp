// The analyzed definitions of materialized views, shared by the whole process.
#pragma once

#include <memory>

#include <duckdb/main/database.hpp>

#include "planner/views/view_definition.hpp"

namespace splitplan {

/// Returns the result of AnalyzeView, and throws its errors. Thread-safe.
std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const std::string& query,
                                                               const proto::TableSchema& base_table);

/// Returns the DuckDB instance that binds the SQL of views. Thread-safe.
std::shared_ptr<duckdb::DuckDB> GetViewDatabase();

}  // namespace splitplan
