#include "scan/kernels.hpp"

#include <hwy/cache_control.h>

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scan/kernels.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<uint32_t, 16> kLanes;
constexpr simd::CappedTag<int32_t, 16> kSignedLanes;
constexpr size_t kGatherPrefetchRows = 128;
/// A bitmap of this size stays in the L2 cache.
constexpr size_t kMaxCachedBitmapBytes = 512 << 10;
constexpr size_t kScatteredPrefetchRows = 320;
constexpr size_t kClusteredPrefetchRows = 1024;
constexpr size_t kClusteredPrefetchStride = 8;
/// Such a code lies within the 4 bytes from its first.
constexpr uint32_t kMaxOneWordBitWidth = 25;
constexpr size_t kScatterPrefetchRows = 32;
constexpr size_t kSequentialPrefetchBytes = 4096;

using Lanes = simd::Vec<decltype(kLanes)>;

/// Writes one vector that starts with the lanes of `mask`. Returns their count.
HWY_INLINE size_t StoreSelected(Lanes values, simd::Mask<decltype(kLanes)> mask, uint32_t* output) {
    simd::StoreU(simd::Compress(values, mask), kLanes, output);
    return simd::CountTrue(kLanes, mask);
}

/// Returns the 32 bits at each of `bit_offsets` from `bytes`. The offsets must be below the bit count of a vector.
HWY_INLINE Lanes ExtractWords(const uint8_t* bytes, Lanes bit_offsets) {
    const simd::Repartition<uint8_t, decltype(kLanes)> byte_lanes;
    const auto maximum_shift = simd::Set(kLanes, 31);
    const auto word_indexes = simd::IndicesFromVec(kLanes, simd::ShiftRight<5>(bit_offsets));
    const auto shifts = simd::And(bit_offsets, maximum_shift);
    const auto low = simd::TableLookupLanes(simd::BitCast(kLanes, simd::LoadU(byte_lanes, bytes)), word_indexes);
    const auto high = simd::TableLookupLanes(simd::BitCast(kLanes, simd::LoadU(byte_lanes, bytes + 4)), word_indexes);
    return simd::Or(simd::Shr(low, shifts), simd::Shl(simd::ShiftLeft<1>(high), simd::Sub(maximum_shift, shifts)));
}

/// Prefetches as many bytes as it reads, from `prefetch_address`.
void UnpackContiguousCodes(PackedArray array, uint64_t first_row, size_t count, const uint8_t* prefetch_address,
                           uint32_t* HWY_RESTRICT codes) {
    const auto lane_offsets = simd::Mul(simd::Iota(kLanes, 0), simd::Set(kLanes, array.bit_width));
    const auto mask = simd::Set(kLanes, static_cast<uint32_t>(array.GetMask()));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL  // These targets permute the bytes of a whole vector in one instruction.
    if (array.bit_width <= kMaxOneWordBitWidth) {
        const simd::Repartition<uint8_t, decltype(kLanes)> byte_lanes;
        const auto offsets = simd::Add(lane_offsets, simd::Set(kLanes, first_row * array.bit_width % 8));
        const auto word_bytes =
            simd::MulAdd(simd::ShiftRight<3>(offsets), simd::Set(kLanes, 0x01010101), simd::Set(kLanes, 0x03020100));
        const auto byte_indexes = simd::IndicesFromVec(byte_lanes, simd::BitCast(byte_lanes, word_bytes));
        const auto shifts = simd::And(offsets, simd::Set(kLanes, 7));
        const uint8_t* bytes = array.GetAddress(first_row);
        for (size_t index = 0, byte_offset = 0; index < count; index += simd::Lanes(kLanes)) {
            hwy::Prefetch(prefetch_address + byte_offset);
            const auto words = simd::TableLookupLanes(simd::LoadU(byte_lanes, bytes + byte_offset), byte_indexes);
            simd::StoreU(simd::And(simd::Shr(simd::BitCast(kLanes, words), shifts), mask), kLanes, codes + index);
            byte_offset += simd::Lanes(kLanes) * array.bit_width / 8;
        }
        return;
    }
#endif
    // Eight codes fill whole bytes, so the vectors of one pass have the same bit offsets.
    const size_t stride = std::max<size_t>(8, simd::Lanes(kLanes));
    for (size_t first_index = 0; first_index < stride; first_index += simd::Lanes(kLanes)) {
        const uint8_t* bytes = array.GetAddress(first_row + first_index);
        const auto offsets =
            simd::Add(lane_offsets, simd::Set(kLanes, (first_row + first_index) * array.bit_width % 8));
        size_t byte_offset = 0;
        for (size_t index = first_index; index < count; index += stride) {
            hwy::Prefetch(prefetch_address + byte_offset);
            simd::StoreU(simd::And(ExtractWords(bytes + byte_offset, offsets), mask), kLanes, codes + index);
            byte_offset += stride * array.bit_width / 8;
        }
    }
}

