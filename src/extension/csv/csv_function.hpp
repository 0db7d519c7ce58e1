// Gives read_csv and COPY FROM the reader of ingest/csv, which decides each column's type from all of its values.
#pragma once

#include <duckdb/common/error_data.hpp>
#include <duckdb/function/table_function.hpp>

#include <span>

namespace splitplan {

/// Replaces the functions of `database`. A call that needs DuckDB's scanner gets it in its binding.
void RegisterCsvFunctions(duckdb::DatabaseInstance& database);

/// Returns the overloads of read_csv and read_csv_auto.
std::vector<duckdb::TableFunction*> ListCsvFunctions(duckdb::DatabaseInstance& database);

/// Keeps `hints` about the types of a file's columns until the statement ends.
void RecordCsvHints(duckdb::ClientContext& context, std::span<const std::string> hints);

/// If `error` is a binder error and the statement has recorded hints, throws it with them.
void ThrowWithCsvHints(duckdb::ClientContext& context, const duckdb::ErrorData& error);

}  // namespace splitplan
