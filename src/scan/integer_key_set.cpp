#include "scan/integer_key_set.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// A bitmap is used if it takes at most 1 MiB or 32 bytes per key, and bit indexes fit in 31 bits.
constexpr uint64_t kSmallBitmapBits = 1 << 22;
constexpr uint64_t kMaxBitmapBitsPerKey = 128;
constexpr uint64_t kMaxBitmapBits = 1 << 30;
constexpr uint64_t kBloomBitsPerKey = 16;
constexpr uint64_t kMinBloomBits = 1 << 14;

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
        SetBit(bitmap_, key - minimum);
    }
    for (size_t index = 0; index < bitmap_.size(); ++index) {
        bitmap_[index].rank = sorted_keys_.size();
        for (uint32_t bits = bitmap_[index].bits; bits != 0; bits &= bits - 1) {
            sorted_keys_.push_back(minimum + static_cast<int64_t>(index * 32) + std::countr_zero(bits));
        }
    }
}

void IntegerKeySet::BuildHashTable(std::span<const int64_t> keys) {
    sorted_keys_.assign(keys.begin(), keys.end());
    std::ranges::sort(sorted_keys_);
    sorted_keys_.erase(std::ranges::unique(sorted_keys_).begin(), sorted_keys_.end());
    sorted_keys_.shrink_to_fit();
    bloom_filter_.resize(
        std::clamp<uint64_t>(std::bit_ceil(sorted_keys_.size() * kBloomBitsPerKey), kMinBloomBits, kMaxBitmapBits) /
        32);
    sparse_ranks_.reserve(sorted_keys_.size());
    for (const int64_t key : sorted_keys_) {
        sparse_ranks_.emplace(key, sparse_ranks_.size());
        VectorArray<uint32_t> bits;
        HashKeys({&key, 1}, std::countr_zero(bloom_filter_.size() * 32), bits.data());
        SetBit(bloom_filter_, bits[0]);
    }
}

void IntegerKeySet::LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const {
    for (size_t begin = 0; begin < keys.size(); begin += kVectorSize) {
        const auto slice = keys.subspan(begin, std::min(kVectorSize, keys.size() - begin));
        if (bitmap_.empty()) {
            LookUpSparseKeys(slice, ranks + begin);
        } else {
            LookUpRanks(slice, sorted_keys_.front(), bitmap_, ranks + begin);
        }
    }
}

void IntegerKeySet::LookUpSparseKeys(std::span<const int64_t> keys, uint32_t* ranks) const {
    VectorArray<uint32_t> bits;
    VectorArray<uint32_t> indexes;
    HashKeys(keys, std::countr_zero(bloom_filter_.size() * 32), bits.data());
    const std::span candidates(
        indexes.data(), SelectCodesInBitmap({bits.data(), keys.size()}, kNoMatch, bloom_filter_, 0, indexes.data()));
    for (const uint32_t index : candidates) {
        sparse_ranks_.prefetch(keys[index]);
    }
    std::fill_n(ranks, keys.size(), kNoMatch);
    for (const uint32_t index : candidates) {
        const auto entry = sparse_ranks_.find(keys[index]);
        ranks[index] = entry == sparse_ranks_.end() ? kNoMatch : entry->second;
    }
}

uint64_t IntegerKeySet::GetMemoryBytes() const {
    return GetSortedKeys().size_bytes() + GetBitmap().size_bytes() + std::span(bloom_filter_).size_bytes() +
           (sparse_ranks_.capacity() * (sizeof(*sparse_ranks_.begin()) + 1));
}

}  // namespace splitplan