void UnpackFirstRun(PackedArray array, std::span<const RowRun> runs, uint32_t* codes) {
    const RowRun& later_run = runs[std::min<size_t>(2, runs.size() - 1)];
    UnpackContiguousCodes(array, runs[0].begin, runs[0].end - runs[0].begin, array.GetAddress(later_run.begin), codes);
}

void DecodeValidCodes(std::span<const uint32_t> codes, FrameOfReference frame, int64_t* HWY_RESTRICT values) {
    const auto max_code = static_cast<uint32_t>(frame.null_code - 1);
    for (size_t index = 0; index < codes.size(); ++index) {
        values[index] = frame.DecodeValue(std::min(codes[index], max_code));
    }
}

/// Lanes beyond the end of `selection` repeat the row at `index`.
HWY_INLINE Lanes LoadRows(RowSelection selection, size_t index) {
    const uint32_t* rows = selection.rows + index;
    if (index + simd::Lanes(kLanes) <= selection.count) {
        return simd::LoadU(kLanes, rows);
    }
    return simd::LoadNOr(simd::Set(kLanes, *rows), kLanes, rows, selection.count - index);
}

/// Calls `visit(index, byte_offsets)` for each vector of `selection`. It prefetches every code, even those that share
/// a cache line, which is faster than one prefetch per line; see journal/scan-roofline.md.
template <typename Visitor>
HWY_INLINE void VisitCodeOffsets(PackedArray array, RowSelection selection, const Visitor& visit) {
    alignas(64) std::array<uint32_t, kVectorSize + kScatteredPrefetchRows + kLanes.MaxLanes()> byte_offsets;
    const auto bit_width = simd::Set(kLanes, array.bit_width);
    for (size_t index = 0; index < selection.count; index += simd::Lanes(kLanes)) {
        const auto rows = LoadRows(selection, index);
        // `rows * bit_width` can exceed 32 bits.
        const auto remainder_bits = simd::Mul(simd::And(rows, simd::Set(kLanes, 7)), bit_width);
        simd::Store(simd::MulAdd(simd::ShiftRight<3>(rows), bit_width, simd::ShiftRight<3>(remainder_bits)), kLanes,
                    byte_offsets.data() + index);
    }
    std::fill_n(byte_offsets.data() + selection.count, kScatteredPrefetchRows + kLanes.MaxLanes(), 0);
    for (size_t index = 0; index < std::min(kScatteredPrefetchRows, selection.count); ++index) {
        hwy::Prefetch(array.bytes + byte_offsets[index]);
    }
    const size_t lane_count = simd::Lanes(kLanes);
    for (size_t index = 0; index < selection.count; index += lane_count) {
#pragma GCC unroll 16
        for (size_t lane = 0; lane < lane_count; ++lane) {
            hwy::Prefetch(array.bytes + byte_offsets[index + kScatteredPrefetchRows + lane]);
        }
        visit(index, byte_offsets.data() + index);
    }
}

