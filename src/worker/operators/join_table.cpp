#include "worker/operators/join_table.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <numeric>

#include "worker/key_hashes.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kTuplesPerBucket = 2;
constexpr uint32_t kBucketsPerFilterWord = 4;
/// The words of a partition's tuples. With their sorted copy and their directory, they take about 350 KiB.
constexpr uint64_t kWordsPerPartition = 16 << 10;
/// With more, the cache lines that a scatter writes to do not stay in the CPU cache.
constexpr uint64_t kMaxTablePartitionCount = 1024;
constexpr uint8_t kKeyHashBitCount = 36;
constexpr size_t kFilterPrefetchCount = 64;
constexpr size_t kLookupPrefetchCount = 16;
/// After a chunk of which over half passes the Bloom filter, it is not applied to this many chunks.
constexpr uint32_t kUnfilteredChunkCount = 15;

/// Returns the number of low bits that hold the keys, or nullopt if a tuple needs their hash.
std::optional<uint32_t> CountKeyBits(const JoinRows& rows, std::span<const TupleColumn> key_columns) {
    uint32_t bit_count = 0;
    for (size_t index = 0; index < key_columns.size(); ++index) {
        bit_count += key_columns[index].bit_count + (key_columns[index].has_nulls ? 1 : 0);
        if (!IsWordType(rows.GetTypes()[index]) || bit_count > 64) {
            return std::nullopt;
        }
    }
    return bit_count;
}

size_t GetDirectoryIndex(uint32_t bucket, uint32_t partition_shift) {
    return size_t{bucket} + (bucket >> partition_shift);
}

template <typename Element>
void PrefetchElements(std::span<const Element> elements) {
    // Unlike prefetch instructions, loads start the hardware prefetcher.
    for (size_t index = 0; index < elements.size(); index += 64 / sizeof(Element)) {
        asm volatile("" : : "r"(elements[index]));
    }
}

}  // namespace

JoinTable::JoinTable(std::unique_ptr<JoinRows> rows, const RadixJoinKeys& keys, bool has_marks,
                     const std::function<void()>& yield_cpu)
    : rows_(std::move(rows)), keys_(keys) {
    ChooseLayout(has_marks);
    CreatePartitions();
    const bool has_one_word = layout_.GetWordCount() == 1;
    while (const auto block = rows_->TakeBlock()) {
        yield_cpu();
        ConvertBlock(*block);
        const size_t row_count = block->GetTuples().row_count;
        has_one_word ? ScatterTuples<1>(row_count) : ScatterTuples<0>(row_count);
    }
    directory_.resize(GetDirectoryIndex(bucket_count_ - 1, partition_shift_) + 2);
    filter_.resize(bucket_count_ / kBucketsPerFilterWord);
    std::vector<uint64_t> sorted_words;
    std::vector<uint32_t> buckets;
    for (size_t index = 0; index < partitions_.size(); ++index) {
        yield_cpu();
        has_one_word ? SortPartition<1>(index, sorted_words, buckets) : SortPartition<0>(index, sorted_words, buckets);
    }
}

uint64_t JoinTable::EstimateMemoryBytes(const JoinRows& rows, const RadixJoinKeys& keys) {
    constexpr uint64_t kIndexBytesPerTuple = 4;
    const std::vector<TupleColumn> columns = rows.FitColumns();
    const uint64_t word_count = TupleLayout(columns).GetWordCount() +
                                (CountKeyBits(rows, std::span(columns).first(keys.columns.size())) ? 0 : 1);
    // The arrays of values grow by copying.
    return rows.GetBlockBytes() + (2 * rows.CountValueBytes()) +
           (rows.GetRowCount() * ((word_count * sizeof(uint64_t)) + kIndexBytesPerTuple));
}

