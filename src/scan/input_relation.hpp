// A decoded upload or broadcast, shared by a worker's tasks, with the key sets and join indexes derived from it.
#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <memory>
#include <string>
#include <vector>

#include "scan/encoded_column.hpp"
#include "scan/key_index.hpp"
#include "scan/memory_cache.hpp"

namespace splitplan {

/// The rows are immutable and belong to no DuckDB instance. Derived structures are built on first use and live as long
/// as the relation. Thread-safe.
class InputRelation {
public:
    /// Throws INVALID_BATCH, and LIMIT_EXCEEDED for more than kMaxColumnRowCount rows.
    InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const std::vector<std::string>& batches);
    explicit InputRelation(const duckdb::ColumnDataCollection& rows);

    [[nodiscard]] const duckdb::vector<duckdb::LogicalType>& GetTypes() const { return types_; }
    [[nodiscard]] uint64_t GetRowCount() const { return row_count_; }
    /// Includes the derived structures built so far.
    [[nodiscard]] uint64_t GetMemoryBytes() const;
    /// Resets the initialized `chunk` and fills it with up to STANDARD_VECTOR_SIZE rows from `first_row`.
    void ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const;
    [[nodiscard]] const std::shared_ptr<const EncodedColumn>& GetColumn(uint32_t index) const {
        return columns_.at(index);
    }

    /// Every key column must satisfy KeyIndex::SupportsType.
    [[nodiscard]] const KeyIndex& GetKeyIndex(const std::vector<uint32_t>& key_columns) const;
    /// Requires an index that is not unique.
    [[nodiscard]] const KeyRows& GetKeyRows(const std::vector<uint32_t>& key_columns) const;

private:
    using ChunkConsumer = std::function<void(duckdb::DataChunk& chunk)>;

    void EncodeColumns(const std::function<void(const ChunkConsumer& consume)>& produce_chunks);

    duckdb::vector<duckdb::LogicalType> types_;
    ColumnList columns_;
    uint64_t row_count_ = 0;
    uint64_t column_bytes_ = 0;
    mutable MemoryCache<KeyIndex> key_indexes_{UINT64_MAX};
    mutable MemoryCache<KeyRows> key_rows_{UINT64_MAX};
};

}  // namespace splitplan