void GatherScatteredCodes(PackedArray array, RowSelection selection, uint32_t* HWY_RESTRICT codes) {
    // GatherOffset does not require alignment.
    const auto* base = reinterpret_cast<const uint32_t*>(array.bytes);
    VisitCodeOffsets(array, selection, [&](size_t index, const uint32_t* byte_offsets) HWY_ATTR {
        const auto offsets = simd::BitCast(kSignedLanes, simd::Load(kLanes, byte_offsets));
        const auto shifts =
            simd::And(simd::Mul(LoadRows(selection, index), simd::Set(kLanes, array.bit_width)), simd::Set(kLanes, 7));
        auto words = simd::Shr(simd::GatherOffset(kLanes, base, offsets), shifts);
        if (array.bit_width > kMaxOneWordBitWidth) {
            const auto high = simd::ShiftLeft<1>(simd::GatherOffset(kLanes, base + 1, offsets));
            words = simd::Or(words, simd::Shl(high, simd::Sub(simd::Set(kLanes, 31), shifts)));
        }
        simd::StoreU(simd::And(words, simd::Set(kLanes, static_cast<uint32_t>(array.GetMask()))), kLanes,
                     codes + index);
    });
}

/// Returns how many codes can follow the first in one call of ExtractWords.
uint32_t GetMaxSharedLoadDistance(PackedArray array) { return ((32 * simd::Lanes(kLanes)) - 8) / array.bit_width; }

/// Returns true if the rows of at least three quarters of the vectors lie close together.
bool IsClustered(PackedArray array, RowSelection selection) {
    const uint32_t max_distance = GetMaxSharedLoadDistance(array);
    const size_t lane_count = simd::Lanes(kLanes);
    size_t dense_row_count = 0;
    for (size_t index = 0; index + lane_count <= selection.count; index += lane_count) {
        const uint32_t distance = selection.rows[index + lane_count - 1] - selection.rows[index];
        dense_row_count += distance <= max_distance ? lane_count : 0;
    }
    return 4 * dense_row_count >= 3 * selection.count;
}

/// The rows of a vector share one load if they lie close together.
void GatherClusteredCodes(PackedArray array, RowSelection selection, uint32_t* HWY_RESTRICT codes) {
    const auto bit_width = simd::Set(kLanes, array.bit_width);
    const auto mask = simd::Set(kLanes, static_cast<uint32_t>(array.GetMask()));
    const auto max_distance = simd::Set(kLanes, GetMaxSharedLoadDistance(array));
    size_t prefetch_index = 0;
    for (size_t index = 0; index < selection.count; index += simd::Lanes(kLanes)) {
        for (; prefetch_index < std::min(index + kClusteredPrefetchRows, selection.count);
             prefetch_index += kClusteredPrefetchStride) {
            hwy::Prefetch(array.GetAddress(selection.rows[prefetch_index]));
        }
        const uint32_t first_row = selection.rows[index];
        const auto distances = simd::Sub(LoadRows(selection, index), simd::Set(kLanes, first_row));
        if (simd::AllTrue(kLanes, simd::Le(distances, max_distance))) {
            const auto bit_offsets =
                simd::MulAdd(distances, bit_width, simd::Set(kLanes, first_row * array.bit_width % 8));
            simd::StoreU(simd::And(ExtractWords(array.GetAddress(first_row), bit_offsets), mask), kLanes,
                         codes + index);
            continue;
        }
        for (size_t lane = 0; lane < std::min(simd::Lanes(kLanes), selection.count - index); ++lane) {
            codes[index + lane] = array.GetValue(selection.rows[index + lane]);
        }
    }
}

void GatherWideCodes(PackedArray array, RowSelection selection, uint64_t* HWY_RESTRICT codes) {
    VisitCodeOffsets(array, selection, [&](size_t index, const uint32_t* byte_offsets) HWY_ATTR {
        for (size_t lane = 0; lane < simd::Lanes(kLanes); ++lane) {
            std::memcpy(codes + index + lane, array.bytes + byte_offsets[lane], sizeof(uint64_t));
        }
    });
    const uint64_t mask = array.GetMask();
    for (size_t index = 0; index < selection.count; ++index) {
        codes[index] = (codes[index] >> (selection.rows[index] * uint64_t{array.bit_width} % 8)) & mask;
    }
}

void UnpackCodes(PackedArray array, RowSelection selection, uint32_t* codes) {
    if (selection.is_contiguous) {
        UnpackContiguousCodes(array, selection.rows[0], selection.count,
                              array.GetAddress(selection.rows[0]) + kSequentialPrefetchBytes, codes);
    } else if (IsClustered(array, selection)) {
        GatherClusteredCodes(array, selection, codes);
    } else {
        GatherScatteredCodes(array, selection, codes);
    }
}

