// Inner loops that read or update an array at an index that each row supplies. Dispatched at run time like those of
// kernels.hpp. Every array with one element per row is a VectorArray.
#pragma once

#include "scan/mask_kernels.hpp"

namespace splitplan {

/// Writes `table[code]` for each of `codes`, and the last element of `table` for a larger code.
void TranslateCodes(std::span<const uint32_t> codes, std::span<const uint32_t> table, uint32_t* output);
void TranslateCodes(std::span<const uint32_t> codes, std::span<const uint8_t> table, uint32_t* output);

/// Writes the offset from `range.minimum` of the value of each of `codes`, or kNoMatch for NULL and for a value outside
/// `range`, whose width must be below kNoMatch.
void ConvertToOffsets(std::span<const uint32_t> codes, FrameOfReference frame, ValueRange range, uint32_t* offsets);

/// Writes `codes[i] * factor + addends[i]`. `output` can be either input.
void MultiplyAddCodes(std::span<const uint32_t> codes, uint32_t factor, const uint32_t* addends, uint32_t* output);

/// Writes the indexes of the set bits among the first `row_count` of `mask`. Returns their count.
size_t ListMaskedRows(const RowMask& mask, size_t row_count, uint32_t* indexes);

/// Copies the `codes` that `mask` selects, and writes kNoMatch for the others.
void KeepMaskedCodes(std::span<const uint32_t> codes, const RowMask& mask, uint32_t* output);

/// The rows for which AddToCells updates a cell.
struct CellUpdates {
    const uint32_t* cells = nullptr;
    const uint32_t* codes = nullptr;
    uint64_t increment = 0;
    const uint32_t* indexes = nullptr;  ///< Of the rows in `cells` and `codes`. nullptr selects the first `count`.
    size_t count = 0;
};

/// Adds each row's code and `increment` to `words[cell]`. Writes the index of each row that found 0 there, and returns
/// their count.
size_t AddToCells(const CellUpdates& updates, uint64_t* words, uint32_t* first_indexes);

/// An array with `stride` elements per group, of which the first stands for the value `base`. The kIgnoredWordCount
/// words before the groups absorb the rows of the group kNoMatch.
struct SummaryArray {
    static constexpr uint32_t kIgnoredWordCount = 64;

    int word_shift = 0;  ///< A word has 2^word_shift elements.
    int64_t base = 0;
    uint32_t stride = 0;
};

/// Writes the index of the element of each of `values` in its group. `array` must have fewer than 2^32 elements.
void LocateValues(std::span<const int64_t> values, const uint32_t* groups, SummaryArray array, uint32_t* elements);
/// Likewise for the values of `codes` in `frame`. It ignores the rows outside `mask`, whose groups can be any.
void LocateCodes(std::span<const uint32_t> codes, FrameOfReference frame, const RowMask& mask, const uint32_t* groups,
                 SummaryArray array, uint32_t* elements);

/// Can overwrite one SIMD vector after `bits`.
void SetBits(std::span<uint32_t> bits, uint64_t* words);

void IncrementWords(std::span<const uint32_t> indexes, uint64_t* words);

}  // namespace splitplan
