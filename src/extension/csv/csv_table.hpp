// The first pass of read_csv and COPY FROM: the files, columns and types of one call.
#pragma once

#include <duckdb/common/multi_file/multi_file_list.hpp>
#include <duckdb/common/multi_file/multi_file_options.hpp>
#include <duckdb/common/multi_file/multi_file_reader.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_reader_options.hpp>
#include <duckdb/function/table_function.hpp>

#include "ingest/csv/file_profile.hpp"

namespace splitplan {

inline constexpr const char* kKeepSummaryRowsOption = "keep_summary_rows";

struct CsvCallOptions {
    duckdb::CSVReaderOptions reader;
    duckdb::MultiFileOptions files;
    bool keeps_summary_rows = false;
};

/// One column of the call in one file.
struct CsvFileColumn {
    std::optional<size_t> field_index;
    ColumnReading reading;
    duckdb::Value constant;  ///< Used without `field_index`: a file name, a Hive value or NULL.
};

struct CsvTableFile {
    ProfiledCsv csv;
    std::vector<std::string> names;  ///< Of its fields.
    bool has_header = false;
    std::vector<CsvFileColumn> columns;
};

struct CsvTable final : duckdb::TableFunctionData {
    /// A prepared statement must see an edit of a file.
    [[nodiscard]] bool SupportStatementCache() const override { return false; }

    /// Returns the message for reading a column that has several readings as `types[column_index]`, or "".
    [[nodiscard]] std::string DescribeAmbiguity(size_t column_index) const;
    /// Returns a sentence for each column whose type can surprise.
    [[nodiscard]] std::vector<std::string> ListHints() const;

    std::vector<std::unique_ptr<CsvTableFile>> files;
    CsvNotation notation;
    duckdb::vector<std::string> names;
    duckdb::vector<duckdb::LogicalType> types;
    std::vector<bool> is_type_stated;  ///< By an option, or by the target of an INSERT.
    duckdb::MultiFileReaderBindData file_columns;
};

/// Returns nullptr if only DuckDB's scanner has an option of the call.
/// Throws duckdb::Exception.
duckdb::unique_ptr<CsvTable> TryReadCsvTable(duckdb::ClientContext& context, const duckdb::Value& paths,
                                             CsvCallOptions options);

[[noreturn]] void ThrowCsvError(std::string_view message);

}  // namespace splitplan
