// The hash table of a radix join. See journal/radix-join.md.
#pragma once

#include <functional>

#include "worker/operators/join_rows.hpp"

namespace splitplan {

/// The keys of a join are the leading columns of both sides.
struct RadixJoinKeys {
    std::vector<uint32_t> columns;      ///< 0, 1 and so on.
    std::vector<bool> are_nulls_equal;  ///< By key.
};

/// Pairs of a probe row and a tuple of the table.
struct JoinMatches {
    static constexpr size_t kCapacity = 2 * kVectorSize;

    std::array<uint32_t, kCapacity + 1> probe_rows;
    std::array<uint64_t*, kCapacity + 1> tuples;
    size_t count = 0;
};

/// Holds whole rows as packed tuples, ordered by bucket, so that a lookup reads one or two cache lines however many
/// columns a row has. To order them, it first divides them into partitions that fit in the CPU cache. The low bits of a
/// tuple are its packed keys if they are integers of at most 64 bits in all, and otherwise a hash of them.
/// Not thread-safe.
class JoinTable {
public:
    /// `keys` must outlive the table. With `has_marks`, each tuple has a bit for MarkTuple.
    JoinTable(std::unique_ptr<JoinRows> rows, const RadixJoinKeys& keys, bool has_marks,
              const std::function<void()>& yield_cpu);

    /// Returns the most memory that `rows` and their table take at once.
    static uint64_t EstimateMemoryBytes(const JoinRows& rows, const RadixJoinKeys& keys);

    [[nodiscard]] size_t GetPartitionCount() const { return partitions_.size(); }
    /// Writes the partition in which each row of `chunk` has its matches.
    void FindPartitions(duckdb::DataChunk& chunk, uint32_t* partitions) const;
    /// Loads a partition into the CPU cache, if that takes less time than the cache misses of `lookup_count` lookups.
    void PrefetchPartition(size_t partition_index, uint64_t lookup_count) const;

    /// `chunk` must stay unchanged until the last call of FindMatches for it. Returns the number of its rows that need
    /// a lookup.
    size_t StartProbe(duckdb::DataChunk& chunk);
    /// Writes the next matches, of which there can be none. Returns false at the end. The matches of probe rows with
    /// equal keys are in the same order, and for each tuple the lower row is first.
    bool FindMatches(JoinMatches& matches);
    /// Finds no further match for the probe rows whose flag is set.
    void SkipProbeRows(const uint8_t* flags);

    /// Returns true if the tuple was marked already.
    bool MarkTuple(uint64_t* tuple) const {
        uint64_t& word = tuple[mark_.word_index];
        return ((std::exchange(word, word | (uint64_t{1} << mark_.shift)) >> mark_.shift) & 1) != 0;
    }
    /// Writes up to kVectorSize further tuples whose mark is `is_marked`. Returns their count, which is 0 at the end.
    size_t ScanTuples(bool is_marked, uint64_t** tuples);

    /// Selects up to kVectorSize tuples for ReadColumn.
    void GatherTuples(std::span<uint64_t* const> tuples);
    /// `output` must be flat and have no NULLs.
    void ReadColumn(size_t column_index, duckdb::Vector& output);

private:
    struct Partition {
        std::vector<uint64_t> words;  ///< Tuple after tuple.
        uint64_t* next = nullptr;
        uint64_t* end = nullptr;
    };

    /// The probe rows that have not reached the end of their buckets.
    struct Lookups {
        VectorArray<uint64_t> keys;  ///< By probe row.
        VectorArray<uint32_t> rows;
        VectorArray<uint64_t*> tuples;
        VectorArray<uint64_t*> ends;
        size_t count = 0;
    };

    void ChooseLayout(bool has_marks);
    void CreatePartitions();
    /// Sets `words_` to the tuples of `block` in the table's layout.
    void ConvertBlock(const TupleBlock& block);
    /// `kWordCount` is 0 for any number of words.
    template <size_t kWordCount>
    void ScatterTuples(size_t row_count);
    template <size_t kWordCount>
    void SortPartition(size_t partition_index, std::vector<uint64_t>& sorted_words, std::vector<uint32_t>& buckets);
    /// Writes the low bits that a matching tuple has. Sets the flag of each row that can have no match.
    void ComputeProbeKeys(duckdb::DataChunk& chunk, uint64_t* keys, uint8_t* flags) const;
    /// Writes the rows without a flag that pass the Bloom filter, and returns their count.
    size_t FilterProbeRows(std::span<const uint64_t> keys, const uint8_t* flags, uint32_t* buckets, uint32_t* rows);
    /// Removes the matches whose keys differ although their hashes are equal.
    void VerifyMatches(JoinMatches& matches);

    std::unique_ptr<JoinRows> rows_;
    const RadixJoinKeys& keys_;
    TupleLayout layout_;
    bool has_key_hashes_ = false;  ///< If set, column 0 of `layout_` is the hash, and the rows' columns follow.
    uint64_t key_mask_ = 0;
    TupleLayout::Field mark_;
    duckdb::DataChunk key_chunk_;  ///< Initialized if `has_key_hashes_`.

    uint32_t bucket_count_ = 0;
    uint32_t partition_shift_ = 0;  ///< The logarithm of the number of buckets per partition.
    std::vector<Partition> partitions_;
    /// For each partition, the first tuple of each of its buckets, and then its tuple count.
    std::vector<uint32_t> directory_;
    std::vector<uint64_t> filter_;
    uint32_t unfiltered_chunk_count_ = 0;  ///< The number of chunks before `filter_` is applied again.

    duckdb::DataChunk* probe_chunk_ = nullptr;
    Lookups lookups_;
    size_t scanned_partition_count_ = 0;
    std::vector<uint64_t> words_;
    size_t gathered_row_count_ = 0;
};

}  // namespace splitplan
