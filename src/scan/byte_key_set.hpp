// A set of byte strings that numbers them in order of insertion.
#pragma once

#include "scan/string_table.hpp"

namespace splitplan {

/// Its const methods are thread-safe. A call takes at most kVectorSize keys.
class ByteKeySet {
public:
    explicit ByteKeySet(size_t max_key_count);

    void InsertKeys(std::span<const std::string_view> keys);
    /// Sets `numbers[indexes[i]]` to the number of `keys[i]`, or to kNoMatch.
    void LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const;
    /// Writes the indexes of the `fingerprints` that can belong to a key, and returns their count. It overwrites
    /// `fingerprints`.
    size_t SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const;
    [[nodiscard]] uint32_t GetKeyCount() const { return keys_.GetEntryCount(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const {
        return keys_.GetMemoryBytes() + std::span(fingerprint_bitmap_).size_bytes();
    }

private:
    StringTable keys_;
    std::vector<RankWord> fingerprint_bitmap_;
};

}  // namespace splitplan
