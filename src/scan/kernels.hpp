// The scan's inner loops. Each is compiled for several instruction sets and dispatched at run time.
// Counts are at most kVectorSize, and every array of that count is a VectorArray.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "scan/integer_vector.hpp"
#include "scan/packed_array.hpp"

namespace splitplan {

/// Keeps the byte offset of every code within 32 bits.
inline constexpr uint32_t kMaxColumnRowCount = 1 << 28;

struct RowSelection {
    const uint32_t* rows = nullptr;
    size_t count = 0;
    bool is_contiguous = false;  ///< rows[i] == rows[0] + i. UnpackCodes then reads only rows[0].
    bool has_null_row = false;   ///< A row can equal the column's row count, which reads as NULL.
};

/// Consecutive rows that pass a filter.
struct RowRun {
    uint32_t begin = 0;
    uint32_t end = 0;
    uint32_t key_id = 0;  ///< The key id of the rows' key, if the filter has a key index.
};

/// Includes both bounds.
struct ValueRange {
    int64_t minimum = INT64_MIN;
    int64_t maximum = INT64_MAX;

    [[nodiscard]] uint64_t GetWidth() const { return static_cast<uint64_t>(maximum) - minimum; }
};

/// Maps a code to the value `base + code * step`, modulo 2^64.
struct FrameOfReference {
    int64_t base = 0;
    uint64_t step = 1;
    uint64_t null_code = 0;  ///< Represents NULL. Every other code is smaller.

    bool operator==(const FrameOfReference&) const = default;
    [[nodiscard]] int64_t DecodeValue(uint64_t code) const {
        return static_cast<int64_t>(static_cast<uint64_t>(base) + (code * step));
    }
    /// Without values, the range holds only `base`.
    [[nodiscard]] ValueRange GetRange() const {
        return {.minimum = base, .maximum = null_code == 0 ? base : DecodeValue(null_code - 1)};
    }
};

/// 32 bits of a bitmap, and the number of set bits in the preceding words.
struct RankWord {
    uint32_t bits = 0;
    uint32_t rank = 0;
};

inline void SetBit(std::span<RankWord> bitmap, uint64_t bit) { bitmap[bit / 32].bits |= 1U << (bit % 32); }

/// The result of looking up a key that is absent or NULL.
inline constexpr uint32_t kNoMatch = UINT32_MAX;

/// Requires `array.bit_width` <= 32.
void UnpackCodes(PackedArray array, RowSelection selection, uint32_t* codes);

/// Unpacks the codes of the first of `runs`, and prefetches those of a later one. Requires `array.bit_width` <= 32.
void UnpackFirstRun(PackedArray array, std::span<const RowRun> runs, uint32_t* codes);

/// Decodes NULL as the largest value of `frame`.
void DecodeValidCodes(std::span<const uint32_t> codes, FrameOfReference frame, int64_t* values);

/// Sets `output.null_flags` only if the caller has set `output.has_null_flags`.
void DecodeIntegers(PackedArray array, FrameOfReference frame, RowSelection selection, IntegerVector& output);

/// Writes the indexes into `selection` whose code is in [`minimum`, `maximum`]. Returns their count.
size_t SelectCodesInRange(PackedArray array, RowSelection selection, uint64_t minimum, uint64_t maximum,
                          uint32_t* indexes);

/// Writes the indexes for which the code is not `null_code` and bit `code + bit_offset` (modulo 2^32) exists and is
/// set. Returns their count.
size_t SelectCodesInBitmap(std::span<const uint32_t> codes, uint32_t null_code, std::span<const RankWord> bitmap,
                           uint32_t bit_offset, uint32_t* indexes);

/// Writes the indexes of the `values` in [`minimum`, `maximum`]. Returns their count.
size_t SelectValuesInRange(std::span<const uint32_t> values, uint32_t minimum, uint32_t maximum, uint32_t* indexes);

/// Writes the indexes of the `key_ids` that are not kNoMatch. Returns their count.
inline size_t SelectMatches(std::span<const uint32_t> key_ids, uint32_t* indexes) {
    return SelectValuesInRange(key_ids, 0, kNoMatch - 1, indexes);
}

/// Sets bit `key - base` for each key.
void SetKeyBits(std::span<const int64_t> keys, int64_t base, std::span<RankWord> bitmap);

/// Sets the rank of each word. `bit_count` set bits precede `bitmap`. Returns the number through its end.
uint32_t ComputeRanks(std::span<RankWord> bitmap, uint32_t bit_count);

/// Writes the rank of bit `key - base`, or kNoMatch if that bit is absent or clear. The last bit must be clear.
void LookUpRanks(std::span<const int64_t> keys, int64_t base, std::span<const RankWord> bitmap, uint32_t* ranks);

/// Writes the upper `bit_count` bits, at most 32, of a hash of each key.
void HashKeys(std::span<const int64_t> keys, int bit_count, uint32_t* hashes);

inline constexpr size_t kMaxRunLookupCount = kVectorSize / 2;

/// Writes the run of each of at most kMaxRunLookupCount `keys` that has rows, and returns their count. Element
/// `key - base` of `run_index` is the first row of a key.
size_t FindKeyRuns(PackedArray run_index, int64_t base, std::span<const int64_t> keys, const uint32_t* key_ids,
                   RowRun* runs);

/// Moves up to `capacity` rows from the front of `runs` to `rows`, with their key ids. Returns their count.
size_t ExpandRuns(std::span<RowRun>& runs, size_t capacity, uint32_t* rows, uint32_t* key_ids);

/// Sets `values[i]` to `values[indexes[i]]`. The indexes must ascend.
void CompactValues(std::span<const uint32_t> indexes, uint32_t* values);

/// Writes the end of each run of equal `values`. Returns the number of runs, or 0 if it exceeds `max_run_count`.
size_t FindRunEnds(std::span<const uint32_t> values, size_t max_run_count, uint32_t* run_ends);

/// Sets `numbers[i]` to `numbers[i] * radix + digits[i]`.
void AppendDigits(std::span<const uint32_t> digits, uint32_t radix, uint32_t* numbers);

/// Writes `(value - frame.base) / frame.step`, or `frame.null_code`. The differences must be below 2^52.
void AssignBuckets(const IntegerVector& integers, size_t count, FrameOfReference frame, uint32_t* buckets);

/// Returns a number that is at least the absolute value, minus 1, of each of `values`.
uint64_t BoundMagnitudes(std::span<const int64_t> values);

/// Writes `first`, `first + 1` and so on.
void FillSequence(uint32_t first, size_t count, uint32_t* output);

inline RowSelection SelectRange(uint32_t first_row, size_t count, VectorArray<uint32_t>& rows) {
    FillSequence(first_row, count, rows.data());
    return {.rows = rows.data(), .count = count, .is_contiguous = count > 0};
}

/// Requires at least one value.
ValueRange FindExtremes(std::span<const int64_t> values);

/// Writes the code of each of `integers`.
void EncodeIntegers(const IntegerVector& integers, size_t count, FrameOfReference frame, uint64_t* codes);

/// Appends the offset of each key in `range` as a digit to `packed_keys`. A key outside `range` sets the NULL flag.
void AppendKeyColumn(const IntegerVector& keys, size_t count, ValueRange range, IntegerVector& packed_keys);

}  // namespace splitplan