void JoinTable::ChooseLayout(bool has_marks) {
    std::vector<TupleColumn> columns = rows_->FitColumns();
    const auto key_bit_count = CountKeyBits(*rows_, std::span(columns).first(keys_.columns.size()));
    key_mask_ = TupleColumn{.bit_count = static_cast<uint8_t>(key_bit_count.value_or(kKeyHashBitCount))}.GetMask();
    has_key_hashes_ = !key_bit_count;
    if (has_key_hashes_) {
        columns.insert(columns.begin(), {.bit_count = kKeyHashBitCount});
        auto key_types = rows_->GetTypes();
        key_types.resize(keys_.columns.size());
        key_chunk_.Initialize(duckdb::Allocator::DefaultAllocator(), key_types);
    }
    columns.push_back({.bit_count = static_cast<uint8_t>(has_marks)});
    layout_ = TupleLayout(columns);
    mark_ = layout_.GetValueField(columns.size() - 1);
}

void JoinTable::CreatePartitions() {
    const uint64_t row_count = rows_->GetRowCount();
    bucket_count_ = ((row_count / kTuplesPerBucket / kBucketsPerFilterWord) + 1) * kBucketsPerFilterWord;
    const uint64_t cached_bucket_count = kWordsPerPartition / kTuplesPerBucket / layout_.GetWordCount();
    partition_shift_ = std::bit_width(
        std::max({cached_bucket_count / 2, bucket_count_ / kMaxTablePartitionCount, uint64_t{kBucketsPerFilterWord}}));
    partitions_.resize(((bucket_count_ - 1) >> partition_shift_) + 1);
    for (uint64_t first_bucket = 0; Partition& partition : partitions_) {
        const uint64_t bucket_count = std::min(uint64_t{1} << partition_shift_, bucket_count_ - first_bucket);
        // This exceeds the mean by several standard deviations if the keys are distinct.
        const uint64_t capacity = std::min(row_count, (bucket_count * kTuplesPerBucket * 17 / 16) + 1);
        partition.words.resize(capacity * layout_.GetWordCount());
        partition.next = partition.words.data();
        partition.end = partition.next + partition.words.size();
        first_bucket += bucket_count;
    }
}

void JoinTable::ConvertBlock(const TupleBlock& block) {
    const size_t row_count = block.GetTuples().row_count;
    words_.assign(layout_.GetWordCount() * row_count, 0);
    const TupleWords tuples{.words = words_.data(), .row_count = row_count};
    if (has_key_hashes_) {
        rows_->DecodeBlock(block, key_chunk_);
        HashKeyColumns(key_chunk_, keys_.columns, HashSeed::kJoinKey, words_.data());
        std::for_each_n(words_.data(), row_count, [mask = key_mask_](uint64_t& word) { word &= mask; });
    }
    IntegerVector codes;
    for (size_t index = 0; index < block.layout.GetColumnCount(); ++index) {
        UnpackIntegers(block.layout, index, block.GetTuples(), codes);
        layout_.PackColumn(index + (has_key_hashes_ ? 1 : 0), GetColumnValues(codes, row_count), tuples);
    }
}

template <size_t kWordCount>
void JoinTable::ScatterTuples(size_t row_count) {
    constexpr size_t kPrefetchWordCount = 16;
    const size_t word_count = kWordCount == 0 ? layout_.GetWordCount() : kWordCount;
    VectorArray<uint32_t> buckets;
    HashToBuckets({words_.data(), row_count}, key_mask_, bucket_count_, buckets.data(), nullptr);
    const uint64_t* words = words_.data();
    Partition* partitions = partitions_.data();
    const uint32_t shift = partition_shift_;
    for (size_t row = 0; row < row_count; ++row) {
        Partition& partition = partitions[buckets[row] >> shift];
        if (partition.next == partition.end) [[unlikely]] {
            const size_t old_size = partition.words.size();
            partition.words.reserve(old_size + (((old_size / word_count / 2) + 1) * word_count));
            partition.words.resize(partition.words.capacity() / word_count * word_count);
            partition.next = partition.words.data() + old_size;
            partition.end = partition.words.data() + partition.words.size();
        }
        uint64_t* tuple = std::exchange(partition.next, partition.next + word_count);
        __builtin_prefetch(tuple + kPrefetchWordCount, 1);
        for (size_t word_index = 0; word_index < word_count; ++word_index) {
            tuple[word_index] = words[(word_index * row_count) + row];
        }
    }
}

