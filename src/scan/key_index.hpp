// An index on key columns of an input. It serves as the scan's key set and as the build side of lookup joins.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/common/types/string_heap.hpp>

#include "scan/encoded_column.hpp"
#include "scan/integer_key_set.hpp"

namespace splitplan {

class InputRelation;

using IntegerColumns = std::vector<const IntegerVector*>;

/// Numbers the distinct non-NULL keys with *ordinals*, which ascend with the key for one integer column. The rows that
/// have such a key, ordered by ordinal, are the index's *entries*. Immutable. Thread-safe.
class KeyIndex {
public:
    /// Returns true if the index compares values of `type` as DuckDB's joins do.
    static bool SupportsType(const duckdb::LogicalType& type);

    KeyIndex(const InputRelation& input, const std::vector<uint32_t>& key_columns);

    /// If true, probe with LookUpIntegers; otherwise with LookUpVectors. Both write ordinals or kNoMatch.
    [[nodiscard]] bool HasIntegerKeys() const { return has_integer_keys_; }
    void LookUpIntegers(const IntegerColumns& keys, size_t row_count, uint32_t* ordinals) const;
    /// `keys` must have the types of the key columns.
    void LookUpVectors(duckdb::DataChunk& keys, uint32_t* ordinals) const;
    /// Writes the indexes of the `fingerprints` that can belong to a key, and returns their count. It overwrites
    /// `fingerprints`. Requires one key column that is neither integer-ordered nor floating-point.
    size_t SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const;
    /// For each of the dictionary entries `codes` that is a key, sets `code_ordinals[code]`. Like SelectFingerprints.
    void LookUpEntries(const EncodedColumn& column, std::span<const uint32_t> codes,
                       std::span<uint32_t> code_ordinals) const;
    /// Requires one integer key column.
    [[nodiscard]] const IntegerKeySet& GetIntegerKeys() const { return integer_keys_; }

    [[nodiscard]] bool HasNullKeys() const { return has_null_keys_; }
    /// If true, an ordinal is also the index of its only entry.
    [[nodiscard]] bool IsUnique() const { return first_entries_.empty(); }
    /// `ordinal` can equal the key count. Requires a non-unique index.
    [[nodiscard]] uint32_t GetFirstEntry(uint32_t ordinal) const { return first_entries_[ordinal]; }
    /// Returns the input row of each entry.
    [[nodiscard]] std::span<const uint32_t> GetEntryRows() const { return entry_rows_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    /// The values of one column of a composite integer key.
    struct KeyDomain {
        int64_t minimum = INT64_MAX;
        int64_t maximum = INT64_MIN;

        [[nodiscard]] uint64_t GetRange() const { return static_cast<uint64_t>(maximum) - minimum; }
    };

    /// These return the ordinal of each row, and append the rows with a non-NULL key to `rows`.
    std::vector<uint32_t> IndexIntegers(const InputRelation& input, const std::vector<uint32_t>& key_columns,
                                        std::vector<uint32_t>& rows);
    std::vector<uint32_t> IndexBytes(const InputRelation& input, const std::vector<uint32_t>& key_columns,
                                     std::vector<uint32_t>& rows);
    /// Sets `domains_`. Returns false if their product does not fit in 63 bits.
    bool TryMeasureDomains(const InputRelation& input, const std::vector<uint32_t>& key_columns);
    /// Returns one integer per row. It is NULL if a column is NULL or outside its domain.
    const IntegerVector& PackKeys(const IntegerColumns& keys, size_t row_count, IntegerVector& buffer) const;
    [[nodiscard]] uint32_t FindOrdinal(std::string_view key) const;
    void OrderEntries(const std::vector<uint32_t>& rows, const std::vector<uint32_t>& ordinals, size_t key_count);

    bool has_integer_keys_ = false;
    bool has_null_keys_ = false;
    std::vector<KeyDomain> domains_;
    IntegerKeySet integer_keys_;
    duckdb::StringHeap key_heap_;
    absl::flat_hash_map<std::string_view, uint32_t> byte_key_ordinals_;
    std::vector<RankWord> fingerprint_bitmap_;
    std::vector<uint32_t> first_entries_;
    std::vector<uint32_t> entry_rows_;
};

}  // namespace splitplan
