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

/// The rows are immutable and belong to no DuckDB instance. Derived structures are built on first use. Thread-safe.
class InputRelation {
public:
    /// Throws INVALID_BATCH, and LIMIT_EXCEEDED for more than kMaxColumnRowCount rows.
    InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const std::vector<std::string>& batches);
    explicit InputRelation(const duckdb::ColumnDataCollection& rows);

    [[nodiscard]] const duckdb::vector<duckdb::LogicalType>& GetTypes() const { return types_; }
    [[nodiscard]] uint64_t GetRowCount() const { return row_count_; }
    /// Includes the derived structures built so far.
    [[nodiscard]] uint64_t GetMemoryBytes() const;
    /// Makes `chunk` reference up to STANDARD_VECTOR_SIZE rows from `first_row`, a multiple of that size.
    void ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const;
    /// Returns one column of ReadChunk.
    [[nodiscard]] duckdb::Vector SliceColumn(uint32_t column_index, uint64_t first_row) const;

    /// Every key column must satisfy KeyIndex::SupportsType. The result lives as long as the relation.
    [[nodiscard]] const KeyIndex& GetKeyIndex(const std::vector<uint32_t>& key_columns) const;
    /// Returns the value of a column for each entry of GetKeyIndex(`key_columns`).
    [[nodiscard]] std::shared_ptr<const EncodedColumn> GetIndexedColumn(const std::vector<uint32_t>& key_columns,
                                                                        uint32_t column_index) const;

private:
    explicit InputRelation(const duckdb::vector<duckdb::LogicalType>& types);
    void AppendChunk(duckdb::DataChunk& chunk);

    duckdb::vector<duckdb::LogicalType> types_;
    duckdb::vector<duckdb::Vector> columns_;
    uint64_t row_count_ = 0;
    uint64_t column_bytes_ = 0;
    mutable MemoryCache<KeyIndex> key_indexes_{UINT64_MAX};
    mutable MemoryCache<EncodedColumn> indexed_columns_{UINT64_MAX};
};

}  // namespace splitplan
