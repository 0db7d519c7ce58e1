// The two ways to scan a cacheable CSV file: from its cache entry, or through the reader.
#pragma once

#include <duckdb/execution/partition_info.hpp>
#include <duckdb/function/table_function.hpp>

#include "extension/file_cache/cache_entry.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// A call of the CSV reader on one local file.
struct CsvBindData final : duckdb::TableFunctionData {
    /// A prepared statement must check the file's version on every execution.
    [[nodiscard]] bool SupportStatementCache() const override { return false; }

    /// Binds the reader, which profiles the whole file, on first use. If `types` is empty, sets it and `names`;
    /// otherwise throws UNAVAILABLE if they no longer match the file. Not thread-safe.
    duckdb::FunctionData& BindReader(duckdb::ClientContext& context);

    duckdb::TableFunction reader;
    duckdb::vector<duckdb::Value> arguments;
    duckdb::named_parameter_map_t options;
    duckdb::unique_ptr<duckdb::FunctionData> reader_data;
    duckdb::vector<duckdb::LogicalType> types;
    duckdb::vector<std::string> names;

    std::filesystem::path file_path;
    std::filesystem::path entry_path;
    uint64_t cache_capacity_bytes = 0;
    proto::ParsedFileSchema schema;  ///< `file_version` is only a prefix until an entry is found or recording starts.
    std::unique_ptr<const CacheEntryReader> entry;  ///< Null unless an entry exists for `schema.file_version`.
    bool has_retyped_columns = false;  ///< The reader parses columns as other types, so the cache does not apply.
    bool is_recording_enabled = false;
    bool is_recorded = false;  ///< The last scan parsed all of `schema.file_version`, and published an entry.
    bool is_change_detection_armed = false;
    /// Implied by the filters above the scan. `column_id` is an index into `types`.
    std::vector<proto::ColumnRange> ranges;
};

/// One thread's position in a scan.
class CsvScanCursor : public duckdb::LocalTableFunctionState {
public:
    /// Leaves `output` empty at the end.
    virtual void ReadChunk(duckdb::ClientContext& context, duckdb::DataChunk& output) = 0;

    /// Orders the last chunk among those of all cursors. DuckDB calls it the batch index.
    uint64_t range_index = 0;
};

/// Thread-safe.
class CsvScan : public duckdb::GlobalTableFunctionState {
public:
    virtual duckdb::unique_ptr<CsvScanCursor> CreateCursor(duckdb::ExecutionContext& context) = 0;
    [[nodiscard]] virtual double GetProgressPercent(duckdb::ClientContext& context) const = 0;
};

/// Returns nullptr unless `data.entry` holds all of `column_ids`.
duckdb::unique_ptr<CsvScan> TryCreateCachedScan(const CsvBindData& data,
                                                const duckdb::vector<duckdb::column_t>& column_ids);

/// If recording is enabled and the scan reaches the end of an unchanged file, it replaces the file's cache entry with
/// one that holds both `column_ids` and the columns of the old entry.
duckdb::unique_ptr<CsvScan> CreateParsingScan(duckdb::ClientContext& context, CsvBindData& data,
                                              const duckdb::vector<duckdb::column_t>& column_ids);

}  // namespace splitplan
