// An immutable set of 64-bit keys that maps each key to its rank.
#pragma once

#include <functional>
#include <mutex>

#include "scan/kernels.hpp"
#include "scan/lazy_value.hpp"
#include "scan/number_table.hpp"

namespace splitplan {

/// Dense keys are held in a bitmap with ranks, sparse keys in a hash table behind a Bloom filter. Thread-safe.
class IntegerKeySet {
public:
    using KeyConsumer = std::function<void(std::span<const int64_t> keys)>;
    using KeySource = std::function<void(const KeyConsumer& consume)>;

    /// The bitmap of a wider range exceeds a core's cache, so sorting is cheaper than accessing it at random.
    static constexpr uint64_t kMaxUnsortedRange = 1 << 22;

    /// `source` yields at most `max_key_count` keys within `bounds`. They must strictly ascend if `bounds` is wider
    /// than kMaxUnsortedRange.
    IntegerKeySet(ValueRange bounds, uint64_t max_key_count, const KeySource& source, const BuildScheduler& scheduler);

    /// Writes the rank of each of at most kVectorSize `keys`, or kNoMatch.
    void LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const;
    /// Returns the number of keys that are at most `value`.
    [[nodiscard]] uint32_t CountKeysThrough(int64_t value) const;
    [[nodiscard]] uint32_t GetKeyCount() const { return key_count_; }
    /// A set with a narrow range lists its keys on the first call.
    [[nodiscard]] std::span<const int64_t> GetSortedKeys() const;
    /// Bit i stands for the key `GetBitmapBase() + i`. Empty if the keys are sparse.
    [[nodiscard]] std::span<const RankWord> GetBitmap() const { return bitmap_; }
    [[nodiscard]] int64_t GetBitmapBase() const { return bounds_.minimum; }
    /// Includes the result of GetSortedKeys.
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    void BuildBitmap(uint64_t max_key_count, const KeySource& source, const BuildScheduler& scheduler);
    void BuildHashTable(const KeySource& source, const BuildScheduler& scheduler);
    void LookUpSparseKeys(std::span<const int64_t> keys, uint32_t* ranks) const;

    ValueRange bounds_;
    uint32_t key_count_ = 0;
    mutable std::once_flag keys_listed_;
    mutable HugePageVector<int64_t> sorted_keys_;
    HugePageVector<RankWord> bitmap_;
    NumberTable sparse_ranks_;
    HugePageVector<RankWord> bloom_filter_;
};

}  // namespace splitplan
