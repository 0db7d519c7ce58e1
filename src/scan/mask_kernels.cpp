#include "scan/mask_kernels.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scan/mask_kernels.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

#include "scan/row_mask_lanes.hpp"

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<uint32_t, 16> kCodeLanes;
constexpr simd::CappedTag<int64_t, 8> kIntegerLanes;
constexpr simd::CappedTag<double, 8> kDoubleLanes;
constexpr simd::CappedTag<uint64_t, 8> kWordLanes;
constexpr simd::CappedTag<uint8_t, 64> kByteLanes;

/// Clears the bits of the lanes for which `test(index)` is false. Returns the number of remaining bits.
template <typename Tag, typename Test>
HWY_INLINE uint32_t MaskLanes(Tag lanes, size_t count, RowMask& mask, const Test& test) {
    uint32_t row_count = 0;
    for (size_t first_index = 0; first_index < count; first_index += 64) {
        uint64_t word = 0;
#pragma GCC unroll 8
        for (size_t offset = 0; offset < 64; offset += simd::Lanes(lanes)) {
            word |= simd::BitsFromMask(lanes, test(first_index + offset)) << offset;
        }
        row_count += std::popcount(mask.words[first_index / 64] &= word);
    }
    return row_count;
}

/// Adds the vectors that `load(index)` returns to the sum of each of `kPartCount` masks.
template <size_t kPartCount, typename Tag, typename Load>
HWY_INLINE void SumLanesInOnePass(Tag lanes, size_t count, const RowMask* masks, const Load& load, int64_t* results) {
    constexpr size_t kCopyCount = kPartCount <= 2 ? 4 / kPartCount : 1;  // Independent sums hide an addition's latency.
    std::array<simd::Vec<Tag>, kCopyCount * kPartCount> sums;
    for (auto& sum : sums) {
        sum = simd::Zero(lanes);
    }
    for (size_t index = 0; index < count;) {
#pragma GCC unroll 4
        for (size_t copy = 0; copy < kCopyCount; ++copy, index += simd::Lanes(lanes)) {
            const auto values = load(index);
#pragma GCC unroll 8
            for (size_t part = 0; part < kPartCount; ++part) {
                auto& sum = sums[(copy * kPartCount) + part];
                sum = simd::MaskedAddOr(sum, LoadMask(lanes, masks[part], index), sum, values);
            }
        }
    }
#pragma GCC unroll 8
    for (size_t part = 0; part < kPartCount; ++part) {
        for (size_t copy = 1; copy < kCopyCount; ++copy) {
            sums[part] = simd::Add(sums[part], sums[(copy * kPartCount) + part]);
        }
        if constexpr (const auto sum = simd::ReduceSum(lanes, sums[part]); hwy::IsFloat<simd::TFromD<Tag>>()) {
            results[part] = hwy::BitCastScalar<int64_t>(sum);
        } else {
            results[part] = sum;
        }
    }
}

/// Sums the parts from `first_part`, in passes of at most `kPassPartCount`.
template <size_t kPassPartCount = 8, typename Tag, typename Load>
HWY_INLINE void SumMaskedLanes(Tag lanes, size_t count, const MaskParts& parts, const Load& load, PartResults& sums,
                               size_t first_part = 0) {
    for (; parts.count - first_part >= kPassPartCount; first_part += kPassPartCount) {
        SumLanesInOnePass<kPassPartCount>(lanes, count, &parts.masks[first_part], load, &sums[first_part]);
    }
    if constexpr (kPassPartCount > 1) {
        SumMaskedLanes<kPassPartCount - 1>(lanes, count, parts, load, sums, first_part);
    }
}

void NarrowCodes(std::span<const uint32_t> codes, ByteCodeArray& bytes) {
    constexpr simd::Rebind<uint8_t, decltype(kCodeLanes)> kNarrowLanes;
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kCodeLanes)) {
        simd::StoreU(simd::DemoteTo(kNarrowLanes, simd::LoadU(kCodeLanes, codes.data() + index)), kNarrowLanes,
                     &bytes[index]);
    }
}