template <typename Code>
HWY_INLINE void DecodeCodes(const Code* HWY_RESTRICT codes, size_t count, FrameOfReference frame,
                            IntegerVector& output) {
    int64_t* HWY_RESTRICT values = output.values.data();
    uint8_t* HWY_RESTRICT null_flags = output.null_flags.data();
    for (size_t index = 0; index < count; ++index) {
        values[index] = frame.DecodeValue(codes[index]);
    }
    if (output.has_null_flags) {
        for (size_t index = 0; index < count; ++index) {
            const bool is_null = codes[index] == static_cast<Code>(frame.null_code);
            null_flags[index] = static_cast<uint8_t>(is_null);
            values[index] &= static_cast<int64_t>(is_null) - 1;
        }
    }
}

void DecodeIntegers(PackedArray array, FrameOfReference frame, RowSelection selection, IntegerVector& output) {
    if (array.bit_width <= 32) {
        alignas(64) VectorArray<uint32_t> codes;
        HWY_NAMESPACE::UnpackCodes(array, selection, codes.data());
        DecodeCodes(codes.data(), selection.count, frame, output);
    } else {
        alignas(64) VectorArray<uint64_t> codes;
        GatherWideCodes(array, selection, codes.data());
        DecodeCodes(codes.data(), selection.count, frame, output);
    }
}

/// Appends the indexes of the lanes of `mask`, which starts at `index`, that are below `count`.
HWY_INLINE size_t StoreIndexes(simd::Mask<decltype(kLanes)> mask, size_t index, size_t count, uint32_t* output) {
    const auto indexes = simd::Iota(kLanes, static_cast<uint32_t>(index));
    const auto selected = simd::And(mask, simd::Lt(indexes, simd::Set(kLanes, static_cast<uint32_t>(count))));
    return StoreSelected(indexes, selected, output);
}

size_t SelectValuesInRange(std::span<const uint32_t> values, uint32_t minimum, uint32_t maximum, uint32_t* indexes) {
    size_t selected_count = 0;
    for (size_t index = 0; index < values.size(); index += simd::Lanes(kLanes)) {
        const auto distances = simd::Sub(simd::LoadU(kLanes, values.data() + index), simd::Set(kLanes, minimum));
        const auto mask = simd::Le(distances, simd::Set(kLanes, maximum - minimum));
        selected_count += StoreIndexes(mask, index, values.size(), indexes + selected_count);
    }
    return selected_count;
}

size_t SelectCodesInRange(PackedArray array, RowSelection selection, uint64_t minimum, uint64_t maximum,
                          uint32_t* indexes) {
    if (array.bit_width <= 32) {
        alignas(64) VectorArray<uint32_t> codes;
        HWY_NAMESPACE::UnpackCodes(array, selection, codes.data());
        return HWY_NAMESPACE::SelectValuesInRange({codes.data(), selection.count}, minimum, maximum, indexes);
    }
    size_t selected_count = 0;
    for (size_t index = 0; index < selection.count; ++index) {
        indexes[selected_count] = index;
        selected_count += static_cast<size_t>(array.GetValue(selection.rows[index]) - minimum <= maximum - minimum);
    }
    return selected_count;
}

size_t SelectCodesInBitmap(std::span<const uint32_t> codes, uint32_t null_code, std::span<const RankWord> bitmap,
                           uint32_t bit_offset, uint32_t* indexes) {
    const auto last_word = simd::Set(kLanes, static_cast<uint32_t>(bitmap.size() - 1));
    size_t selected_count = 0;
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kLanes)) {
        const auto code = simd::LoadU(kLanes, codes.data() + index);
        const auto bit = simd::Add(code, simd::Set(kLanes, bit_offset));
        const auto word_index = simd::ShiftRight<5>(bit);
        const auto field_index = simd::BitCast(kSignedLanes, simd::ShiftLeft<1>(simd::Min(word_index, last_word)));
        const auto word = simd::GatherIndex(kLanes, &bitmap.front().bits, field_index);
        const auto is_set = simd::TestBit(simd::Shr(word, simd::And(bit, simd::Set(kLanes, 31))), simd::Set(kLanes, 1));
        const auto is_valid = simd::And(simd::Le(word_index, last_word), simd::Ne(code, simd::Set(kLanes, null_code)));
        selected_count += StoreIndexes(simd::And(is_set, is_valid), index, codes.size(), indexes + selected_count);
    }
    return selected_count;
}

