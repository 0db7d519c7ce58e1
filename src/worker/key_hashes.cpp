#include "worker/key_hashes.hpp"

#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <bit>

#include "scan/integer_vector.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "worker/key_hashes.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

// The compiler vectorizes these loops for each instruction set.
HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;

HWY_INLINE uint64_t MixBits(uint64_t bits) {
    bits = (bits ^ (bits >> 32)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 29)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 32);
}

HWY_INLINE uint64_t GetInitialHash(HashSeed seed) { return static_cast<uint64_t>(seed) * kGoldenRatio; }

HWY_INLINE uint64_t HashKey(uint64_t word, uint64_t key_mask) {
    return MixBits(GetInitialHash(HashSeed::kJoinBucket) + (word & key_mask));
}

HWY_INLINE uint32_t GetBucket(uint64_t hash, uint32_t bucket_count) { return ((hash >> 32) * bucket_count) >> 32; }

void StartHashes(std::span<const int64_t> words, HashSeed seed, uint64_t* HWY_RESTRICT hashes) {
    for (size_t index = 0; index < words.size(); ++index) {
        hashes[index] = MixBits(GetInitialHash(seed) + words[index]);
    }
}

void ExtendHashes(std::span<const int64_t> words, uint64_t* HWY_RESTRICT hashes) {
    for (size_t index = 0; index < words.size(); ++index) {
        hashes[index] = MixBits(hashes[index] + words[index]);
    }
}

void ComputeBuckets(std::span<const uint64_t> words, uint64_t key_mask, uint32_t bucket_count,
                    uint32_t* HWY_RESTRICT buckets) {
    for (size_t index = 0; index < words.size(); ++index) {
        buckets[index] = GetBucket(HashKey(words[index], key_mask), bucket_count);
    }
}

void ComputeBucketsAndBits(std::span<const uint64_t> words, uint64_t key_mask, uint32_t bucket_count,
                           uint32_t* HWY_RESTRICT buckets, uint64_t* HWY_RESTRICT filter_bits) {
    namespace simd = hwy::HWY_NAMESPACE;
    for (size_t index = 0; index < words.size(); ++index) {
        filter_bits[index] = HashKey(words[index], key_mask);
        buckets[index] = GetBucket(filter_bits[index], bucket_count);
    }
    // GCC does not vectorize a shift of a constant.
    const simd::CappedTag<uint64_t, 8> lanes;
    for (size_t index = 0; index < words.size(); index += simd::Lanes(lanes)) {
        const auto hashes = simd::LoadN(lanes, filter_bits + index, words.size() - index);
        auto bits = simd::Zero(lanes);
        for (int shift = 0; shift < 24; shift += 6) {
            const auto bit_indexes = simd::And(simd::ShiftRightSame(hashes, shift), simd::Set(lanes, 63));
            bits = simd::Or(bits, simd::Shl(simd::Set(lanes, 1), bit_indexes));
        }
        simd::StoreU(bits, lanes, filter_bits + index);
    }
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {
namespace {

/// Unlike DuckDB's function, it does not branch on the length of a short string, whose unused bytes are zero.
void ReduceStrings(duckdb::Vector& strings, std::span<int64_t> words) {
    const auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(strings);
    const auto& validity = duckdb::FlatVector::Validity(strings);
    for (size_t index = 0; index < words.size(); ++index) {
        if (!validity.RowIsValid(index)) {
            words[index] = 0;
        } else if (values[index].IsInlined()) {
            const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(values[index]);
            words[index] = static_cast<int64_t>(duckdb::MurmurHash64(first) ^ second);
        } else {
            words[index] = static_cast<int64_t>(duckdb::Hash(values[index]));
        }
    }
}

/// Returns one word for each value, which is equal for equal values.
std::span<const int64_t> ReduceToWords(duckdb::Vector& vector, size_t row_count, IntegerVector& buffer) {
    vector.Flatten(row_count);
    const duckdb::PhysicalType type = vector.GetType().InternalType();
    if (type == duckdb::PhysicalType::INT64 && duckdb::FlatVector::Validity(vector).AllValid()) {
        return {duckdb::FlatVector::GetData<int64_t>(vector), row_count};
    }
    if (type == duckdb::PhysicalType::VARCHAR) {
        ReduceStrings(vector, {buffer.values.data(), row_count});
    } else if (duckdb::TypeIsInteger(type) && IsWordType(vector.GetType())) {
        TryWidenVector(vector, row_count, buffer);
    } else {
        duckdb::Vector hashes(duckdb::LogicalType::HASH);
        duckdb::VectorOperations::Hash(vector, hashes, row_count);
        TryWidenVector(hashes, row_count, buffer);
    }
    return {buffer.values.data(), row_count};
}

}  // namespace

HWY_EXPORT(StartHashes);
HWY_EXPORT(ExtendHashes);
void HashKeyColumns(duckdb::DataChunk& chunk, std::span<const uint32_t> key_columns, HashSeed seed, uint64_t* hashes) {
    IntegerVector buffer;
    HWY_DYNAMIC_DISPATCH(StartHashes)(ReduceToWords(chunk.data[key_columns[0]], chunk.size(), buffer), seed, hashes);
    for (const uint32_t column : key_columns.subspan(1)) {
        HWY_DYNAMIC_DISPATCH(ExtendHashes)(ReduceToWords(chunk.data[column], chunk.size(), buffer), hashes);
    }
}

void HashKeysToPositions(duckdb::DataChunk& chunk, std::span<const uint32_t> key_columns, HashSeed seed,
                         uint32_t* positions) {
    alignas(64) VectorArray<uint64_t> hashes;
    HashKeyColumns(chunk, key_columns, seed, hashes.data());
    std::transform(hashes.data(), hashes.data() + chunk.size(), positions, [](uint64_t hash) { return hash >> 32; });
}

HWY_EXPORT(ComputeBuckets);
HWY_EXPORT(ComputeBucketsAndBits);
void HashToBuckets(std::span<const uint64_t> words, uint64_t key_mask, uint32_t bucket_count, uint32_t* buckets,
                   uint64_t* filter_bits) {
    if (filter_bits == nullptr) {
        HWY_DYNAMIC_DISPATCH(ComputeBuckets)(words, key_mask, bucket_count, buckets);
    } else {
        HWY_DYNAMIC_DISPATCH(ComputeBucketsAndBits)(words, key_mask, bucket_count, buckets, filter_bits);
    }
}

}  // namespace splitplan
#endif