void UnpackByteCodes(PackedArray array, std::span<const RowRun> runs, ByteCodeArray& bytes) {
    const size_t count = runs[0].end - runs[0].begin;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL  // These targets permute bytes and extract bit fields in one instruction.
    // The eight codes of an output word start in one byte and lie within 8 bytes.
    const auto positions = simd::Iota(kByteLanes, 0);
    const auto widths = simd::Set(kByteLanes, array.bit_width);
    const auto word_positions = simd::And(positions, simd::Set(kByteLanes, 7));
    const auto byte_indexes =
        simd::IndicesFromVec(kByteLanes, simd::MulAdd(simd::ShiftRight<3>(positions), widths, word_positions));
    const auto shifts =
        simd::MulAdd(word_positions, widths, simd::Set(kByteLanes, runs[0].begin * array.bit_width % 8));
    const auto mask = simd::Set(kByteLanes, static_cast<uint8_t>(array.GetMask()));
    const uint8_t* input = array.GetAddress(runs[0].begin);
    const uint8_t* prefetch_address = array.GetAddress(runs[std::min<size_t>(2, runs.size() - 1)].begin);
    for (size_t index = 0, offset = 0; index < count; index += 64, offset += size_t{8} * array.bit_width) {
        hwy::Prefetch(prefetch_address + offset);
        const auto words = simd::TableLookupLanes(simd::LoadU(kByteLanes, input + offset), byte_indexes);
        const auto fields = simd::MultiRotateRight(simd::BitCast(kWordLanes, words), shifts);
        simd::StoreU(simd::And(simd::BitCast(kByteLanes, fields), mask), kByteLanes, &bytes[index]);
    }
#else
    alignas(64) VectorArray<uint32_t> codes;
    UnpackFirstRun(array, runs, codes.data());
    NarrowCodes({codes.data(), count}, bytes);
#endif
}

void IntersectParts(const MaskParts& parts, const RowMask& mask, MaskParts& output) {
    output.count = parts.count;
    for (size_t part = 0; part < parts.count; ++part) {
        auto counts = simd::Zero(kWordLanes);
        for (size_t index = 0; index < mask.words.size(); index += simd::Lanes(kWordLanes)) {
            const auto words = simd::And(simd::LoadU(kWordLanes, &parts.masks[part].words[index]),
                                         simd::LoadU(kWordLanes, &mask.words[index]));
            simd::StoreU(words, kWordLanes, &output.masks[part].words[index]);
            counts = simd::Add(counts, simd::PopulationCount(words));
        }
        output.row_counts[part] = simd::ReduceSum(kWordLanes, counts);
    }
}

template <typename Tag>
HWY_INLINE uint32_t MaskLanesInRange(Tag lanes, std::span<const simd::TFromD<Tag>> codes, CodeRange range,
                                     RowMask& mask) {
    const auto minimum = simd::Set(lanes, static_cast<simd::TFromD<Tag>>(range.minimum));
    const auto width = simd::Set(lanes, static_cast<simd::TFromD<Tag>>(range.maximum - range.minimum));
    return MaskLanes(lanes, codes.size(), mask, [&](size_t index) HWY_ATTR {
        return simd::Le(simd::Sub(simd::LoadU(lanes, codes.data() + index), minimum), width);
    });
}

uint32_t MaskWordsInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask) {
    return MaskLanesInRange(kCodeLanes, codes, range, mask);
}

uint32_t MaskBytesInRange(std::span<const uint8_t> codes, CodeRange range, RowMask& mask) {
    return MaskLanesInRange(kByteLanes, codes, range, mask);
}

void DivideMask(std::span<const uint8_t> codes, uint32_t code_count, const RowMask& mask, MaskParts& parts,
                MaskParts::Array<uint32_t>& part_codes) {
    size_t count = 0;
    for (uint32_t code = 0; code < code_count; ++code) {
        const auto expected = simd::Set(kByteLanes, static_cast<uint8_t>(code));
        parts.masks[count] = mask;
        part_codes[count] = code;
        parts.row_counts[count] = MaskLanes(kByteLanes, codes.size(), parts.masks[count], [&](size_t index) HWY_ATTR {
            return simd::Eq(simd::LoadU(kByteLanes, codes.data() + index), expected);
        });
        count += parts.row_counts[count] > 0 ? 1 : 0;
    }
    parts.count = count;
}

void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask) {
    MaskLanes(kIntegerLanes, count, mask, [&](size_t index) HWY_ATTR {
        return simd::Ne(simd::LoadU(kIntegerLanes, values.values.data() + index), simd::Zero(kIntegerLanes));
    });
}