void LookUpRanks(std::span<const int64_t> keys, int64_t base, std::span<const RankWord> bitmap,
                 uint32_t* HWY_RESTRICT ranks) {
    const uint64_t last_bit = (bitmap.size() * 32) - 1;
    alignas(64) std::array<uint32_t, kVectorSize + kGatherPrefetchRows + kLanes.MaxLanes()> bits;
    for (size_t index = 0; index < keys.size(); ++index) {
        bits[index] = std::min(static_cast<uint64_t>(keys[index]) - static_cast<uint64_t>(base), uint64_t{last_bit});
    }
    const size_t lane_count = simd::Lanes(kLanes);
    std::fill_n(bits.data() + keys.size(), kGatherPrefetchRows + lane_count, 0);
    for (size_t index = 0; index < keys.size(); index += lane_count) {
        for (size_t lane = 0; bitmap.size_bytes() > kMaxCachedBitmapBytes && lane < lane_count; ++lane) {
            hwy::Prefetch(&bitmap[bits[index + kGatherPrefetchRows + lane] / 32]);
        }
        const auto bit = simd::Load(kLanes, bits.data() + index);
        const auto field_index = simd::BitCast(kSignedLanes, simd::ShiftLeft<1>(simd::ShiftRight<5>(bit)));
        const auto bits_through_key = simd::Shl(simd::GatherIndex(kLanes, &bitmap.front().bits, field_index),
                                                simd::AndNot(bit, simd::Set(kLanes, 31)));
        const auto count_through_key = simd::Add(simd::GatherIndex(kLanes, &bitmap.front().rank, field_index),
                                                 simd::PopulationCount(bits_through_key));
        const auto is_set = simd::TestBit(bits_through_key, simd::Set(kLanes, 1U << 31));
        simd::StoreN(simd::Sub(simd::IfThenElseZero(is_set, count_through_key), simd::Set(kLanes, 1)), kLanes,
                     ranks + index, keys.size() - index);
    }
}

void HashKeys(std::span<const int64_t> keys, int bit_count, uint32_t* HWY_RESTRICT hashes) {
    for (size_t index = 0; index < keys.size(); ++index) {
        hashes[index] =
            (static_cast<uint64_t>(keys[index]) * 0x9E3779B97F4A7C15) >> (64 - bit_count);  // Fibonacci hashing.
    }
}

void FillSequence(uint32_t first, size_t count, uint32_t* output) {
    for (size_t index = 0; index < count; index += simd::Lanes(kLanes)) {
        simd::StoreU(simd::Iota(kLanes, static_cast<uint32_t>(first + index)), kLanes, output + index);
    }
}

size_t FindKeyRuns(PackedArray run_index, int64_t base, std::span<const int64_t> keys, const uint32_t* key_ids,
                   RowRun* HWY_RESTRICT runs) {
    alignas(64) VectorArray<uint32_t> codes;
    for (size_t index = 0; index < keys.size(); ++index) {
        codes[2 * index] = keys[index] - base;
        codes[(2 * index) + 1] = keys[index] - base + 1;
    }
    alignas(64) std::array<uint32_t, kVectorSize + (2 * kLanes.MaxLanes())> bounds;
    GatherScatteredCodes(run_index, {.rows = codes.data(), .count = 2 * keys.size()}, bounds.data());
    std::fill_n(bounds.data() + (2 * keys.size()), 2 * kLanes.MaxLanes(), 0);
    size_t run_count = 0;
    for (size_t index = 0; index < keys.size(); index += simd::Lanes(kLanes)) {
        Lanes begins;
        Lanes ends;
        simd::LoadInterleaved2(kLanes, bounds.data() + (2 * index), begins, ends);
        const auto has_rows = simd::Lt(begins, ends);
        simd::StoreInterleaved3(simd::Compress(begins, has_rows), simd::Compress(ends, has_rows),
                                simd::Compress(simd::LoadU(kLanes, key_ids + index), has_rows), kLanes,
                                reinterpret_cast<uint32_t*>(runs + run_count));
        run_count += simd::CountTrue(kLanes, has_rows);
    }
    return run_count;
}

