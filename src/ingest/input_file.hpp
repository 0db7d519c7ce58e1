// The CSV and Parquet files of a load.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "ingest/csv_options.hpp"
#include "ingest/csv_reader.hpp"

namespace splitplan {

/// A column of a file or of its Hive directories. Its SQL is over the columns of InputFile::BuildReaderSql.
struct InputColumn {
    std::string name;
    duckdb::LogicalType type = duckdb::LogicalTypeId::VARCHAR;  ///< As read.
    /// For a new table. SQLNULL if it is not known, as for a CSV column.
    duckdb::LogicalType default_type = duckdb::LogicalTypeId::SQLNULL;
    /// For a nested column without a default_type: `type`, but with SQLNULL wherever the file declares only NULLs.
    duckdb::LogicalType nested_type = duckdb::LogicalTypeId::SQLNULL;
    std::string decoding_sql;    ///< If not empty, the reader returns physical values, which this decodes.
    std::string nanosecond_sql;  ///< If not empty, it decodes them as TIMESTAMP_NS.

    bool operator==(const InputColumn&) const = default;
};

struct InputFile {
    std::string path;
    std::string original_path;  ///< Set if `path` can be a copy with another Parquet codec.
    bool is_csv = false;
    bool has_column_names = true;  ///< If false, columns are matched by position.
    bool is_written_by_duckdb = false;
    std::vector<std::string> column_names;  ///< Of the columns in the file.
    std::vector<InputColumn> columns;       ///< Those in the file, and then one for each of `partition_values`.
    std::vector<duckdb::Value> partition_values;
    std::shared_ptr<const CsvInput> csv;         ///< Set if `is_csv`.
    std::map<size_t, std::string> date_formats;  ///< By column index. See DetectDateFormats.

    /// Returns a FROM item that reads `paths`, which must have this file's format and columns. Its columns are named
    /// by GetInputColumnAlias, followed by `file_path` and `file_index`, which is an index into `paths`.
    [[nodiscard]] std::string BuildReaderSql(const std::vector<std::string>& paths) const;
};

std::string GetInputColumnAlias(size_t column_index);

/// Expands the patterns that are not file names, and returns each file once. A wildcard does not match hidden names
/// and `_temporary`. Throws INVALID_ARGUMENT unless each pattern matches regular files.
std::vector<std::string> ExpandInputPatterns(IngestSession& session, const std::vector<std::string>& patterns);

/// Reads the format and columns of a file. Throws INVALID_INPUT.
InputFile InspectInputFile(IngestSession& session, const std::string& path, const CsvOptions& options);

/// Returns `error` with the original paths of `files` in place of those of their copies.
Error RestoreOriginalPaths(const Error& error, const std::vector<InputFile>& files);

}  // namespace splitplan
