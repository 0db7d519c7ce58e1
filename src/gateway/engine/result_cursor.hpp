// Reads the rows of a result in portions.
#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/main/query_result.hpp>

namespace splitplan {

/// Streams the rows from DuckDB, which stops the query while they are not fetched. Not thread-safe.
class ResultCursor {
public:
    ResultCursor(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::QueryResult> result);
    ResultCursor(const ResultCursor&) = delete;
    ResultCursor& operator=(const ResultCursor&) = delete;
    /// Cancels the query if it is still running.
    ~ResultCursor();

    [[nodiscard]] const duckdb::QueryResult& GetResult() const { return *result_; }

    /// Returns between 1 and `max_row_count` rows, which are valid until the next call, or nullptr at the end.
    /// After an error, every call throws it.
    duckdb::unique_ptr<duckdb::DataChunk> FetchRows(uint64_t max_row_count);

    /// Completes the query, because DuckDB runs one at a time. Rows beyond the memory limit go to the spill directory.
    void BufferRemainingRows();

private:
    duckdb::unique_ptr<duckdb::DataChunk> FetchChunk();

    duckdb::ClientContext& context_;
    duckdb::unique_ptr<duckdb::QueryResult> result_;
    bool is_finished_ = false;  ///< Whether `result_` has no more rows.
    std::exception_ptr error_;
    duckdb::unique_ptr<duckdb::ColumnDataCollection> buffer_;
    duckdb::ColumnDataScanState buffer_scan_;
    duckdb::unique_ptr<duckdb::DataChunk> chunk_;
    size_t chunk_offset_ = 0;
};

}  // namespace splitplan
