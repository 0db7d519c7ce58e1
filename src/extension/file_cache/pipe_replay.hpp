// A binding consumes the start of a pipe, and DuckDB opens the pipe again whenever it repeats the binding.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Makes each reader of a pipe read one writer from the start, or fail if that start is no longer available.
void RegisterPipeReplay(duckdb::DatabaseInstance& database);

}  // namespace splitplan