template <size_t kWordCount>
void JoinTable::SortPartition(size_t partition_index, std::vector<uint64_t>& sorted_words,
                              std::vector<uint32_t>& buckets) {
    const size_t word_count = kWordCount == 0 ? layout_.GetWordCount() : kWordCount;
    Partition& partition = partitions_[partition_index];
    // From here on, the partition's cursor is that of ScanTuples.
    partition.end = std::exchange(partition.next, partition.words.data());
    const uint64_t* words = partition.words.data();
    const size_t row_count = (partition.end - words) / word_count;
    buckets.resize(std::max(buckets.size(), row_count));
    sorted_words.resize(std::max(sorted_words.size(), row_count * word_count));
    const size_t first_bucket = partition_index << partition_shift_;
    const uint32_t bucket_mask = (1U << partition_shift_) - 1;
    uint32_t* offsets = directory_.data() + GetDirectoryIndex(first_bucket, partition_shift_);
    uint64_t* filter = filter_.data();
    for (size_t first_row = 0; first_row < row_count; first_row += kVectorSize) {
        const size_t count = std::min(kVectorSize, row_count - first_row);
        VectorArray<uint64_t> keys;
        for (size_t index = 0; index < count; ++index) {
            keys[index] = words[(first_row + index) * word_count];
        }
        VectorArray<uint64_t> filter_bits;
        uint32_t* row_buckets = buckets.data() + first_row;
        HashToBuckets({keys.data(), count}, key_mask_, bucket_count_, row_buckets, filter_bits.data());
        for (size_t index = 0; index < count; ++index) {
            const uint32_t bucket = row_buckets[index];
            filter[bucket / kBucketsPerFilterWord] |= filter_bits[index];
            ++offsets[bucket & bucket_mask];
        }
    }
    const size_t bucket_count = std::min<size_t>(bucket_mask + 1, bucket_count_ - first_bucket);
    std::inclusive_scan(offsets, offsets + bucket_count + 1, offsets);
    for (size_t row = row_count; row-- > 0;) {
        uint64_t* tuple = sorted_words.data() + (--offsets[buckets[row] & bucket_mask] * word_count);
        for (size_t word_index = 0; word_index < word_count; ++word_index) {
            tuple[word_index] = words[(row * word_count) + word_index];
        }
    }
    std::copy_n(sorted_words.data(), row_count * word_count, partition.words.data());
}

void JoinTable::ComputeProbeKeys(duckdb::DataChunk& chunk, uint64_t* keys, uint8_t* flags) const {
    const size_t row_count = chunk.size();
    std::fill_n(flags, row_count, 0);
    std::fill_n(keys, row_count, 0);
    IntegerVector buffer;
    for (const uint32_t column : keys_.columns) {
        const uint8_t* null_flags = nullptr;
        if (has_key_hashes_) {
            ReadNullFlags(chunk.data[column], row_count, buffer);
            null_flags = GetColumnValues(buffer, row_count).null_flags;
        } else {
            const ColumnValues values = ReadWordColumn(chunk.data[column], row_count, buffer);
            layout_.PackColumn(column, values, {.words = keys, .row_count = row_count});
            layout_.FlagUnfitValues(column, values, flags);
            null_flags = values.null_flags;
        }
        if (null_flags != nullptr && !keys_.are_nulls_equal[column]) {
            std::transform(flags, flags + row_count, null_flags, flags, std::bit_or());
        }
    }
    if (has_key_hashes_) {
        HashKeyColumns(chunk, keys_.columns, HashSeed::kJoinKey, keys);
        std::for_each_n(keys, row_count, [mask = key_mask_](uint64_t& key) { key &= mask; });
    }
}

