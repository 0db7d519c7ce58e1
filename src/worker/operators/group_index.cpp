#include "worker/operators/group_index.hpp"

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include <algorithm>
#include <bit>

namespace splitplan {
namespace {

constexpr size_t kBucketCapacity = 12;
constexpr size_t kMaxMeanBucketSize = 8;
constexpr size_t kGrowthFactor = 3;
constexpr size_t kPrefetchRowCount = 24;

/// Has room for the elements that a loop prefetches after its last row.
template <typename Element>
using PaddedArray = std::array<Element, kVectorSize + kPrefetchRowCount>;

/// Calls `function` with `word_count`, as a compile-time constant if it is small, so that loops over a key unroll.
template <size_t kWordCount = 1, typename Function>
void DispatchWordCount(size_t word_count, const Function& function) {
    if constexpr (kWordCount > 4) {
        function(word_count);
    } else if (word_count == kWordCount) {
        function(std::integral_constant<size_t, kWordCount>());
    } else {
        DispatchWordCount<kWordCount + 1>(word_count, function);
    }
}

/// One row of the result of EncodeKeys.
struct EncodedKey {
    const WordVector* words = nullptr;
    size_t row_index = 0;

    uint64_t operator[](size_t word_index) const { return words[word_index][row_index]; }
};

/// Unlike std::equal, it has no call and no branch.
bool AreKeysEqual(auto first, auto second, size_t word_count) {
    uint64_t different_bits = 0;
    for (size_t index = 0; index < word_count; ++index) {
        different_bits |= first[index] ^ second[index];
    }
    return different_bits == 0;
}

void CopyKey(EncodedKey key, size_t word_count, uint64_t* output) {
    for (size_t index = 0; index < word_count; ++index) {
        output[index] = key[index];
    }
}

struct KeyHash {
    uint32_t bucket_index;
    uint8_t tag;  ///< Never 0.
};

KeyHash HashKey(auto key, size_t word_count, uint64_t bucket_count) {
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    uint64_t hash = 0;
    for (size_t index = 0; index < word_count; ++index) {
        hash = (hash ^ key[index]) * kGoldenRatio;
        hash ^= hash >> 32;
    }
    hash *= kGoldenRatio;
    return {.bucket_index = static_cast<uint32_t>(((hash >> 32) * bucket_count) >> 32),
            .tag = std::max<uint8_t>(1, hash >> 24)};
}

}  // namespace

struct alignas(64) GroupIndex::Bucket {
    /// Returns a mask of the entries with `tag`.
    [[nodiscard]] uint32_t MatchTag(uint8_t tag) const {
        namespace hn = hwy::HWY_NAMESPACE;
        const hn::Full128<uint8_t> lanes;
        const auto header = hn::Load(lanes, reinterpret_cast<const uint8_t*>(this));
        return hn::BitsFromMask(lanes, hn::Eq(header, hn::Set(lanes, tag))) % (1U << kBucketCapacity);
    }

    /// Returns the group of the first entry with `tag`. Without one, the result is another group or 0.
    [[nodiscard]] uint32_t GuessGroup(uint8_t tag) const {
        return groups[std::countr_zero(MatchTag(tag) | (1U << (kBucketCapacity - 1)))];
    }

    void AppendEntry(uint8_t tag, uint32_t group) {
        const uint32_t index = size++;
        groups[index] = group;
        tags[index] = tag;
    }

