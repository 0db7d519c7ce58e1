// Finds the dates of a CSV file that DuckDB detects as text, and whose cast would fail only when the query runs.
#pragma once

#include <duckdb/main/database.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Makes casts of such a column parse its dates, or gives the column the date type if CsvColumnUses calls for it.
void RegisterDateCastInspection(duckdb::DatabaseInstance& database);

/// Gives such columns of the bound `plan` the date type in the statement's rebind. Must be called if an error that
/// requests the rebind prevents the inspection of `plan`, because DuckDB plans a statement at most twice.
void EnableDateFormats(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// Must precede the rebind of `statement`. Keeps its columns as text if the date type contradicts the stored types of a
/// view. Their casts are still parsed.
void KeepViewTypes(duckdb::ClientContext& context, const duckdb::SQLStatement& statement);

}  // namespace splitplan
