// Spares DuckDB's sniffer the search through 72 dialects when its outcome is certain. See journal/client-cpu.md.
#pragma once

#include <duckdb/function/table_function.hpp>

#include <filesystem>

namespace splitplan {

/// Returns the reader options for the dialect that the sniffer would detect in a call without options. Returns none
/// unless every line of the sniffer's sample has the same line ending, the same nonzero count of one delimiter, and no
/// other character that a dialect could interpret.
duckdb::named_parameter_map_t FindDialectHint(const std::filesystem::path& path);

/// Equivalent to binding `input`, a call of DuckDB's CSV reader on the regular file `path`.
duckdb::unique_ptr<duckdb::FunctionData> BindWithDialectHint(duckdb::ClientContext& context,
                                                             duckdb::TableFunctionBindInput& input,
                                                             const std::filesystem::path& path,
                                                             duckdb::vector<duckdb::LogicalType>& types,
                                                             duckdb::vector<std::string>& names);

}  // namespace splitplan
