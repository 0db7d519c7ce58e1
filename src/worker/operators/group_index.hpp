// An in-memory hash table from keys to rows of 64-bit words.
#pragma once

#include "worker/operators/group_key_codec.hpp"

namespace splitplan {

/// A large table is bound by cache misses, so this one packs its keys, prefetches, and reads one cache line of the
/// index per lookup. Groups are numbered in order of first occurrence. A row is the group's values, initially
/// uninitialized, followed by its key. Not thread-safe.
class GroupIndex {
public:
    /// Each of `key_types` must satisfy HasBitwiseEquality.
    GroupIndex(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& key_types,
               size_t value_word_count);

    /// Writes the group of each of `keys`, or kNoMatch for a new one unless `adds_groups` is set. A key that equals the
    /// preceding one needs no lookup. Returns the number of lookups. It can move the bytes of all rows. If it throws,
    /// only the values of the rows remain usable.
    size_t FindGroups(duckdb::DataChunk& keys, bool adds_groups, uint32_t* groups);

    [[nodiscard]] uint64_t* GetRow(uint32_t group) const {
        const Block& block = blocks_[group / kVectorSize];
        return block.words + (group % kVectorSize * block.row_word_count);
    }
    /// `first_group` must be a multiple of kVectorSize.
    void ReadKeys(size_t key_index, uint32_t first_group, duckdb::Vector& output) const {
        codec_.DecodeColumn(key_index, GetStoredKeys(first_group), output);
    }

    [[nodiscard]] uint32_t GetGroupCount() const { return group_count_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const;
    /// Returns the part of GetMemoryBytes for the rows, which are allocated for kVectorSize groups at a time.
    [[nodiscard]] uint64_t GetRowBytes() const;

private:
    struct Bucket;

    /// The rows of kVectorSize consecutive groups.
    struct Block {
        uint64_t* words = nullptr;
        size_t row_word_count = 0;
    };

    [[nodiscard]] size_t GetRowWordCount() const { return value_word_count_ + codec_.GetWordCount(); }
    [[nodiscard]] StoredKeys GetStoredKeys(uint32_t first_group) const;
    /// Replaces or appends a block, and returns the memory of the previous one.
    duckdb::AllocatedData AllocateBlock(size_t block_index);
    void ConvertRows(const KeyLayout& previous_layout);
    void RebuildBuckets(size_t bucket_count);
    /// Writes the group of the key at each of `indexes`.
    template <typename WordCount>
    void LookUpKeys(const WordVector* keys, std::span<const uint32_t> indexes, WordCount word_count, bool adds_groups,
                    uint32_t* groups);

    duckdb::Allocator& allocator_;
    GroupKeyCodec codec_;
    size_t value_word_count_;
    std::vector<duckdb::AllocatedData> block_memory_;
    std::vector<Block> blocks_;
    duckdb::AllocatedData bucket_memory_;
    Bucket* buckets_ = nullptr;  ///< A full bucket overflows into the next.
    size_t bucket_count_ = 0;
    uint32_t group_count_ = 0;
};

}  // namespace splitplan