void SumMaskedBytes(std::span<const uint8_t> codes, const MaskParts& parts, PartResults& sums) {
    for (size_t part = 0; part < parts.count; ++part) {
        auto sum = simd::Zero(kWordLanes);
        for (size_t index = 0; index < codes.size(); index += simd::Lanes(kByteLanes)) {
            const auto bytes = simd::LoadU(kByteLanes, codes.data() + index);
            sum = simd::Add(sum,
                            simd::SumsOf8(simd::IfThenElseZero(LoadMask(kByteLanes, parts.masks[part], index), bytes)));
        }
        sums[part] = static_cast<int64_t>(simd::ReduceSum(kWordLanes, sum));
    }
}

void SumShiftedWords(std::span<const uint32_t> codes, int shift, const MaskParts& parts, PartResults& sums) {
    const auto load = [&](size_t index) HWY_ATTR {
        return simd::ShiftRightSame(simd::LoadU(kCodeLanes, codes.data() + index), shift);
    };
    SumMaskedLanes(kCodeLanes, codes.size(), parts, load, sums);
}

void SumMaskedWords(std::span<const uint32_t> codes, uint32_t bit_width, const MaskParts& parts, PartResults& sums) {
    SumShiftedWords(codes, 0, parts, sums);
    if (uint64_t{codes.size()} << bit_width <= uint64_t{1} << 32) {
        return;
    }
    PartResults high_sums;
    SumShiftedWords(codes, 16, parts, high_sums);
    for (size_t part = 0; part < parts.count; ++part) {
        // The sum of the low halves is below 2^32, so it follows from the truncated sum.
        sums[part] = (high_sums[part] << 16) + static_cast<uint32_t>(sums[part] - (high_sums[part] << 16));
    }
}

void SumMaskedIntegers(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums) {
    const auto load = [&](size_t index) HWY_ATTR { return simd::LoadU(kIntegerLanes, values.data() + index); };
    SumMaskedLanes(kIntegerLanes, values.size(), parts, load, sums);
}

void SumMaskedDoubles(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums) {
    const auto load = [&](size_t index) HWY_ATTR {
        return simd::BitCast(kDoubleLanes, simd::LoadU(kIntegerLanes, values.data() + index));
    };
    SumMaskedLanes(kDoubleLanes, values.size(), parts, load, sums);
}

/// Returns a function from an index to the vector of doubles that starts there.
HWY_INLINE auto MakeScaledLoader(const ScaledCodes& input) {
    const auto broadcast = [](auto value) HWY_ATTR { return simd::Set(kDoubleLanes, static_cast<double>(value)); };
    // A quotient of integers lies at least 1 / (2 * divisor) ulp from a rounding boundary, and the error of the
    // corrected product is below 2^-50 ulp, so both round to the same double.
    const bool uses_reciprocal = HWY_NATIVE_FMA != 0 && input.divisor < int64_t{1} << 48;
    return [codes = input.codes.data(), step = broadcast(input.frame.step), base = broadcast(input.frame.base),
            divisor = broadcast(input.divisor), reciprocal = broadcast(1 / static_cast<double>(input.divisor)),
            factor = broadcast(input.factor), uses_reciprocal](size_t index) HWY_ATTR {
        constexpr simd::Rebind<uint32_t, decltype(kDoubleLanes)> kNarrowLanes;
        const auto value =
            simd::MulAdd(simd::PromoteTo(kDoubleLanes, simd::LoadU(kNarrowLanes, codes + index)), step, base);
        if (!uses_reciprocal) [[unlikely]] {
            return simd::Mul(simd::Div(value, divisor), factor);
        }
        const auto estimate = simd::Mul(value, reciprocal);
        return simd::Mul(simd::MulAdd(simd::NegMulAdd(estimate, divisor, value), reciprocal, estimate), factor);
    };
}

void DecodeScaledDoubles(const ScaledCodes& input, IntegerVector& output) {
    const auto load = MakeScaledLoader(input);
    for (size_t index = 0; index < input.codes.size(); index += simd::Lanes(kDoubleLanes)) {
        simd::StoreU(simd::BitCast(kIntegerLanes, load(index)), kIntegerLanes, output.values.data() + index);
    }
}

void SumScaledDoubles(const ScaledCodes& input, const MaskParts& parts, PartResults& sums) {
    SumMaskedLanes(kDoubleLanes, input.codes.size(), parts, MakeScaledLoader(input), sums);
}

