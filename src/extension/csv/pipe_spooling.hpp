// DuckDB opens a file again whenever it repeats a binding, and a CSV file is read twice. A pipe can be read only once.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Makes the first reader of a pipe copy it to a temporary file, which later readers open instead. The copy of a named
/// pipe ends with its statement. That of an anonymous pipe, which has no next writer, ends when the pipe is closed.
void RegisterPipeSpooling(duckdb::DatabaseInstance& database);

}  // namespace splitplan
