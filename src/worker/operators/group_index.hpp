// An in-memory hash table from keys to rows of 64-bit words.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include "worker/operators/group_key_codec.hpp"

namespace splitplan {

/// Unlike DuckDB's table, it prefetches, compares packed keys and grows without reading its rows. Groups are numbered
/// in order of first occurrence. A row is the group's key followed by uninitialized words, and never moves. Not
/// thread-safe.
class GroupIndex {
public:
    /// Each of `key_types` must satisfy HasBitwiseEquality.
    GroupIndex(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& key_types,
               size_t value_word_count);

    /// Writes the row of each of `keys`, or nullptr for a new one unless `adds_groups` is set. A key that equals the
    /// preceding one needs no lookup. Returns the number of lookups.
    size_t FindRows(duckdb::DataChunk& keys, bool adds_groups, uint64_t** rows);

    /// The rows of each kVectorSize groups are consecutive.
    [[nodiscard]] uint64_t* GetRow(uint32_t group) const {
        return blocks_[group / kVectorSize] + (group % kVectorSize * row_word_count_);
    }
    /// `first_group` must be a multiple of kVectorSize.
    void ReadKeys(size_t key_index, uint32_t first_group, size_t count, duckdb::Vector& output) const {
        codec_.DecodeColumn(key_index, GetRow(first_group), row_word_count_, count, output);
    }

    [[nodiscard]] uint32_t GetGroupCount() const { return group_count_; }
    [[nodiscard]] size_t GetKeyWordCount() const { return codec_.GetWordCount(); }
    [[nodiscard]] size_t GetRowWordCount() const { return row_word_count_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    struct HashSlot {
        uint32_t hash = 0;
        uint32_t group = kNoMatch;
    };

    void ReserveSlots(size_t group_count);
    /// Requires that at most kVectorSize of the groups are new.
    void ReserveRows(size_t group_count);
    /// Finds the rows for the `indexes` into `keys_` and `rows`.
    template <typename WordCount>
    void LookUpKeys(std::span<const uint32_t> indexes, WordCount word_count, bool adds_groups, uint64_t** rows);

    duckdb::Allocator& allocator_;
    GroupKeyCodec codec_;
    size_t row_word_count_;
    std::vector<duckdb::AllocatedData> block_memory_;
    std::vector<uint64_t*> blocks_;
    duckdb::AllocatedData slot_memory_;
    std::span<HashSlot> slots_;  ///< Linear probing. The size is a power of 2.
    uint32_t group_count_ = 0;
    std::vector<uint64_t> keys_;
};

}  // namespace splitplan
