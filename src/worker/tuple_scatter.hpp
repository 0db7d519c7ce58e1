// Divides rows into partitions as packed tuples, with one store per word instead of one per column.
#pragma once

#include <functional>
#include <memory>

#include "bridge/tuple_batch.hpp"
#include "worker/column_codes.hpp"

namespace splitplan {

using BatchConsumer = std::function<void(uint32_t partition_index, std::string batch)>;

/// All pending tuples share one layout. A chunk that it cannot hold flushes them and starts another. Not thread-safe.
class TupleScatter {
public:
    /// Each type must satisfy CanEncodeAsTuples.
    TupleScatter(const duckdb::vector<duckdb::LogicalType>& types, uint32_t partition_count,
                 const BatchConsumer& consume_batch);

    /// Returns false, and appends no row, if a string does not fit in its column's dictionary.
    bool TryAppendChunk(duckdb::DataChunk& chunk, const uint32_t* partitions);
    void FlushPartitions();

private:
    struct Column {
        std::unique_ptr<ShortStringDictionary> dictionary;  ///< Of a VARCHAR.
        ValueBounds chunk_bounds;
        ValueBounds bounds;     ///< Of the rows that the layout is chosen for.
        uint8_t bit_count = 0;  ///< It never falls, so the number of layouts that last for few rows is bounded.
    };

    struct Cursor {
        char* next = nullptr;
        uint64_t free_row_count = 0;
    };

    /// Packs the chunk's columns into `words_`, and sets their `chunk_bounds`. Returns false as TryAppendChunk does.
    bool TryPackChunk(duckdb::DataChunk& chunk);
    [[nodiscard]] bool CanHoldChunk() const;
    void ChangeLayout();
    /// `kWordCount` is 0 for any number of words.
    template <size_t kWordCount>
    void ScatterWords(size_t row_count, const uint32_t* partitions);
    void FlushPartition(uint32_t partition_index);
    void ResetCursor(uint32_t partition_index);

    const BatchConsumer& consume_batch_;
    std::vector<Column> columns_;
    TupleLayout layout_;
    uint64_t layout_row_count_ = 0;  ///< The number of rows since the layout changed.
    std::vector<uint64_t> words_;
    std::vector<char> buffer_;  ///< Has `partition_bytes_` for each partition.
    size_t partition_bytes_ = 0;
    size_t batch_row_count_ = 0;
    std::vector<Cursor> cursors_;
};

}  // namespace splitplan