ValueRange FindMaskedExtremes(std::span<const int64_t> values, const RowMask& mask) {
    auto minimum = simd::Set(kIntegerLanes, INT64_MAX);
    auto maximum = simd::Set(kIntegerLanes, INT64_MIN);
    for (size_t index = 0; index < values.size(); index += simd::Lanes(kIntegerLanes)) {
        const auto is_selected = LoadMask(kIntegerLanes, mask, index);
        const auto lanes = simd::LoadU(kIntegerLanes, values.data() + index);
        minimum = simd::MaskedMinOr(minimum, is_selected, minimum, lanes);
        maximum = simd::MaskedMaxOr(maximum, is_selected, maximum, lanes);
    }
    return {.minimum = simd::ReduceMin(kIntegerLanes, minimum), .maximum = simd::ReduceMax(kIntegerLanes, maximum)};
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

RowMask RowMask::SelectFirstRows(uint32_t row_count) {
    RowMask mask;
    for (uint32_t index = 0; index < mask.words.size(); ++index) {
        mask.words[index] = -static_cast<uint64_t>(index < row_count / 64);
    }
    if (row_count < kMaxRowCount) {
        mask.words[row_count / 64] = (uint64_t{1} << (row_count % 64)) - 1;
    }
    return mask;
}

uint32_t RowMask::FindFirstRow() const {
    const auto* word = std::ranges::find_if(words, [](uint64_t bits) { return bits != 0; });
    return (64 * (word - words.data())) + std::countr_zero(*word);
}

HWY_EXPORT(UnpackByteCodes);
void UnpackByteCodes(PackedArray array, std::span<const RowRun> runs, ByteCodeArray& bytes) {
    HWY_DYNAMIC_DISPATCH(UnpackByteCodes)(array, runs, bytes);
}

HWY_EXPORT(NarrowCodes);
void NarrowCodes(std::span<const uint32_t> codes, ByteCodeArray& bytes) {
    HWY_DYNAMIC_DISPATCH(NarrowCodes)(codes, bytes);
}

HWY_EXPORT(IntersectParts);
void IntersectParts(const MaskParts& parts, const RowMask& mask, MaskParts& output) {
    HWY_DYNAMIC_DISPATCH(IntersectParts)(parts, mask, output);
}

HWY_EXPORT(MaskWordsInRange);
uint32_t MaskCodesInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(MaskWordsInRange)(codes, range, mask);
}

HWY_EXPORT(MaskBytesInRange);
uint32_t MaskCodesInRange(std::span<const uint8_t> codes, CodeRange range, RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(MaskBytesInRange)(codes, range, mask);
}

HWY_EXPORT(DivideMask);
void DivideMask(std::span<const uint8_t> codes, uint32_t code_count, const RowMask& mask, MaskParts& parts,
                MaskParts::Array<uint32_t>& part_codes) {
    HWY_DYNAMIC_DISPATCH(DivideMask)(codes, code_count, mask, parts, part_codes);
}

HWY_EXPORT(MaskTrueValues);
void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask) {
    HWY_DYNAMIC_DISPATCH(MaskTrueValues)(values, count, mask);
}

HWY_EXPORT(SumMaskedBytes);
void SumMaskedCodes(std::span<const uint8_t> codes, const MaskParts& parts, PartResults& sums) {
    HWY_DYNAMIC_DISPATCH(SumMaskedBytes)(codes, parts, sums);
}

HWY_EXPORT(SumMaskedWords);
void SumMaskedCodes(std::span<const uint32_t> codes, uint32_t bit_width, const MaskParts& parts, PartResults& sums) {
    HWY_DYNAMIC_DISPATCH(SumMaskedWords)(codes, bit_width, parts, sums);
}

HWY_EXPORT(SumMaskedIntegers);
void SumMaskedIntegers(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums) {
    HWY_DYNAMIC_DISPATCH(SumMaskedIntegers)(values, parts, sums);
}

HWY_EXPORT(SumMaskedDoubles);
void SumMaskedDoubles(std::span<const int64_t> values, const MaskParts& parts, PartResults& sums) {
    HWY_DYNAMIC_DISPATCH(SumMaskedDoubles)(values, parts, sums);
}

HWY_EXPORT(DecodeScaledDoubles);
void DecodeScaledDoubles(const ScaledCodes& input, IntegerVector& output) {
    HWY_DYNAMIC_DISPATCH(DecodeScaledDoubles)(input, output);
}

HWY_EXPORT(SumScaledDoubles);
void SumScaledDoubles(const ScaledCodes& input, const MaskParts& parts, PartResults& sums) {
    HWY_DYNAMIC_DISPATCH(SumScaledDoubles)(input, parts, sums);
}

HWY_EXPORT(FindMaskedExtremes);
ValueRange FindMaskedExtremes(std::span<const int64_t> values, const RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(FindMaskedExtremes)(values, mask);
}

}  // namespace splitplan
#endif