size_t ExpandRuns(std::span<RowRun>& runs, size_t capacity, uint32_t* HWY_RESTRICT rows,
                  uint32_t* HWY_RESTRICT key_ids) {
    std::span<RowRun> remaining_runs = runs;
    size_t row_count = 0;
    for (; !remaining_runs.empty(); remaining_runs = remaining_runs.subspan(1)) {
        const RowRun run = remaining_runs.front();
        const size_t length = std::min<size_t>(run.end - run.begin, capacity - row_count);
        for (size_t index = 0; index < length; index += simd::Lanes(kLanes)) {
            simd::StoreU(simd::Iota(kLanes, static_cast<uint32_t>(run.begin + index)), kLanes,
                         rows + row_count + index);
            simd::StoreU(simd::Set(kLanes, run.key_id), kLanes, key_ids + row_count + index);
        }
        row_count += length;
        if (run.begin + length < run.end) {
            remaining_runs.front().begin += length;
            break;
        }
    }
    runs = remaining_runs;
    return row_count;
}

void CompactValues(std::span<const uint32_t> indexes, uint32_t* values) {
    size_t index = 0;
    for (; index + simd::Lanes(kLanes) <= indexes.size(); index += simd::Lanes(kLanes)) {
        const auto sources = simd::BitCast(kSignedLanes, simd::LoadU(kLanes, indexes.data() + index));
        const uint32_t first = indexes[index];
        const size_t end = first + (2 * simd::Lanes(kLanes));
        if (indexes[index + simd::Lanes(kLanes) - 1] >= end) {
            simd::StoreU(simd::GatherIndex(kLanes, values, sources), kLanes, values + index);
            continue;
        }
        const auto distances = simd::Sub(sources, simd::Set(kSignedLanes, static_cast<int32_t>(first)));
        simd::StoreU(simd::TwoTablesLookupLanes(kLanes, simd::LoadU(kLanes, values + first),
                                                simd::LoadU(kLanes, values + first + simd::Lanes(kLanes)),
                                                simd::IndicesFromVec(kLanes, distances)),
                     kLanes, values + index);
    }
    for (; index < indexes.size(); ++index) {
        values[index] = values[indexes[index]];
    }
}

size_t FindRunEnds(std::span<const uint32_t> values, size_t max_run_count, uint32_t* run_ends) {
    size_t run_count = 0;
    for (size_t index = 1; index < values.size() && run_count < max_run_count; index += simd::Lanes(kLanes)) {
        const auto differs =
            simd::Ne(simd::LoadU(kLanes, values.data() + index), simd::LoadU(kLanes, values.data() + index - 1));
        run_count += StoreIndexes(differs, index, values.size(), run_ends + run_count);
    }
    run_ends[run_count] = values.size();
    return run_count < max_run_count ? run_count + 1 : 0;
}

void AppendDigits(std::span<const uint32_t> digits, uint32_t radix, uint32_t* HWY_RESTRICT numbers) {
    for (size_t index = 0; index < digits.size(); ++index) {
        numbers[index] = (numbers[index] * radix) + digits[index];
    }
}

void AssignBuckets(const IntegerVector& integers, size_t count, FrameOfReference frame,
                   uint32_t* HWY_RESTRICT buckets) {
    // Below 2^52, a floating-point quotient never rounds up to the next integer. Integer division does not vectorize.
    for (size_t index = 0; index < count; ++index) {
        const int64_t distance = std::clamp<int64_t>(integers.values[index] - frame.base, 0,
                                                     frame.DecodeValue(frame.null_code) - frame.base);
        buckets[index] = static_cast<int32_t>(static_cast<double>(distance) / static_cast<double>(frame.step));
    }
    for (size_t index = 0; integers.has_null_flags && index < count; ++index) {
        buckets[index] = integers.null_flags[index] != 0 ? frame.null_code : buckets[index];
    }
}

