// A decoded upload or broadcast, shared by a worker's tasks, with the key sets and join indexes derived from it.
#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "scan/code_array.hpp"
#include "scan/encoded_column.hpp"
#include "scan/key_index.hpp"
#include "scan/range_index.hpp"

namespace splitplan {

/// Fills `chunk` with the next rows of an input. Returns false at the end.
using ChunkReader = std::function<bool(duckdb::DataChunk& chunk)>;

/// The rows are immutable and belong to no DuckDB instance. Derived structures are built on first use and live as long
/// as the relation. Thread-safe.
class InputRelation {
public:
    /// Throws LIMIT_EXCEEDED for more than kMaxColumnRowCount rows.
    InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const ChunkReader& read_chunk,
                  const BuildScheduler& scheduler = {});
    explicit InputRelation(const duckdb::ColumnDataCollection& rows, const BuildScheduler& scheduler = {});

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
    [[nodiscard]] const KeyIndex& GetKeyIndex(const std::vector<uint32_t>& key_columns,
                                              const BuildScheduler& scheduler) const;
    /// Requires an index that is not unique.
    [[nodiscard]] const KeyRows& GetKeyRows(const std::vector<uint32_t>& key_columns,
                                            const BuildScheduler& scheduler) const;
    /// `key_columns` can be empty. Every bound's column must satisfy KeyIndex::SupportsType.
    [[nodiscard]] const RangeIndex& GetRangeIndex(const std::vector<uint32_t>& key_columns,
                                                  const std::vector<RangeBound>& bounds,
                                                  const BuildScheduler& scheduler) const;
    /// `column` must belong to this relation. See CodeArray for the other requirements.
    [[nodiscard]] const CodeArray& GetCodeArray(uint32_t key_column, const EncodedColumn& column,
                                                const BuildScheduler& scheduler) const;

private:
    struct KeyStructures {
        LazyValue<KeyIndex> index;
        LazyValue<KeyRows> rows;
        std::map<std::vector<RangeBound>, LazyValue<RangeIndex>> range_indexes;  ///< Guarded by `mutex_`.
        std::map<const EncodedColumn*, LazyValue<CodeArray>> code_arrays;        ///< Guarded by `mutex_`.
    };

    KeyStructures& GetKeyStructures(const std::vector<uint32_t>& key_columns) const;

    duckdb::vector<duckdb::LogicalType> types_;
    ColumnList columns_;
    uint64_t row_count_ = 0;
    uint64_t column_bytes_ = 0;
    mutable std::mutex mutex_;
    mutable std::map<std::vector<uint32_t>, KeyStructures> key_structures_;
};

}  // namespace splitplan
