// A hash index on the dictionary entries of a column, which it does not copy.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "scan/encoded_column.hpp"
#include "scan/lazy_value.hpp"
#include "scan/number_table.hpp"

namespace splitplan {

/// The *number* of a key is the code of the first entry that holds it. A call takes at most kVectorSize keys.
/// Immutable. Thread-safe.
class ByteKeySet {
public:
    /// `column` must have the encoding kDictionary.
    ByteKeySet(std::shared_ptr<const EncodedColumn> column, const BuildScheduler& scheduler);

    /// Sets `numbers[indexes[i]]` to the number of `keys[i]`, or to kNoMatch.
    void LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const;
    /// Writes the number, or kNoMatch for NULL, of each selected row of the column.
    void ReadNumbers(RowSelection selection, uint32_t* numbers) const;
    /// Writes the indexes of the `fingerprints` that can belong to a key, and returns their count. It overwrites
    /// `fingerprints`.
    size_t SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const;
    /// Slower than SelectFingerprints, but compares all bits. Always true for a large set.
    [[nodiscard]] bool CanContainFingerprint(uint32_t fingerprint) const;

    /// Returns one for each entry.
    [[nodiscard]] PackedArray GetFingerprints() const { return column_->GetFingerprints(); }
    [[nodiscard]] uint32_t GetKeyCount() const { return key_count_; }
    /// Every number is smaller.
    [[nodiscard]] uint32_t GetEntryCount() const { return column_->GetFrame().null_code; }
    [[nodiscard]] uint64_t GetMemoryBytes() const {
        return numbers_.GetMemoryBytes() + std::span(entry_numbers_).size_bytes() +
               std::span(fingerprint_bitmap_).size_bytes();
    }

private:
    /// Writes the hash of each key, and loads the slot and the entry that its lookup will read into the CPU cache.
    void PrefetchKeys(std::span<const std::string_view> keys, uint32_t* hashes) const;
    void InsertEntries(uint32_t first_code, size_t count);

    std::shared_ptr<const EncodedColumn> column_;
    uint32_t key_count_ = 0;
    mutable std::once_flag fingerprints_listed_;
    mutable absl::flat_hash_set<uint32_t> fingerprints_;
    NumberTable numbers_;
    HugePageVector<uint32_t> entry_numbers_;  ///< By code, then kNoMatch for the code of NULL.
    HugePageVector<RankWord> fingerprint_bitmap_;
};

}  // namespace splitplan