    std::array<uint8_t, kBucketCapacity> tags{};
    uint32_t size = 0;
    std::array<uint32_t, kBucketCapacity> groups{};
};

GroupIndex::GroupIndex(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& key_types,
                       size_t value_word_count)
    : allocator_(duckdb::BufferAllocator::Get(context)), codec_(key_types), value_word_count_(value_word_count) {}

uint64_t GroupIndex::GetRowBytes() const { return blocks_.size() * kVectorSize * GetRowWordCount() * sizeof(uint64_t); }

uint64_t GroupIndex::GetMemoryBytes() const {
    return GetRowBytes() + (bucket_count_ * sizeof(Bucket)) + codec_.GetMemoryBytes();
}

StoredKeys GroupIndex::GetStoredKeys(uint32_t first_group) const {
    const Block& block = blocks_[first_group / kVectorSize];
    return {.words = block.words + value_word_count_,
            .stride = block.row_word_count,
            .count = std::min<size_t>(kVectorSize, group_count_ - first_group)};
}

duckdb::AllocatedData GroupIndex::AllocateBlock(size_t block_index) {
    auto memory = allocator_.Allocate(kVectorSize * GetRowWordCount() * sizeof(uint64_t));
    block_memory_.resize(std::max(blocks_.size(), block_index + 1));
    blocks_.resize(block_memory_.size());
    blocks_[block_index] = {.words = reinterpret_cast<uint64_t*>(memory.get()), .row_word_count = GetRowWordCount()};
    return std::exchange(block_memory_[block_index], std::move(memory));
}

void GroupIndex::ConvertRows(const KeyLayout& previous_layout) {
    blocks_.resize((group_count_ + kVectorSize - 1) / kVectorSize);
    for (uint32_t first_group = 0; first_group < group_count_; first_group += kVectorSize) {
        const StoredKeys previous_keys = GetStoredKeys(first_group);
        const WordVector* keys = codec_.ConvertKeys(previous_layout, previous_keys);
        const uint64_t* previous_row = GetRow(first_group);
        const auto previous_memory = AllocateBlock(first_group / kVectorSize);
        for (size_t index = 0; index < previous_keys.count; ++index, previous_row += previous_keys.stride) {
            CopyKey({.words = keys, .row_index = index}, codec_.GetWordCount(),
                    std::copy_n(previous_row, value_word_count_, GetRow(first_group + index)));
        }
    }
}

void GroupIndex::RebuildBuckets(size_t bucket_count) {
    bucket_memory_.Reset();
    size_t byte_count = (bucket_count + 1) * sizeof(Bucket);
    bucket_memory_ = allocator_.Allocate(byte_count);
    void* address = bucket_memory_.get();
    auto* buckets = static_cast<Bucket*>(std::align(alignof(Bucket), sizeof(Bucket), address, byte_count));
    std::uninitialized_value_construct_n(buckets, bucket_count);
    buckets_ = buckets;
    bucket_count_ = bucket_count;
    PaddedArray<KeyHash> hashes{};
    for (uint32_t first_group = 0; first_group < group_count_; first_group += kVectorSize) {
        const StoredKeys keys = GetStoredKeys(first_group);
        for (size_t index = 0; index < keys.count; ++index) {
            hashes[index] = HashKey(keys.words + (index * keys.stride), codec_.GetWordCount(), bucket_count);
        }
        for (size_t index = 0; index < keys.count; ++index) {
            hwy::Prefetch(buckets + hashes[index + kPrefetchRowCount].bucket_index);
            size_t bucket_index = hashes[index].bucket_index;
            while (buckets[bucket_index].size == kBucketCapacity) {
                bucket_index = (bucket_index + 1) % bucket_count;
            }
            buckets[bucket_index].AppendEntry(hashes[index].tag, first_group + index);
        }
    }
}

size_t GroupIndex::FindGroups(duckdb::DataChunk& keys, bool adds_groups, uint32_t* groups) {
    const size_t row_count = keys.size();
    const auto previous_layout = codec_.LoadColumns(keys, adds_groups);
    if (previous_layout) {
        ConvertRows(*previous_layout);
    }
    const size_t capacity = std::max<size_t>(1, group_count_ + (adds_groups ? row_count : 0));
    if (capacity > bucket_count_ * kMaxMeanBucketSize) {
        RebuildBuckets(1 + (kGrowthFactor * capacity / kMaxMeanBucketSize));
    } else if (previous_layout) {
        RebuildBuckets(bucket_count_);
    }
    if (capacity > blocks_.size() * kVectorSize) {
        AllocateBlock(blocks_.size());
    }
    const WordVector* words = codec_.EncodeKeys(row_count);
    size_t run_count = 0;
    DispatchWordCount(codec_.GetWordCount(), [&](auto word_count) {
        VectorArray<uint32_t> run_starts;
        VectorArray<uint32_t> row_runs;
        size_t count = 0;
        for (size_t index = 0; index < row_count; ++index) {
            run_starts[count] = index;
            count += static_cast<size_t>(
                index == 0 || !AreKeysEqual(EncodedKey(words, index), EncodedKey(words, index - 1), word_count));
            row_runs[index] = count - 1;
        }
        LookUpKeys(words, {run_starts.data(), count}, word_count, adds_groups, groups);
        for (size_t index = row_count; count < row_count && index-- > 0;) {
            groups[index] = groups[row_runs[index]];
        }
        run_count = count;
    });
    return run_count;
}

template <typename WordCount>
void GroupIndex::LookUpKeys(const WordVector* keys, std::span<const uint32_t> indexes, WordCount word_count,
                            bool adds_groups, uint32_t* groups) {
    Bucket* const buckets = buckets_;
    const size_t count = indexes.size();
    const size_t key_offset = value_word_count_;
    PaddedArray<KeyHash> hashes;
    for (size_t position = 0; position < count; ++position) {
        hashes[position] = HashKey(EncodedKey(keys, indexes[position]), word_count, bucket_count_);
    }
    std::fill_n(hashes.data() + count, kPrefetchRowCount, KeyHash());
    // Two loops without branches find the keys that are the first with their tag. Cache misses overlap in them.
    PaddedArray<const uint64_t*> candidates;
    for (size_t position = 0; position < count; ++position) {
        hwy::Prefetch(buckets + hashes[position + kPrefetchRowCount].bucket_index);
        groups[position] = buckets[hashes[position].bucket_index].GuessGroup(hashes[position].tag);
        candidates[position] = GetRow(groups[position]) + key_offset;
    }
    std::fill_n(candidates.data() + count, kPrefetchRowCount, nullptr);
    VectorArray<uint32_t> misses;
    size_t miss_count = 0;
    for (size_t position = 0, group_count = group_count_; position < count; ++position) {
        hwy::Prefetch(candidates[position + kPrefetchRowCount]);
        misses[miss_count] = position;
        miss_count += static_cast<size_t>(
            group_count == 0 || !AreKeysEqual(EncodedKey(keys, indexes[position]), candidates[position], word_count));
    }
    const auto find_group = [&](EncodedKey key, KeyHash hash) {
        for (size_t bucket_index = hash.bucket_index;; bucket_index = (bucket_index + 1) % bucket_count_) {
            Bucket& bucket = buckets[bucket_index];
            for (uint32_t entries = bucket.MatchTag(hash.tag); entries != 0; entries &= entries - 1) {
                if (const uint32_t group = bucket.groups[std::countr_zero(entries)];
                    AreKeysEqual(key, GetRow(group) + key_offset, word_count)) {
                    return group;
                }
            }
            if (bucket.size == kBucketCapacity) {
                continue;
            }
            if (!adds_groups) {
                return kNoMatch;
            }
            const uint32_t group = group_count_++;
            CopyKey(key, word_count, GetRow(group) + key_offset);
            bucket.AppendEntry(hash.tag, group);
            return group;
        }
    };
    for (const uint32_t position : std::span(misses).first(miss_count)) {
        groups[position] = find_group({.words = keys, .row_index = indexes[position]}, hashes[position]);
    }
}

}  // namespace splitplan
