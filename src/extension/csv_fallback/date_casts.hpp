// Finds the dates of a CSV file that DuckDB detects as text, and whose cast would fail only when the query runs.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Makes casts of such a column parse its dates, or gives the column the date type if CsvColumnUses calls for it.
void RegisterDateCastInspection(duckdb::DatabaseInstance& database);

}  // namespace splitplan
