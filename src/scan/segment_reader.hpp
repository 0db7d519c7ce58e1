// Transcodes Parquet column chunks into column images.
#pragma once

#include <duckdb/main/database.hpp>

#include <condition_variable>
#include <mutex>
#include <span>

#include "scan/column_image.hpp"
#include "scan/load_memory.hpp"
#include "scan/segment_file.hpp"

namespace duckdb {
class ParquetReader;
}

namespace splitplan {

/// One column of one row group of a segment.
struct ColumnChunkId {
    uint32_t row_group_index = 0;
    uint32_t column_id = 0;           ///< Can be kStatisticsColumnId.
    duckdb::LogicalType type;         ///< The Parquet values are cast to it.
    bool is_secondary_index = false;  ///< Names the column's secondary index, which only ColumnCache can load.
};

struct SegmentFooter;

/// Runs DuckDB's Parquet reader on a private instance. Thread-safe.
class SegmentReader {
public:
    /// At most `decoder_count` calls decode at a time; any number can wait for the object store. Up to
    /// `page_buffer_bytes` of their buffers and `footer_cache_bytes` of parsed footers are kept for later calls.
    SegmentReader(uint32_t decoder_count, uint64_t page_buffer_bytes, uint64_t footer_cache_bytes);

    /// A column that the segment lacks reads as NULL. Throws CORRUPT_OBJECT and the errors of ObjectStore and
    /// of `memory`.
    ColumnImage ReadColumn(SegmentFile& file, const ColumnChunkId& chunk_id, LoadMemory& memory);
    /// Passes the rows of a row group to `consume_rows`, with the file's columns at `column_indexes`, which must not be
    /// empty, in the types of the file. Also throws duckdb::Exception.
    void ReadRowGroup(SegmentFile& file, uint32_t row_group_index, std::span<const size_t> column_indexes,
                      const std::function<void(duckdb::DataChunk&)>& consume_rows);
    /// Returns the size of a column's pages in a row group after decompression. Also throws duckdb::Exception.
    uint64_t CountPageBytes(SegmentFile& file, uint32_t row_group_index, size_t column_index);
    /// Passes a reader of `file` that has decoded only the footer to `inspect`.
    void InspectFile(SegmentFile& file, const std::function<void(duckdb::ParquetReader&)>& inspect);

private:
    /// A free decoder goes to the waiting load with the lowest rank.
    void AcquireDecoder();
    void ReleaseDecoder();

    std::unique_ptr<duckdb::DuckDB> database_;
    MemoryCache<SegmentFooter> footers_;
    std::mutex mutex_;
    std::condition_variable decoder_released_;
    std::vector<const std::function<uint64_t()>*> waiting_ranks_;  ///< Empty while a decoder is free.
    uint32_t free_decoder_count_;
};

}  // namespace splitplan
