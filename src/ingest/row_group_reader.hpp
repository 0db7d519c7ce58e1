// Sorts rows into a table's layout and cuts them into row groups.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "ingest/partition_counter.hpp"
#include "ingest/sort_key.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// Consecutive rows of one partition.
struct RowGroupRows {
    std::vector<duckdb::unique_ptr<duckdb::DataChunk>> chunks;
    duckdb::Value partition_value;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;                ///< Uncompressed.
    bool has_negative_zero_or_nan = false;  ///< Whether a zero or a NaN has its sign bit set.

    void AddChunk(duckdb::unique_ptr<duckdb::DataChunk> chunk);
};

/// Cuts chunks, whose last column is a partition value by which they are sorted, into row groups. Not thread-safe.
class PartitionSplitter {
public:
    /// Returns a chunk with rows, or null at the end.
    using ReadChunk = std::function<duckdb::unique_ptr<duckdb::DataChunk>()>;

    explicit PartitionSplitter(ReadChunk read_chunk) : read_chunk_(std::move(read_chunk)) {}

    /// Adds a chunk to `rows`. Returns false instead if their partition has ended or they have reached either limit.
    bool ExtendRowGroup(RowGroupRows& rows, uint64_t max_row_count, uint64_t max_byte_count);

private:
    duckdb::unique_ptr<duckdb::DataChunk> TakeRows(uint64_t row_count);

    ReadChunk read_chunk_;
    bool is_at_end_ = false;
    duckdb::unique_ptr<duckdb::DataChunk> chunk_;
    uint32_t chunk_offset_ = 0;  ///< Of the first row of `chunk_` that is in no row group yet.
};

/// Returns the share of the first rows' memory that is not the text of strings. Returns 1 if the query fails.
double MeasureFixedSizeShare(IngestSession& session, const std::string& source_sql);

/// Throws LIMIT_EXCEEDED for too many partitions, and duckdb::Exception if the query fails. Not thread-safe.
class RowGroupReader {
public:
    /// `source_sql` is a query that returns the columns of `table`, with their names and types.
    RowGroupReader(IngestSession& session, const proto::TableSchema& table, const RunSortKey& sort_key,
                   const std::string& source_sql, uint64_t max_partition_count, uint64_t queued_bytes_per_thread,
                   const std::stop_token& stop_token);

    /// Reads until the partition ends or either limit is reached; the last chunk can exceed a limit.
    /// Returns nullopt after the last row.
    std::optional<RowGroupRows> ReadRowGroup(uint64_t max_row_count, uint64_t max_byte_count);

private:
    duckdb::unique_ptr<duckdb::DataChunk> FetchChunk();

    PartitionCounter partition_counter_;
    duckdb::Connection connection_;
    std::stop_callback<std::function<void()>> stop_callback_;
    duckdb::unique_ptr<duckdb::QueryResult> result_;
    PartitionSplitter splitter_{[this] { return FetchChunk(); }};
};

}  // namespace splitplan