uint64_t BoundMagnitudes(std::span<const int64_t> values) {
    int64_t bits = 0;
    for (const int64_t value : values) {
        bits |= value ^ (value >> 63);
    }
    return bits;
}

void SetKeyBits(std::span<const int64_t> keys, int64_t base, std::span<RankWord> bitmap) {
    for (size_t index = 0; index < keys.size(); ++index) {
        hwy::Prefetch(
            &bitmap[static_cast<uint64_t>(keys[std::min(index + kScatterPrefetchRows, keys.size() - 1)] - base) / 32]);
        SetBit(bitmap, keys[index] - base);
    }
}

uint32_t ComputeRanks(std::span<RankWord> bitmap, uint32_t bit_count) {
    for (RankWord& word : bitmap) {
        word.rank = bit_count;
        bit_count += std::popcount(word.bits);
    }
    return bit_count;
}

ValueRange FindExtremes(std::span<const int64_t> values) {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    for (const int64_t value : values) {
        minimum = std::min(minimum, value);
        maximum = std::max(maximum, value);
    }
    return {.minimum = minimum, .maximum = maximum};
}

void EncodeIntegers(const IntegerVector& integers, size_t count, FrameOfReference frame, uint64_t* HWY_RESTRICT codes) {
    for (size_t index = 0; index < count; ++index) {
        codes[index] = static_cast<uint64_t>(integers.values[index]) - frame.base;
    }
    for (size_t index = 0; frame.step > 1 && index < count; ++index) {
        codes[index] /= frame.step;
    }
    for (size_t index = 0; integers.has_null_flags && index < count; ++index) {
        codes[index] = integers.null_flags[index] != 0 ? frame.null_code : codes[index];
    }
}

