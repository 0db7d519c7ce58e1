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

/// Disjoint masks of the same rows. One pass over a column reduces several parts.
struct MaskParts {
    static constexpr size_t kMaxCount = 16;

    template <typename Element>
    using Array = std::array<Element, kMaxCount>;

    alignas(64) Array<RowMask> masks;
    Array<uint32_t> row_counts;
    size_t count = 0;
};

/// Codes of at most this many bits are unpacked to bytes, of which a vector holds four times as many.
inline constexpr uint32_t kMaxByteCodeBitWidth = 8;

using ByteCodeArray = std::array<uint8_t, RowMask::kMaxRowCount>;

/// Like UnpackFirstRun. Requires `array.bit_width` <= kMaxByteCodeBitWidth.
void UnpackByteCodes(PackedArray array, std::span<const RowRun> runs, ByteCodeArray& bytes);

/// Copies `codes`, and writes 255 for any larger one.
void NarrowCodes(std::span<const uint32_t> codes, ByteCodeArray& bytes);

/// Sets each part of `output` to the rows of that of `parts` which `mask` selects.
void IntersectParts(const MaskParts& parts, const RowMask& mask, MaskParts& output);

/// Clears the bits of the `codes` outside `range`. Returns the number of remaining bits. For bytes, the bounds of
/// `range` are taken modulo 256.
uint32_t MaskCodesInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask);
uint32_t MaskCodesInRange(std::span<const uint8_t> codes, CodeRange range, RowMask& mask);

/// Gives each code below `code_count`, at most MaskParts::kMaxCount, a part with its rows of `mask`, if it has any.
/// Writes the code of each part.
void DivideMask(std::span<const uint8_t> codes, uint32_t code_count, const RowMask& mask, MaskParts& parts,
                MaskParts::Array<uint32_t>& part_codes);

/// Clears the bits of the `values` that are 0, which includes the NULLs.
void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask);

/// One result per part. A double is represented by its bit pattern, here and in `values`.
using PartResults = MaskParts::Array<int64_t>;

void SumMaskedCodes(std::span<const uint8_t> codes, const MaskParts& parts, PartResults& sums);
/// Each code has at most `bit_width` bits.
void SumMaskedCodes(std::span<const uint32_t> codes, uint32_t bit_width, const MaskParts& parts, PartResults& sums);
/// The sums must not overflow.
void SumMaskedIntegers(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums);
void SumMaskedDoubles(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums);

/// The values of `codes` in `frame`, cast to DOUBLE with a division by `divisor`, and multiplied by `factor`. Each step
/// is rounded as in DuckDB. The magnitudes in `frame` must be below kMaxDividendMagnitude.
struct ScaledCodes {
    std::span<const uint32_t> codes;
    FrameOfReference frame;
    int64_t divisor = 1;
    double factor = 1;
};

/// Writes whole vectors. The result for NULL is unspecified.
void DecodeScaledDoubles(const ScaledCodes& input, IntegerVector& output);
/// Equals DecodeScaledDoubles and SumMaskedDoubles, in one pass.
void SumScaledDoubles(const ScaledCodes& input, const MaskParts& parts, PartResults& sums);

/// Without a set bit, the minimum is INT64_MAX and the maximum INT64_MIN.
ValueRange FindMaskedExtremes(std::span<const int64_t> values, const RowMask& mask);

}  // namespace splitplan
