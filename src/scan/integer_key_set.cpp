#include "scan/integer_key_set.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// A bitmap is used if it takes at most 1 MiB or 32 bytes per key, and bit indexes fit in 31 bits.
constexpr uint64_t kSmallBitmapBits = 1 << 22;
constexpr uint64_t kMaxBitmapBitsPerKey = 128;
constexpr uint64_t kMaxBitmapBits = 1 << 30;
constexpr uint64_t kBloomBitsPerKey = 16;

}  // namespace

IntegerKeySet::IntegerKeySet(std::span<const int64_t> keys) {
    if (!keys.empty()) {
        const auto [minimum, maximum] = std::ranges::minmax(keys);
        const uint64_t range = static_cast<uint64_t>(maximum) - minimum;
        if (range <= std::clamp(keys.size() * kMaxBitmapBitsPerKey, kSmallBitmapBits, kMaxBitmapBits)) {
            BuildBitmap(keys, minimum, range);
            return;
        }
    }
    BuildHashTable(keys);
}

void IntegerKeySet::BuildBitmap(std::span<const int64_t> keys, int64_t minimum, uint64_t range) {
    bitmap_.resize(((range + 1) / 32) + 1);
    for (const int64_t key : keys) {
        const auto bit = static_cast<uint64_t>(key - minimum);
        bitmap_[bit / 32].bits |= 1U << (bit % 32);
    }
    uint32_t key_count = 0;
    for (RankWord& word : bitmap_) {
        word.rank = key_count;
        key_count += std::popcount(word.bits);
    }
    sorted_keys_.resize(key_count);
    VectorArray<uint32_t> ranks;
    for (size_t begin = 0; begin < keys.size(); begin += kVectorSize) {
        const auto slice = keys.subspan(begin, std::min(kVectorSize, keys.size() - begin));
        LookUpRanks(slice, minimum, bitmap_, ranks.data());
        for (size_t index = 0; index < slice.size(); ++index) {
            sorted_keys_[ranks[index]] = slice[index];
        }
    }
}

void IntegerKeySet::BuildHashTable(std::span<const int64_t> keys) {
    sorted_keys_.assign(keys.begin(), keys.end());
    std::ranges::sort(sorted_keys_);
    sorted_keys_.erase(std::ranges::unique(sorted_keys_).begin(), sorted_keys_.end());
    sorted_keys_.shrink_to_fit();
    bloom_words_.resize(std::bit_ceil((sorted_keys_.size() * kBloomBitsPerKey / 64) + 1));
    bloom_shift_ = 64 - std::countr_zero(bloom_words_.size() * 64);
    sparse_ranks_.reserve(sorted_keys_.size());
    for (const int64_t key : sorted_keys_) {
        sparse_ranks_.emplace(key, sparse_ranks_.size());
        const uint64_t bit = GetBloomBit(key);
        bloom_words_[bit / 64] |= uint64_t{1} << (bit % 64);
    }
}

uint64_t IntegerKeySet::GetBloomBit(int64_t key) const {
    return (static_cast<uint64_t>(key) * 0x9E3779B97F4A7C15) >> bloom_shift_;  // Fibonacci hashing.
}

void IntegerKeySet::LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const {
    if (!bitmap_.empty()) {
        LookUpRanks(keys, sorted_keys_.front(), bitmap_, ranks);
        return;
    }
    for (size_t index = 0; index < keys.size(); ++index) {
        ranks[index] = kNoMatch;
        const uint64_t bit = GetBloomBit(keys[index]);
        if (((bloom_words_[bit / 64] >> (bit % 64)) & 1) != 0) {
            const auto entry = sparse_ranks_.find(keys[index]);
            ranks[index] = entry == sparse_ranks_.end() ? kNoMatch : entry->second;
        }
    }
}

uint64_t IntegerKeySet::GetMemoryBytes() const {
    return GetSortedKeys().size_bytes() + GetBitmap().size_bytes() + std::span(bloom_words_).size_bytes() +
           (sparse_ranks_.capacity() * (sizeof(*sparse_ranks_.begin()) + 1));
}

}  // namespace splitplan
