// An index on key columns of an input. It serves as the scan's key set and as the build side of lookup joins.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <optional>

#include "scan/byte_key_set.hpp"
#include "scan/encoded_column.hpp"
#include "scan/integer_key_set.hpp"

namespace splitplan {

/// The rows of an input, grouped by key.
struct KeyRows {
    HugePageVector<uint32_t> offsets;  ///< By key id, with one more at the end: the start of the key's `rows`.
    HugePageVector<uint32_t> rows;

    [[nodiscard]] std::span<const uint32_t> GetRows(uint32_t key_id) const {
        return {rows.data() + offsets[key_id], rows.data() + offsets[key_id + 1]};
    }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return (offsets.size() + rows.size()) * sizeof(uint32_t); }
};

/// Maps each key without NULLs to a *key id*: its row if the index is unique, and otherwise a number below the row
/// count. Lookups yield kNoMatch for any other key. Immutable. Thread-safe.
///
/// A composite key is packed into one integer with a *digit* per column: the offset of a value in a narrow range, or
/// else its key id in the index of that column alone. Keys that do not fit are compared as byte strings.
class KeyIndex {
public:
    /// Returns true if the index compares values of `type` as DuckDB's joins do.
    static bool SupportsType(const duckdb::LogicalType& type);

    /// Returns the index of one key column, which must outlive the composite index.
    using ColumnIndexSource = std::function<const KeyIndex&(size_t key_column)>;

    /// Supplies the digits of the keys to look up. It calls `read_key_ids` if the column has a digit index.
    struct DigitReader {
        std::function<const IntegerVector&(size_t key_column)> read_integers;
        std::function<void(size_t key_column, uint32_t* key_ids)> read_key_ids;
    };

    KeyIndex(ColumnList key_columns, const ColumnIndexSource& get_column_index, const BuildScheduler& scheduler);

    /// If true, probe with LookUpIntegers or LookUpDigits; otherwise with LookUpVectors or LookUpEntries.
    [[nodiscard]] bool HasIntegerKeys() const { return byte_keys_ == nullptr; }
    /// Requires one key column.
    void LookUpIntegers(const IntegerVector& keys, size_t row_count, uint32_t* key_ids) const;
    void LookUpDigits(const DigitReader& reader, size_t row_count, uint32_t* key_ids) const;
    /// Returns nullptr if the digit is the column's value. Requires integer keys.
    [[nodiscard]] const KeyIndex* GetDigitIndex(size_t key_column) const { return digits_[key_column].index; }
    /// `keys` must have the types of the key columns.
    void LookUpVectors(duckdb::DataChunk& keys, uint32_t* key_ids) const;
    /// Writes the indexes into `entries` of those whose bytes LookUpEntries reads. Returns their count.
    size_t SelectCandidateEntries(const EncodedColumn& column, RowSelection entries, uint32_t* indexes) const;
    /// Looks up the selected dictionary entries of `column`. Requires one key column that is not floating-point.
    void LookUpEntries(const EncodedColumn& column, RowSelection entries, uint32_t* key_ids) const;

    /// Requires one integer key column.
    [[nodiscard]] const IntegerKeySet& GetIntegerKeys() const { return *integer_keys_; }
    /// Requires keys that are not integers.
    [[nodiscard]] const ByteKeySet& GetByteKeys() const { return *byte_keys_; }
    /// `number` is the rank of an integer key, the number of another key, or kNoMatch.
    [[nodiscard]] uint32_t GetKeyId(uint32_t number) const {
        return unique_rows_.empty() ? number : unique_rows_[std::min(number, keyed_row_count_)];
    }
    /// Writes the key ids of `count` consecutive numbers to a VectorArray.
    void GetKeyIds(uint32_t first_number, size_t count, uint32_t* key_ids) const;

    [[nodiscard]] uint32_t GetRowCount() const { return columns_[0]->GetRowCount(); }
    [[nodiscard]] bool IsEmpty() const { return keyed_row_count_ == 0; }
    [[nodiscard]] bool HasNullKeys() const { return keyed_row_count_ < GetRowCount(); }
    [[nodiscard]] bool IsUnique() const { return key_count_ == keyed_row_count_; }
    /// Returns the result of GroupRows if building the index produced it, or nullptr.
    [[nodiscard]] const KeyRows* FindKeyRows() const { return key_rows_.rows.empty() ? nullptr : &key_rows_; }
    /// Requires an index that is not unique.
    [[nodiscard]] KeyRows GroupRows(const BuildScheduler& scheduler) const;
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    struct Digit {
        const KeyIndex* index = nullptr;
        ValueRange range;
    };

    /// Returns the range of the packed keys, or nullopt if they do not fit in one integer.
    std::optional<ValueRange> ChooseDigits(const ColumnIndexSource& get_column_index);
    void BuildRowTable(ValueRange bounds, const BuildScheduler& scheduler);
    void BuildIntegerKeys(ValueRange bounds, const BuildScheduler& scheduler);
    /// `Entry` is an integer that holds a key's offset in `bounds` in its upper half and a row in its lower half.
    template <typename Entry>
    void BuildBySorting(ValueRange bounds, const BuildScheduler& scheduler);
    void BuildByteKeys(const BuildScheduler& scheduler);
    void BuildUniqueRows(const BuildScheduler& scheduler);

    /// Returns one integer per row. It is NULL if a digit is NULL or out of range.
    const IntegerVector& PackKeys(const DigitReader& reader, size_t row_count, IntegerVector& buffer) const;
    void ConvertToKeyIds(std::span<uint32_t> numbers) const;

    // These read the index's own rows.
    const IntegerVector& ReadPackedKeys(RowSelection selection, IntegerVector& buffer) const;
    void ReadKeyIds(RowSelection selection, uint32_t* key_ids) const;
    template <typename Function>
    void VisitKeyIds(const BuildScheduler& scheduler, const Function& visit) const;

    ColumnList columns_;
    std::vector<Digit> digits_;
    uint32_t keyed_row_count_ = 0;
    uint32_t key_count_ = 0;
    uint32_t key_id_count_ = 0;      ///< Every key id is smaller.
    uint64_t key_column_bytes_ = 0;  ///< Of a column that only `byte_keys_` holds.
    // One of these three holds the keys.
    std::unique_ptr<IntegerKeySet> integer_keys_;
    std::unique_ptr<ByteKeySet> byte_keys_;
    HugePageVector<uint32_t> row_table_;  ///< By packed key: its last row or kNoMatch. The last element is kNoMatch.
    /// By key number, then kNoMatch. Empty if the numbers are the key ids.
    HugePageVector<uint32_t> unique_rows_;
    KeyRows key_rows_;
};

}  // namespace splitplan