size_t JoinTable::FilterProbeRows(std::span<const uint64_t> keys, const uint8_t* flags, uint32_t* buckets,
                                  uint32_t* rows) {
    const bool uses_filter = unfiltered_chunk_count_ == 0;
    VectorArray<uint64_t> filter_bits;
    HashToBuckets(keys, key_mask_, bucket_count_, buckets, uses_filter ? filter_bits.data() : nullptr);
    size_t count = 0;
    if (!uses_filter) {
        --unfiltered_chunk_count_;
        for (size_t row = 0; row < keys.size(); ++row) {
            rows[count] = row;
            count += flags[row] ^ 1;
        }
        return count;
    }
    const uint64_t* filter = filter_.data();
    for (size_t row = 0; row < keys.size(); ++row) {
        const size_t later_row = std::min(row + kFilterPrefetchCount, keys.size() - 1);
        __builtin_prefetch(filter + (buckets[later_row] / kBucketsPerFilterWord));
        const uint64_t missing_bits = filter_bits[row] & ~filter[buckets[row] / kBucketsPerFilterWord];
        rows[count] = row;
        count += static_cast<size_t>((missing_bits | flags[row]) == 0);
    }
    unfiltered_chunk_count_ = count > keys.size() / 2 ? kUnfilteredChunkCount : 0;
    return count;
}

void JoinTable::FindPartitions(duckdb::DataChunk& chunk, uint32_t* partitions) const {
    VectorArray<uint64_t> keys;
    VectorArray<uint8_t> flags;
    ComputeProbeKeys(chunk, keys.data(), flags.data());
    HashToBuckets({keys.data(), chunk.size()}, key_mask_, bucket_count_, partitions, nullptr);
    std::for_each_n(partitions, chunk.size(), [shift = partition_shift_](uint32_t& bucket) { bucket >>= shift; });
}

void JoinTable::PrefetchPartition(size_t partition_index, uint64_t lookup_count) const {
    constexpr uint64_t kWordsPerCacheMiss = 32;  // A sequential read of this many takes as long.
    const std::span<const uint64_t> words = partitions_[partition_index].words;
    if (lookup_count * kWordsPerCacheMiss >= words.size()) {
        const auto offsets =
            std::span(directory_).subspan(GetDirectoryIndex(partition_index << partition_shift_, partition_shift_));
        PrefetchElements(offsets.first(std::min(offsets.size(), size_t{1} << partition_shift_)));
        PrefetchElements(words);
    }
}

size_t JoinTable::StartProbe(duckdb::DataChunk& chunk) {
    probe_chunk_ = &chunk;
    VectorArray<uint8_t> flags;
    ComputeProbeKeys(chunk, lookups_.keys.data(), flags.data());
    VectorArray<uint32_t> buckets;
    VectorArray<uint32_t> rows;
    const size_t row_count =
        FilterProbeRows({lookups_.keys.data(), chunk.size()}, flags.data(), buckets.data(), rows.data());
    const uint32_t* directory = directory_.data();
    const uint32_t shift = partition_shift_;
    const size_t word_count = layout_.GetWordCount();
    Partition* partitions = partitions_.data();
    size_t count = 0;
    for (size_t index = 0; index < row_count; ++index) {
        const uint32_t bucket = buckets[rows[index]];
        const uint32_t later_row = rows[std::min(index + kLookupPrefetchCount, row_count - 1)];
        __builtin_prefetch(directory + GetDirectoryIndex(buckets[later_row], shift));
        const uint32_t* offsets = directory + GetDirectoryIndex(bucket, shift);
        uint64_t* words = partitions[bucket >> shift].words.data();
        lookups_.rows[count] = rows[index];
        lookups_.tuples[count] = words + (offsets[0] * word_count);
        lookups_.ends[count] = words + (offsets[1] * word_count);
        __builtin_prefetch(lookups_.tuples[count]);
        count += static_cast<size_t>(offsets[0] != offsets[1]);
    }
    lookups_.count = count;
    return count;
}

bool JoinTable::FindMatches(JoinMatches& matches) {
    constexpr size_t kMaxComparisonCount = 64 * kVectorSize;
    if (lookups_.count == 0) {
        return false;
    }
    const size_t word_count = layout_.GetWordCount();
    const uint64_t key_mask = key_mask_;
    size_t match_count = 0;
    size_t lookup_count = lookups_.count;
    // Each round compares one tuple of each bucket, so that no branch depends on a key.
    for (size_t comparison_count = 0; lookup_count > 0 && comparison_count < kMaxComparisonCount &&
                                      match_count + lookup_count <= JoinMatches::kCapacity;) {
        comparison_count += lookup_count;
        const size_t round_count = std::exchange(lookup_count, 0);
        for (size_t index = 0; index < round_count; ++index) {
            const uint32_t row = lookups_.rows[index];
            uint64_t* tuple = lookups_.tuples[index];
            uint64_t* end = lookups_.ends[index];
            matches.probe_rows[match_count] = row;
            matches.tuples[match_count] = tuple;
            match_count += static_cast<size_t>((*tuple & key_mask) == lookups_.keys[row]);
            tuple += word_count;
            lookups_.rows[lookup_count] = row;
            lookups_.tuples[lookup_count] = tuple;
            lookups_.ends[lookup_count] = end;
            lookup_count += static_cast<size_t>(tuple != end);
        }
    }
    lookups_.count = lookup_count;
    matches.count = match_count;
    if (has_key_hashes_) {
        VerifyMatches(matches);
    }
    return true;
}

