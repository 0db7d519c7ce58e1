// Row-group-level access to DuckDB's Parquet writer. Unlike COPY, it lets the caller encode row groups in parallel
// and then choose their order and the file that each goes to.
#pragma once

#include <duckdb/function/copy_function.hpp>

#include <filesystem>

#include "ingest/ingest_session.hpp"
#include "proto/table.pb.h"

namespace splitplan {

enum class DictionaryEncoding : uint8_t { kEnabled, kDisabled };

/// The Parquet schema and options of a table's segments. Thread-safe.
class ParquetEncoder {
public:
    ParquetEncoder(IngestSession& session, const proto::TableSchema& table, duckdb::vector<duckdb::LogicalType> types,
                   DictionaryEncoding dictionary_encoding);

    duckdb::unique_ptr<duckdb::ColumnDataCollection> CreateRowBuffer();
    /// The result can be appended to any ParquetFile of the same table.
    duckdb::unique_ptr<duckdb::PreparedBatchData> EncodeRowGroup(duckdb::unique_ptr<duckdb::ColumnDataCollection> rows);

    [[nodiscard]] const duckdb::vector<duckdb::LogicalType>& GetTypes() const { return types_; }

private:
    friend class ParquetFile;

    duckdb::unique_ptr<duckdb::GlobalFunctionData> OpenFile(const std::filesystem::path& path);

    duckdb::Connection connection_;
    duckdb::CopyFunction function_;
    duckdb::vector<duckdb::LogicalType> types_;
    duckdb::unique_ptr<duckdb::FunctionData> bind_data_;
    duckdb::unique_ptr<duckdb::GlobalFunctionData> encoding_state_;
};

/// A Parquet file that is being written. Not thread-safe.
class ParquetFile {
public:
    ParquetFile(ParquetEncoder& encoder, const std::filesystem::path& path);

    void AppendRowGroup(duckdb::PreparedBatchData& row_group);
    bool IsLargerThan(uint64_t byte_count);
    void WriteFooter();

private:
    ParquetEncoder& encoder_;
    duckdb::unique_ptr<duckdb::GlobalFunctionData> state_;
};

}  // namespace splitplan