void AppendKeyColumn(const IntegerVector& keys, size_t count, ValueRange range,
                     IntegerVector& HWY_RESTRICT packed_keys) {
    for (size_t index = 0; index < count; ++index) {
        const uint64_t digit = static_cast<uint64_t>(keys.values[index]) - range.minimum;
        packed_keys.values[index] = static_cast<int64_t>((packed_keys.values[index] * (range.GetWidth() + 1)) + digit);
        packed_keys.null_flags[index] |= static_cast<uint8_t>(digit > range.GetWidth());
    }
    for (size_t index = 0; keys.has_null_flags && index < count; ++index) {
        packed_keys.null_flags[index] |= keys.null_flags[index];
    }
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

HWY_EXPORT(UnpackCodes);
void UnpackCodes(PackedArray array, RowSelection selection, uint32_t* codes) {
    HWY_DYNAMIC_DISPATCH(UnpackCodes)(array, selection, codes);
}

HWY_EXPORT(UnpackFirstRun);
void UnpackFirstRun(PackedArray array, std::span<const RowRun> runs, uint32_t* codes) {
    HWY_DYNAMIC_DISPATCH(UnpackFirstRun)(array, runs, codes);
}

HWY_EXPORT(DecodeValidCodes);
void DecodeValidCodes(std::span<const uint32_t> codes, FrameOfReference frame, int64_t* values) {
    HWY_DYNAMIC_DISPATCH(DecodeValidCodes)(codes, frame, values);
}

HWY_EXPORT(DecodeIntegers);
void DecodeIntegers(PackedArray array, FrameOfReference frame, RowSelection selection, IntegerVector& output) {
    HWY_DYNAMIC_DISPATCH(DecodeIntegers)(array, frame, selection, output);
}

HWY_EXPORT(SelectCodesInRange);
size_t SelectCodesInRange(PackedArray array, RowSelection selection, uint64_t minimum, uint64_t maximum,
                          uint32_t* indexes) {
    return HWY_DYNAMIC_DISPATCH(SelectCodesInRange)(array, selection, minimum, maximum, indexes);
}

HWY_EXPORT(SelectCodesInBitmap);
size_t SelectCodesInBitmap(std::span<const uint32_t> codes, uint32_t null_code, std::span<const RankWord> bitmap,
                           uint32_t bit_offset, uint32_t* indexes) {
    return HWY_DYNAMIC_DISPATCH(SelectCodesInBitmap)(codes, null_code, bitmap, bit_offset, indexes);
}

HWY_EXPORT(SelectValuesInRange);
size_t SelectValuesInRange(std::span<const uint32_t> values, uint32_t minimum, uint32_t maximum, uint32_t* indexes) {
    return HWY_DYNAMIC_DISPATCH(SelectValuesInRange)(values, minimum, maximum, indexes);
}

HWY_EXPORT(SetKeyBits);
void SetKeyBits(std::span<const int64_t> keys, int64_t base, std::span<RankWord> bitmap) {
    HWY_DYNAMIC_DISPATCH(SetKeyBits)(keys, base, bitmap);
}

HWY_EXPORT(ComputeRanks);
uint32_t ComputeRanks(std::span<RankWord> bitmap, uint32_t bit_count) {
    return HWY_DYNAMIC_DISPATCH(ComputeRanks)(bitmap, bit_count);
}

HWY_EXPORT(LookUpRanks);
void LookUpRanks(std::span<const int64_t> keys, int64_t base, std::span<const RankWord> bitmap, uint32_t* ranks) {
    HWY_DYNAMIC_DISPATCH(LookUpRanks)(keys, base, bitmap, ranks);
}

HWY_EXPORT(HashKeys);
void HashKeys(std::span<const int64_t> keys, int bit_count, uint32_t* hashes) {
    HWY_DYNAMIC_DISPATCH(HashKeys)(keys, bit_count, hashes);
}

HWY_EXPORT(FindKeyRuns);
size_t FindKeyRuns(PackedArray run_index, int64_t base, std::span<const int64_t> keys, const uint32_t* key_ids,
                   RowRun* runs) {
    return HWY_DYNAMIC_DISPATCH(FindKeyRuns)(run_index, base, keys, key_ids, runs);
}

HWY_EXPORT(ExpandRuns);
size_t ExpandRuns(std::span<RowRun>& runs, size_t capacity, uint32_t* rows, uint32_t* key_ids) {
    return HWY_DYNAMIC_DISPATCH(ExpandRuns)(runs, capacity, rows, key_ids);
}

HWY_EXPORT(CompactValues);
void CompactValues(std::span<const uint32_t> indexes, uint32_t* values) {
    HWY_DYNAMIC_DISPATCH(CompactValues)(indexes, values);
}

HWY_EXPORT(FindRunEnds);
size_t FindRunEnds(std::span<const uint32_t> values, size_t max_run_count, uint32_t* run_ends) {
    return HWY_DYNAMIC_DISPATCH(FindRunEnds)(values, max_run_count, run_ends);
}

HWY_EXPORT(AppendDigits);
void AppendDigits(std::span<const uint32_t> digits, uint32_t radix, uint32_t* numbers) {
    HWY_DYNAMIC_DISPATCH(AppendDigits)(digits, radix, numbers);
}

HWY_EXPORT(AssignBuckets);
void AssignBuckets(const IntegerVector& integers, size_t count, FrameOfReference frame, uint32_t* buckets) {
    HWY_DYNAMIC_DISPATCH(AssignBuckets)(integers, count, frame, buckets);
}

HWY_EXPORT(BoundMagnitudes);
uint64_t BoundMagnitudes(std::span<const int64_t> values) { return HWY_DYNAMIC_DISPATCH(BoundMagnitudes)(values); }

HWY_EXPORT(FindExtremes);
ValueRange FindExtremes(std::span<const int64_t> values) { return HWY_DYNAMIC_DISPATCH(FindExtremes)(values); }

HWY_EXPORT(EncodeIntegers);
void EncodeIntegers(const IntegerVector& integers, size_t count, FrameOfReference frame, uint64_t* codes) {
    HWY_DYNAMIC_DISPATCH(EncodeIntegers)(integers, count, frame, codes);
}

HWY_EXPORT(AppendKeyColumn);
void AppendKeyColumn(const IntegerVector& keys, size_t count, ValueRange range, IntegerVector& packed_keys) {
    HWY_DYNAMIC_DISPATCH(AppendKeyColumn)(keys, count, range, packed_keys);
}

HWY_EXPORT(FillSequence);
void FillSequence(uint32_t first, size_t count, uint32_t* output) {
    HWY_DYNAMIC_DISPATCH(FillSequence)(first, count, output);
}

}  // namespace splitplan
#endif
