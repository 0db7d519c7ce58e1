// The query that reads the files of a load as rows of a table.
#pragma once

#include "ingest/input_file.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// The names of the types that the user gave, by column name.
using DeclaredTypes = duckdb::case_insensitive_map_t<std::string>;

/// Returns a query with the columns of `table`. It fails, naming the file, column and value, on a value that the
/// column's type cannot hold exactly. Throws SCHEMA_MISMATCH unless each file has the table's columns, in any order.
std::string BuildInputQuery(IngestSession& session, const proto::TableSchema& table,
                            const std::vector<InputFile>& files, const CsvOptions& options, bool allows_missing_columns,
                            const DeclaredTypes& declared_types = {});

/// Returns the ids of the columns of `table` that `file` has.
std::vector<uint32_t> ListInputColumnIds(const proto::TableSchema& table, const InputFile& file);

/// Returns true if `error` is the failure of BuildInputQuery's query on such a value.
bool IsInexactValueError(const Error& error);

/// Returns a query with the column names of `table` that has the text of each such value, and NULL for the others.
std::string BuildInexactValueQuery(IngestSession& session, const proto::TableSchema& table,
                                   const std::vector<InputFile>& files, const CsvOptions& options);

}  // namespace splitplan
