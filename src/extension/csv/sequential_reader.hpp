// DuckDB's parallel CSV reader guesses where a row starts in each range of a file. A wrong guess silently drops rows or
// alters values, even in a file without quotes.
#pragma once

#include <duckdb/function/copy_function.hpp>
#include <duckdb/function/table_function.hpp>

namespace splitplan {

/// Makes `reader`, an overload of read_csv, read each file with one thread. Different files are still read in parallel.
void MakeReaderSequential(duckdb::TableFunction& reader);

/// Does the same for COPY FROM and IMPORT DATABASE. `copy` is the function of the format csv.
void MakeCopySequential(duckdb::CopyFunction& copy);

}  // namespace splitplan
