// Inner loops over consecutive rows, of which a bit mask selects some. Dispatched at run time like those of
// kernels.hpp. Every array is a VectorArray with at most RowMask::kMaxRowCount elements in use.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "scan/kernels.hpp"

namespace splitplan {

/// Bit i stands for row i. The bits after the last row are clear.
struct RowMask {
    /// A few columns of this many 64-bit values fit in the L1 cache.
    static constexpr uint32_t kMaxRowCount = 1024;

    std::array<uint64_t, kMaxRowCount / 64> words;

    static RowMask SelectFirstRows(uint32_t row_count);
    /// Requires a set bit.
    [[nodiscard]] uint32_t FindFirstRow() const;
};

/// Includes both bounds. If `minimum` exceeds `maximum`, it wraps around.
struct CodeRange {
    uint32_t minimum = 0;
    uint32_t maximum = 0;
};

/// Returns the number of bits in `intersection`.
uint32_t IntersectMasks(const RowMask& first, const RowMask& second, RowMask& intersection);

/// Clears the bits of the `codes` outside `range`. Returns the number of remaining bits.
uint32_t MaskCodesInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask);

/// Sets `parts[i]` to the rows of `mask` whose code is i, and `row_counts[i]` to their number. There are at most 255
/// parts.
void DivideMask(std::span<const uint32_t> codes, const RowMask& mask, std::span<RowMask> parts, uint32_t* row_counts);

/// Clears the bits of the `values` that are 0, which includes the NULLs.
void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask);

/// Each code has at most `bit_width` bits.
uint64_t SumMaskedCodes(std::span<const uint32_t> codes, uint32_t bit_width, const RowMask& mask);

/// The sum must not overflow.
int64_t SumMaskedIntegers(std::span<const int64_t> values, const RowMask& mask);

/// `values` are the bit patterns of doubles.
double SumMaskedDoubles(std::span<const int64_t> values, const RowMask& mask);

/// Without a set bit, the minimum is INT64_MAX and the maximum INT64_MIN.
ValueRange FindMaskedExtremes(std::span<const int64_t> values, const RowMask& mask);

}  // namespace splitplan
