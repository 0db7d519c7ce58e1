// Finds the dates of a CSV file that DuckDB detects as text, and whose cast would fail only when the query runs.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Enables the CsvFallback of each file with a text column that a statement casts to a date or timestamp.
void RegisterDateCastInspection(duckdb::DatabaseInstance& database);

}  // namespace splitplan
