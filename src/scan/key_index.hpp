// An index on key columns of an input. It serves as the scan's key set and as the build side of lookup joins.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include "scan/byte_key_set.hpp"
#include "scan/encoded_column.hpp"
#include "scan/integer_key_set.hpp"

namespace splitplan {

using IntegerColumns = std::vector<const IntegerVector*>;

/// The rows of an input, grouped by key.
struct KeyRows {
    std::vector<uint32_t> offsets;  ///< By key id, with one more at the end: the start of the key's `rows`.
    std::vector<uint32_t> rows;

    [[nodiscard]] std::span<const uint32_t> GetRows(uint32_t key_id) const {
        return {rows.data() + offsets[key_id], rows.data() + offsets[key_id + 1]};
    }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return (offsets.size() + rows.size()) * sizeof(uint32_t); }
};

/// Maps each key without NULLs to a *key id*: its row if the index is unique, and otherwise a number below the count of
/// distinct keys. Lookups yield kNoMatch for any other key. Immutable. Thread-safe.
class KeyIndex {
public:
    /// Returns true if the index compares values of `type` as DuckDB's joins do.
    static bool SupportsType(const duckdb::LogicalType& type);

    explicit KeyIndex(ColumnList key_columns);

    /// If true, probe with LookUpIntegers; otherwise with LookUpVectors or LookUpEntries.
    [[nodiscard]] bool HasIntegerKeys() const { return integer_keys_ != nullptr; }
    void LookUpIntegers(const IntegerColumns& keys, size_t row_count, uint32_t* key_ids) const;
    /// `keys` must have the types of the key columns.
    void LookUpVectors(duckdb::DataChunk& keys, uint32_t* key_ids) const;
    /// Looks up the selected dictionary entries of `column`. Requires one key column that is not floating-point.
    void LookUpEntries(const EncodedColumn& column, RowSelection entries, uint32_t* key_ids) const;

    /// Requires one integer key column.
    [[nodiscard]] const IntegerKeySet& GetIntegerKeys() const { return *integer_keys_; }
    /// `number` is the rank of an integer key, the number of another key, or kNoMatch.
    [[nodiscard]] uint32_t GetKeyId(uint32_t number) const {
        return unique_rows_.empty() ? number : unique_rows_[number + 1];
    }

    [[nodiscard]] uint32_t GetRowCount() const { return columns_[0]->GetRowCount(); }
    [[nodiscard]] bool IsEmpty() const { return keyed_row_count_ == 0; }
    [[nodiscard]] bool HasNullKeys() const { return keyed_row_count_ < GetRowCount(); }
    [[nodiscard]] bool IsUnique() const { return GetKeyCount() == keyed_row_count_; }
    /// Requires an index that is not unique.
    [[nodiscard]] KeyRows GroupRows() const;
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    [[nodiscard]] uint32_t GetKeyCount() const {
        return integer_keys_ ? integer_keys_->GetKeyCount() : byte_keys_->GetKeyCount();
    }
    /// Returns the bounds of the results of PackKeys, or nullopt if the keys do not fit in one integer.
    [[nodiscard]] std::optional<ValueRange> FindPackedBounds() const;
    /// Returns one integer per row. It is NULL if a column is NULL or outside the range of its key column.
    const IntegerVector& PackKeys(const IntegerColumns& keys, size_t row_count, IntegerVector& buffer) const;
    void ConvertToKeyIds(std::span<uint32_t> numbers) const;

    // These pass the index's own rows to `visit`, in order.
    void VisitIntegers(const std::function<void(const IntegerVector& packed_keys, size_t row_count)>& visit) const;
    void VisitVectors(const std::function<void(duckdb::DataChunk& keys)>& visit) const;
    template <typename Function>
    void VisitKeyIds(const Function& visit) const;

    ColumnList columns_;
    uint32_t keyed_row_count_ = 0;
    std::unique_ptr<IntegerKeySet> integer_keys_;
    std::unique_ptr<ByteKeySet> byte_keys_;
    std::vector<uint32_t> unique_rows_;  ///< By key number plus 1, so that element 0 maps kNoMatch to itself.
};

}  // namespace splitplan
