// Explains binder errors that come from how a CSV file was saved, such as sum(VARCHAR) on decimal commas.
#pragma once

#include <duckdb/common/error_data.hpp>
#include <duckdb/function/table_function.hpp>

namespace splitplan {

/// Records a call of the CSV reader until its statement ends. It does no I/O.
void RecordCsvCall(duckdb::ClientContext& context, const duckdb::TableFunctionBindInput& input);

/// If `error` is a binder error and a recorded file needs a reader option, throws `error` with hints that name it.
void RethrowWithCsvHints(duckdb::ClientContext& context, const duckdb::ErrorData& error);

}  // namespace splitplan
