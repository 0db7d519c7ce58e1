// A set of byte strings that numbers them in order of insertion.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "scan/kernels.hpp"

namespace splitplan {

/// Thread-safe after FinishKeys.
class ByteKeySet {
public:
    void InsertKey(std::string_view key);
    /// Must follow the last insertion.
    void FinishKeys();

    /// Sets `numbers[indexes[i]]` to the number of `keys[i]`, or to kNoMatch.
    void LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const;
    /// Writes the indexes of the `fingerprints` that can belong to a key, and returns their count. It overwrites
    /// `fingerprints`.
    size_t SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const;
    [[nodiscard]] uint32_t GetKeyCount() const { return numbers_.size(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return memory_bytes_; }

private:
    absl::flat_hash_map<std::string, uint32_t> numbers_;
    std::vector<RankWord> fingerprint_bitmap_;
    uint64_t memory_bytes_ = 0;
};

}  // namespace splitplan
