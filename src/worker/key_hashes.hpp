// The hashes by which shuffles and joins divide rows.
#pragma once

#include <cstdint>
#include <span>

namespace duckdb {
class DataChunk;
}

namespace splitplan {

/// Each level divides rows that the preceding one has put together, so it needs an independent hash.
enum class HashSeed : uint8_t { kShuffle = 1, kJoinSpill, kJoinKey, kJoinBucket };

/// Writes a hash of each row's `key_columns`, which it flattens. Equal keys of equal types have equal hashes.
void HashKeyColumns(duckdb::DataChunk& chunk, std::span<const uint32_t> key_columns, HashSeed seed, uint64_t* hashes);

/// Like HashKeyColumns, but writes the upper halves.
void HashKeysToPositions(duckdb::DataChunk& chunk, std::span<const uint32_t> key_columns, HashSeed seed,
                         uint32_t* positions);

/// Writes a bucket below `bucket_count` for the `key_mask` bits of each of `words`. Unless `filter_bits`, a
/// VectorArray, is null, also writes the word with up to 4 bits that stands for the key in a Bloom filter.
void HashToBuckets(std::span<const uint64_t> words, uint64_t key_mask, uint32_t bucket_count, uint32_t* buckets,
                   uint64_t* filter_bits);

}  // namespace splitplan
