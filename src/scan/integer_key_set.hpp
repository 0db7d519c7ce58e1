// An immutable set of 64-bit keys that maps each key to its rank.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "scan/kernels.hpp"
#include "scan/lazy_value.hpp"
#include "scan/number_table.hpp"

namespace splitplan {

/// Dense keys are held in a bitmap with ranks, sparse keys in a hash table behind a Bloom filter. Thread-safe.
class IntegerKeySet {
public:
    using KeyConsumer = std::function<void(std::span<const int64_t> keys)>;
    using KeySource = std::function<void(const KeyConsumer& consume)>;

    /// `source` yields at most `max_key_count` keys within `bounds`, in any order and with duplicates.
    IntegerKeySet(ValueRange bounds, uint64_t max_key_count, const KeySource& source, const BuildScheduler& scheduler);

    /// Writes the rank of each of at most kVectorSize `keys`, or kNoMatch.
    void LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const;
    /// Returns the number of keys that are at most `value`.
    [[nodiscard]] uint32_t CountKeysThrough(int64_t value) const;
    [[nodiscard]] uint32_t GetKeyCount() const { return key_count_; }
    /// A dense set lists its keys on the first call.
    [[nodiscard]] std::span<const int64_t> GetSortedKeys() const;
    /// Bit i stands for the key `GetBitmapBase() + i`. Empty if the keys are sparse.
    [[nodiscard]] std::span<const RankWord> GetBitmap() const { return bitmap_; }
    [[nodiscard]] int64_t GetBitmapBase() const { return bounds_.minimum; }
    /// Includes the result of GetSortedKeys.
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    void BuildBitmap(const KeySource& source);
    void BuildHashTable(const KeySource& source, const BuildScheduler& scheduler);
    void LookUpSparseKeys(std::span<const int64_t> keys, uint32_t* ranks) const;

    ValueRange bounds_;
    uint32_t key_count_ = 0;
    mutable std::once_flag keys_listed_;
    mutable std::vector<int64_t> sorted_keys_;
    std::vector<RankWord> bitmap_;
    NumberTable sparse_ranks_;
    std::vector<RankWord> bloom_filter_;
};

}  // namespace splitplan
