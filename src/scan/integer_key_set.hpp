// An immutable set of 64-bit keys that maps each key to its rank.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "scan/kernels.hpp"

namespace splitplan {

/// Dense keys are held in a bitmap with ranks, sparse keys in a hash table behind a Bloom filter. Thread-safe.
class IntegerKeySet {
public:
    /// `keys` can be in any order and have duplicates.
    explicit IntegerKeySet(std::span<const int64_t> keys = {});

    /// Writes the index of each key in GetSortedKeys, or kNoMatch.
    void LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const;
    [[nodiscard]] std::span<const int64_t> GetSortedKeys() const { return sorted_keys_; }
    /// Bit i stands for the smallest key plus i. Empty if the keys are sparse.
    [[nodiscard]] std::span<const RankWord> GetBitmap() const { return bitmap_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    void BuildBitmap(std::span<const int64_t> keys, int64_t minimum, uint64_t range);
    void BuildHashTable(std::span<const int64_t> keys);
    void LookUpSparseKeys(std::span<const int64_t> keys, uint32_t* ranks) const;

    std::vector<int64_t> sorted_keys_;
    std::vector<RankWord> bitmap_;
    absl::flat_hash_map<int64_t, uint32_t> sparse_ranks_;
    std::vector<RankWord> bloom_filter_;
};

}  // namespace splitplan