void JoinTable::VerifyMatches(JoinMatches& matches) {
    size_t verified_count = 0;
    for (size_t begin = 0; begin < matches.count; begin += kVectorSize) {
        const size_t count = std::min(kVectorSize, matches.count - begin);
        GatherTuples(std::span(matches.tuples).subspan(begin, count));
        key_chunk_.Reset();
        const duckdb::SelectionVector probe_rows(matches.probe_rows.data() + begin);
        VectorArray<uint8_t> is_equal;
        std::fill_n(is_equal.data(), count, 1);
        for (const uint32_t column : keys_.columns) {
            ReadColumn(column, key_chunk_.data[column]);
            duckdb::Vector probe_keys(probe_chunk_->data[column], probe_rows, count);
            VectorArray<uint32_t> different_indexes;
            duckdb::SelectionVector selection(different_indexes.data());
            const size_t different_count = duckdb::VectorOperations::DistinctFrom(probe_keys, key_chunk_.data[column],
                                                                                  nullptr, count, &selection, nullptr);
            for (const uint32_t index : std::span(different_indexes).first(different_count)) {
                is_equal[index] = 0;
            }
        }
        for (size_t index = 0; index < count; ++index) {
            matches.probe_rows[verified_count] = matches.probe_rows[begin + index];
            matches.tuples[verified_count] = matches.tuples[begin + index];
            verified_count += is_equal[index];
        }
    }
    matches.count = verified_count;
}

void JoinTable::SkipProbeRows(const uint8_t* flags) {
    const size_t old_count = std::exchange(lookups_.count, 0);
    for (size_t index = 0; index < old_count; ++index) {
        const uint32_t row = lookups_.rows[lookups_.count] = lookups_.rows[index];
        lookups_.tuples[lookups_.count] = lookups_.tuples[index];
        lookups_.ends[lookups_.count] = lookups_.ends[index];
        lookups_.count += flags[row] ^ 1;
    }
}

size_t JoinTable::ScanTuples(bool is_marked, uint64_t** tuples) {
    const size_t word_count = layout_.GetWordCount();
    size_t count = 0;
    while (count < kVectorSize && scanned_partition_count_ < partitions_.size()) {
        Partition& partition = partitions_[scanned_partition_count_];
        for (; count < kVectorSize && partition.next != partition.end; partition.next += word_count) {
            tuples[count] = partition.next;
            count += static_cast<size_t>((((partition.next[mark_.word_index] >> mark_.shift) & 1) != 0) == is_marked);
        }
        scanned_partition_count_ += partition.next == partition.end ? 1 : 0;
    }
    return count;
}

void JoinTable::GatherTuples(std::span<uint64_t* const> tuples) {
    gathered_row_count_ = tuples.size();
    words_.resize(std::max(words_.size(), layout_.GetWordCount() * tuples.size()));
    for (size_t word_index = 0; word_index < layout_.GetWordCount(); ++word_index) {
        std::ranges::transform(tuples, words_.data() + (word_index * tuples.size()),
                               [word_index](const uint64_t* tuple) { return tuple[word_index]; });
    }
}

void JoinTable::ReadColumn(size_t column_index, duckdb::Vector& output) {
    rows_->DecodeColumn(column_index, layout_, column_index + (has_key_hashes_ ? 1 : 0),
                        {.words = words_.data(), .row_count = gathered_row_count_}, output);
}

}  // namespace splitplan
