#include "scan/integer_key_set.hpp"

#include <hwy/cache_control.h>
#include <duckdb/common/types/hash.hpp>

#include <algorithm>

namespace splitplan {
namespace {

/// A bitmap is used if it takes at most 1 MiB or 32 bytes per key, and bit indexes fit in 31 bits.
constexpr uint64_t kMaxBitmapBitsPerKey = 128;
constexpr uint64_t kMaxBitmapBits = 1 << 30;
constexpr uint64_t kBloomBitsPerKey = 16;
constexpr uint64_t kMinBloomBits = 1 << 14;
constexpr size_t kMaxCapacityPerKey = 4;

/// Linear probing needs a stronger hash than HashKeys.
uint32_t HashKey(int64_t key) { return duckdb::MurmurHash64(key); }

}  // namespace

IntegerKeySet::IntegerKeySet(ValueRange bounds, uint64_t max_key_count, const KeySource& source,
                             const BuildScheduler& scheduler)
    : bounds_(bounds) {
    if (bounds.GetWidth() <= std::clamp(max_key_count * kMaxBitmapBitsPerKey, kMaxUnsortedRange, kMaxBitmapBits)) {
        BuildBitmap(max_key_count, source, scheduler);
    } else {
        sorted_keys_.reserve(max_key_count);
        BuildHashTable(source, scheduler);
    }
}

void IntegerKeySet::BuildBitmap(uint64_t max_key_count, const KeySource& source, const BuildScheduler& scheduler) {
    const size_t word_count = ((bounds_.GetWidth() + 1) / 32) + 1;
    bitmap_.reserve(word_count);
    const auto extend_bitmap = [&](size_t end_index) {
        VisitBlocks(end_index - bitmap_.size(), scheduler,
                    [&](size_t /*offset*/, size_t count) { bitmap_.resize(bitmap_.size() + count); });
    };
    size_t ranked_word_count = 0;
    const auto rank_words = [&](size_t end_index) {
        VisitBlocks(end_index - ranked_word_count, scheduler, [&](size_t /*offset*/, size_t count) {
            key_count_ = ComputeRanks(std::span(bitmap_).subspan(ranked_word_count, count), key_count_);
            ranked_word_count += count;
        });
    };
    // Sorted keys let each word be cleared, set and ranked while it is in the CPU cache. They are also listed now,
    // because GetSortedKeys cannot yield while it traverses a large bitmap.
    const bool is_sorted = bounds_.GetWidth() > kMaxUnsortedRange;
    sorted_keys_.reserve(is_sorted ? max_key_count : 0);
    source([&](std::span<const int64_t> keys) {
        if (keys.empty()) {
            return;
        }
        extend_bitmap(is_sorted ? ((keys.back() - bounds_.minimum) / 32) + 1 : word_count);
        SetKeyBits(keys, bounds_.minimum, bitmap_);
        if (is_sorted) {
            sorted_keys_.insert(sorted_keys_.end(), keys.begin(), keys.end());
            rank_words(bitmap_.size() - 1);
        }
    });
    extend_bitmap(word_count);
    rank_words(word_count);
}

uint32_t IntegerKeySet::CountKeysThrough(int64_t value) const {
    if (bitmap_.empty()) {
        return std::ranges::upper_bound(sorted_keys_, value) - sorted_keys_.begin();
    }
    if (value < bounds_.minimum) {
        return 0;
    }
    const int64_t bit = std::min(value, bounds_.maximum) - bounds_.minimum;
    return bitmap_[bit / 32].rank + std::popcount(bitmap_[bit / 32].bits << (31 - (bit % 32)));
}

std::span<const int64_t> IntegerKeySet::GetSortedKeys() const {
    std::call_once(keys_listed_, [&] {
        sorted_keys_.reserve(key_count_);
        for (size_t index = 0; sorted_keys_.size() < key_count_; ++index) {
            for (uint32_t bits = bitmap_[index].bits; bits != 0; bits &= bits - 1) {
                sorted_keys_.push_back(bounds_.minimum + static_cast<int64_t>(index * 32) + std::countr_zero(bits));
            }
        }
    });
    return sorted_keys_;
}

void IntegerKeySet::BuildHashTable(const KeySource& source, const BuildScheduler& scheduler) {
    source([&](std::span<const int64_t> keys) { sorted_keys_.insert(sorted_keys_.end(), keys.begin(), keys.end()); });
    if (sorted_keys_.size() < sorted_keys_.capacity() / kMaxCapacityPerKey) {
        sorted_keys_.shrink_to_fit();
    }
    key_count_ = sorted_keys_.size();
    bloom_filter_ = MakeFilledVector(
        std::clamp<uint64_t>(std::bit_ceil(sorted_keys_.size() * kBloomBitsPerKey), kMinBloomBits, kMaxBitmapBits) / 32,
        RankWord(), scheduler);
    sparse_ranks_ = NumberTable(key_count_, scheduler);
    VectorArray<uint32_t> bits;
    VectorArray<uint32_t> hashes;
    for (size_t first_rank = 0; first_rank < key_count_; first_rank += kVectorSize) {
        scheduler.yield_cpu();
        const auto keys = std::span(sorted_keys_).subspan(first_rank, std::min(kVectorSize, key_count_ - first_rank));
        HashKeys(keys, std::countr_zero(bloom_filter_.size() * 32), bits.data());
        for (size_t index = 0; index < keys.size(); ++index) {
            hashes[index] = HashKey(keys[index]);
            SetBit(bloom_filter_, bits[index]);
        }
        for (size_t index = 0; index < keys.size(); ++index) {
            sparse_ranks_.PrefetchLaterSlot({hashes.data(), keys.size()}, index);
            sparse_ranks_.InsertNumber(hashes[index], first_rank + index, [](uint32_t /*rank*/) { return false; });
        }
    }
}

void IntegerKeySet::LookUpKeys(std::span<const int64_t> keys, uint32_t* ranks) const {
    if (bitmap_.empty()) {
        LookUpSparseKeys(keys, ranks);
    } else {
        LookUpRanks(keys, bounds_.minimum, bitmap_, ranks);
    }
}

void IntegerKeySet::LookUpSparseKeys(std::span<const int64_t> keys, uint32_t* ranks) const {
    VectorArray<uint32_t> bits;
    VectorArray<uint32_t> indexes;
    HashKeys(keys, std::countr_zero(bloom_filter_.size() * 32), bits.data());
    const std::span candidates(
        indexes.data(), SelectCodesInBitmap({bits.data(), keys.size()}, kNoMatch, bloom_filter_, 0, indexes.data()));
    VectorArray<uint32_t> hashes;
    VectorArray<uint32_t> candidate_ranks;
    std::ranges::transform(candidates, hashes.begin(), [&](uint32_t index) { return HashKey(keys[index]); });
    sparse_ranks_.FindCandidates({hashes.data(), candidates.size()}, candidate_ranks.data());
    for (const uint32_t rank : std::span(candidate_ranks).first(candidates.size())) {
        hwy::Prefetch(sorted_keys_.data() + std::min(rank, key_count_));
    }
    std::fill_n(ranks, keys.size(), kNoMatch);
    for (size_t position = 0; position < candidates.size(); ++position) {
        const uint32_t index = candidates[position];
        ranks[index] = sparse_ranks_.FindNumber(hashes[position],
                                                [&](uint32_t rank) { return sorted_keys_[rank] == keys[index]; });
    }
}

uint64_t IntegerKeySet::GetMemoryBytes() const {
    return ((bitmap_.empty() ? sorted_keys_.capacity() : key_count_) * sizeof(int64_t)) + GetBitmap().size_bytes() +
           std::span(bloom_filter_).size_bytes() + sparse_ranks_.GetMemoryBytes();
}

}  // namespace splitplan
