// A binding consumes the start of a pipe, and DuckDB opens the pipe again whenever it repeats the binding.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Makes a statement that opens a pipe again read it from the start, or fail if its start is no longer available.
void RegisterPipeReplay(duckdb::DatabaseInstance& database);

/// Tells the connection's pipes that the running statement will not be bound again.
void StopPipeRecording(duckdb::ClientContext& context);

}  // namespace splitplan
