#include "worker/operators/group_index.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>

namespace splitplan {
namespace {

constexpr size_t kSlotsPerGroup = 2;
constexpr size_t kPrefetchRowCount = 24;

/// Calls `function` with `word_count`, as a compile-time constant if it is small, so that loops over a key unroll.
template <size_t kWordCount = 1, typename Function>
void DispatchWordCount(size_t word_count, const Function& function) {
    if constexpr (kWordCount > 7) {
        function(word_count);
    } else if (word_count == kWordCount) {
        function(std::integral_constant<size_t, kWordCount>());
    } else {
        DispatchWordCount<kWordCount + 1>(word_count, function);
    }
}

/// Unlike std::equal, it has no call and no branch.
bool AreKeysEqual(const uint64_t* first, const uint64_t* second, size_t word_count) {
    uint64_t different_bits = 0;
    for (size_t index = 0; index < word_count; ++index) {
        different_bits |= first[index] ^ second[index];
    }
    return different_bits == 0;
}

uint32_t HashKey(const uint64_t* key, size_t word_count) {
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    uint64_t hash = 0;
    for (size_t index = 0; index < word_count; ++index) {
        hash = (hash ^ key[index]) * kGoldenRatio;
        hash ^= hash >> 32;
    }
    return (hash * kGoldenRatio) >> 32;
}

}  // namespace

GroupIndex::GroupIndex(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& key_types,
                       size_t value_word_count)
    : allocator_(duckdb::BufferAllocator::Get(context)),
      codec_(key_types),
      row_word_count_(codec_.GetWordCount() + value_word_count) {}

uint64_t GroupIndex::GetMemoryBytes() const {
    return (blocks_.size() * kVectorSize * row_word_count_ * sizeof(uint64_t)) + slots_.size_bytes() +
           codec_.GetMemoryBytes();
}

void GroupIndex::ReserveSlots(size_t group_count) {
    const size_t slot_count = std::bit_ceil(group_count * kSlotsPerGroup);
    if (slot_count <= slots_.size()) {
        return;
    }
    auto memory = allocator_.Allocate(slot_count * sizeof(HashSlot));
    const std::span slots(reinterpret_cast<HashSlot*>(memory.get()), slot_count);
    std::ranges::uninitialized_fill(slots, HashSlot());
    // Compacting first avoids an unpredictable branch per slot.
    size_t used_slot_count = 0;
    for (const HashSlot slot : slots_) {
        slots_[used_slot_count] = slot;
        used_slot_count += static_cast<size_t>(slot.group != kNoMatch);
    }
    for (const HashSlot slot : slots_.first(used_slot_count)) {
        size_t index = slot.hash & (slot_count - 1);
        while (slots[index].group != kNoMatch) {
            index = (index + 1) & (slot_count - 1);
        }
        slots[index] = slot;
    }
    slots_ = slots;
    slot_memory_ = std::move(memory);
}

size_t GroupIndex::FindRows(duckdb::DataChunk& keys, bool adds_groups, uint64_t** rows) {
    const size_t row_count = keys.size();
    keys_.assign(row_count * codec_.GetWordCount(), 0);
    for (size_t index = 0; index < keys.ColumnCount(); ++index) {
        codec_.EncodeColumn(index, keys.data[index], row_count, adds_groups, keys_.data());
    }
    if (adds_groups || blocks_.empty()) {
        ReserveSlots(group_count_ + row_count);
        ReserveRows(group_count_ + row_count);
    }
    VectorArray<uint32_t> run_starts;
    size_t run_count = 0;
    DispatchWordCount(codec_.GetWordCount(), [&](auto word_count) {
        VectorArray<uint32_t> row_runs;
        const uint64_t* key = keys_.data();
        size_t count = 0;
        for (size_t index = 0; index < row_count; ++index, key += word_count) {
            run_starts[count] = index;
            count += static_cast<size_t>(index == 0 || !AreKeysEqual(key, key - word_count, word_count));
            row_runs[index] = count - 1;
        }
        LookUpKeys({run_starts.data(), count}, word_count, adds_groups, rows);
        for (size_t index = 0; count < row_count && index < row_count; ++index) {
            rows[index] = rows[run_starts[row_runs[index]]];
        }
        run_count = count;
    });
    return run_count;
}

template <typename WordCount>
void GroupIndex::LookUpKeys(std::span<const uint32_t> indexes, WordCount word_count, bool adds_groups,
                            uint64_t** rows) {
    const uint64_t* keys = keys_.data();
    const size_t mask = slots_.size() - 1;
    HashSlot* slots = slots_.data();
    const size_t count = indexes.size();
    std::array<uint32_t, kVectorSize + kPrefetchRowCount> hashes;
    for (size_t position = 0; position < count; ++position) {
        hashes[position] = HashKey(keys + (indexes[position] * word_count), word_count);
    }
    std::fill_n(hashes.data() + count, kPrefetchRowCount, 0);
    // Two loops without branches find the keys that are in one of their first two slots. Cache misses overlap in them.
    std::array<uint64_t*, kVectorSize + kPrefetchRowCount> candidates;
    const uint32_t group_count = group_count_;
    for (size_t position = 0; position < count; ++position) {
        hwy::Prefetch(slots + (hashes[position + kPrefetchRowCount] & mask));
        const uint32_t hash = hashes[position];
        const HashSlot slot = slots[(hash + static_cast<uint32_t>(slots[hash & mask].hash != hash)) & mask];
        const uint32_t is_match =
            static_cast<uint32_t>(slot.hash == hash) & static_cast<uint32_t>(slot.group < group_count);
        candidates[position] = GetRow(slot.group & -is_match);
    }
    std::fill_n(candidates.data() + count, kPrefetchRowCount, nullptr);
    std::array<uint32_t, kVectorSize + kPrefetchRowCount> misses;
    size_t miss_count = 0;
    for (size_t position = 0; position < count; ++position) {
        hwy::Prefetch(candidates[position + kPrefetchRowCount]);
        const uint32_t index = indexes[position];
        rows[index] = candidates[position];
        misses[miss_count] = position;
        miss_count += static_cast<size_t>(group_count == 0 ||
                                          !AreKeysEqual(keys + (index * word_count), candidates[position], word_count));
    }
    std::fill_n(misses.data() + miss_count, kPrefetchRowCount, 0);
    for (size_t miss_index = 0; miss_index < miss_count; ++miss_index) {
        hwy::Prefetch(slots + (hashes[misses[miss_index + kPrefetchRowCount]] & mask));
        const uint32_t hash = hashes[misses[miss_index]];
        const uint32_t index = indexes[misses[miss_index]];
        const uint64_t* key = keys + (index * word_count);
        size_t slot = hash & mask;
        while (slots[slot].group != kNoMatch &&
               (slots[slot].hash != hash || !AreKeysEqual(key, GetRow(slots[slot].group), word_count))) {
            slot = (slot + 1) & mask;
        }
        if (slots[slot].group != kNoMatch) {
            rows[index] = GetRow(slots[slot].group);
        } else if (!adds_groups) {
            rows[index] = nullptr;
        } else {
            rows[index] = GetRow(group_count_);
            std::memcpy(rows[index], key, word_count * sizeof(uint64_t));
            slots[slot] = {.hash = hash, .group = group_count_++};
        }
    }
}

void GroupIndex::ReserveRows(size_t group_count) {
    if (group_count > blocks_.size() * kVectorSize) {
        const size_t byte_count = kVectorSize * row_word_count_ * sizeof(uint64_t);
        void* block = block_memory_.emplace_back(allocator_.Allocate(byte_count)).get();
        blocks_.push_back(static_cast<uint64_t*>(block));
    }
}

}  // namespace splitplan
