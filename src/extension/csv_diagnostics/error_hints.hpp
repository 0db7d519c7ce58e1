// Explains binder errors that come from how a CSV file was saved, such as sum(VARCHAR) on decimal commas.
#pragma once

#include <duckdb/common/error_data.hpp>
#include <duckdb/function/table_function.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include "duckdb_compat/variable_binding.hpp"

namespace splitplan {

/// Records a call of the CSV reader until its statement ends. It does no I/O.
void RecordCsvCall(duckdb::ClientContext& context, const duckdb::TableFunctionBindInput& input);

/// Acts if `error` is a binder error and a recorded file needs a reader option. Returns true if the statement should be
/// bound again with a CsvFallback. If no such file has one, throws `error` with hints that name the options.
bool HandleCsvBinderError(duckdb::ClientContext& context, const duckdb::ErrorData& error);

/// Binds `statement` with `parameters`, and passes a binder error to HandleCsvBinderError, or the plan to
/// EnableDateFormats. Throws any other error.
void DetectCsvBinderError(duckdb::ClientContext& context, const duckdb::SQLStatement& statement,
                          const ParameterValues& parameters);

}  // namespace splitplan
