#include "scan/mask_kernels.hpp"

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

/// Adds the vectors that `load(index)` returns. Four sums hide the latency of an addition.
template <typename Tag, typename Load>
HWY_INLINE simd::TFromD<Tag> SumMaskedLanes(Tag lanes, size_t count, const RowMask& mask, const Load& load) {
    const auto add = [&](simd::Vec<Tag> sum, size_t index)
                         HWY_ATTR { return simd::MaskedAddOr(sum, LoadMask(lanes, mask, index), sum, load(index)); };
    const size_t lane_count = simd::Lanes(lanes);
    auto first = simd::Zero(lanes);
    auto second = first;
    auto third = first;
    auto fourth = first;
    for (size_t index = 0; index < count; index += 4 * lane_count) {
        first = add(first, index);
        second = add(second, index + lane_count);
        third = add(third, index + (2 * lane_count));
        fourth = add(fourth, index + (3 * lane_count));
    }
    return simd::ReduceSum(lanes, simd::Add(simd::Add(first, second), simd::Add(third, fourth)));
}

uint32_t IntersectMasks(const RowMask& first, const RowMask& second, RowMask& intersection) {
    auto counts = simd::Zero(kWordLanes);
    for (size_t index = 0; index < first.words.size(); index += simd::Lanes(kWordLanes)) {
        const auto words =
            simd::And(simd::LoadU(kWordLanes, &first.words[index]), simd::LoadU(kWordLanes, &second.words[index]));
        simd::StoreU(words, kWordLanes, &intersection.words[index]);
        counts = simd::Add(counts, simd::PopulationCount(words));
    }
    return simd::ReduceSum(kWordLanes, counts);
}

uint32_t MaskCodesInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask) {
    const auto minimum = simd::Set(kCodeLanes, range.minimum);
    const auto width = simd::Set(kCodeLanes, range.maximum - range.minimum);
    return MaskLanes(kCodeLanes, codes.size(), mask, [&](size_t index) HWY_ATTR {
        return simd::Le(simd::Sub(simd::LoadU(kCodeLanes, codes.data() + index), minimum), width);
    });
}

void DivideMask(std::span<const uint32_t> codes, const RowMask& mask, std::span<RowMask> parts, uint32_t* row_counts) {
    constexpr simd::Rebind<uint8_t, decltype(kCodeLanes)> kNarrowLanes;
    constexpr simd::CappedTag<uint8_t, 64> kByteLanes;
    alignas(64) std::array<uint8_t, RowMask::kMaxRowCount> bytes;
    for (size_t index = 0; index < hwy::RoundUpTo(codes.size(), 64); index += simd::Lanes(kCodeLanes)) {
        simd::StoreU(simd::DemoteTo(kNarrowLanes, simd::LoadU(kCodeLanes, codes.data() + index)), kNarrowLanes,
                     &bytes[index]);
    }
    for (size_t code = 0; code < parts.size(); ++code) {
        const auto expected = simd::Set(kByteLanes, static_cast<uint8_t>(code));
        parts[code] = mask;
        row_counts[code] = MaskLanes(kByteLanes, codes.size(), parts[code], [&](size_t index) HWY_ATTR {
            return simd::Eq(simd::Load(kByteLanes, &bytes[index]), expected);
        });
    }
}

void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask) {
    MaskLanes(kIntegerLanes, count, mask, [&](size_t index) HWY_ATTR {
        return simd::Ne(simd::LoadU(kIntegerLanes, values.values.data() + index), simd::Zero(kIntegerLanes));
    });
}

uint64_t SumMaskedCodes(std::span<const uint32_t> codes, uint32_t bit_width, const RowMask& mask) {
    const auto load = [&](size_t index) HWY_ATTR { return simd::LoadU(kCodeLanes, codes.data() + index); };
    const uint32_t truncated_sum = SumMaskedLanes(kCodeLanes, codes.size(), mask, load);
    if (uint64_t{codes.size()} << bit_width <= uint64_t{1} << 32) {
        return truncated_sum;
    }
    const auto load_high_half = [&](size_t index) HWY_ATTR { return simd::ShiftRight<16>(load(index)); };
    const uint64_t high_sum = uint64_t{SumMaskedLanes(kCodeLanes, codes.size(), mask, load_high_half)} << 16;
    // The sum of the low halves is below 2^32, so it follows from the truncated sum.
    return high_sum + static_cast<uint32_t>(truncated_sum - high_sum);
}

int64_t SumMaskedIntegers(std::span<const int64_t> values, const RowMask& mask) {
    return SumMaskedLanes(kIntegerLanes, values.size(), mask,
                          [&](size_t index) HWY_ATTR { return simd::LoadU(kIntegerLanes, values.data() + index); });
}

double SumMaskedDoubles(std::span<const int64_t> values, const RowMask& mask) {
    return SumMaskedLanes(kDoubleLanes, values.size(), mask, [&](size_t index) HWY_ATTR {
        return simd::BitCast(kDoubleLanes, simd::LoadU(kIntegerLanes, values.data() + index));
    });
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

HWY_EXPORT(IntersectMasks);
uint32_t IntersectMasks(const RowMask& first, const RowMask& second, RowMask& intersection) {
    return HWY_DYNAMIC_DISPATCH(IntersectMasks)(first, second, intersection);
}

HWY_EXPORT(MaskCodesInRange);
uint32_t MaskCodesInRange(std::span<const uint32_t> codes, CodeRange range, RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(MaskCodesInRange)(codes, range, mask);
}

HWY_EXPORT(DivideMask);
void DivideMask(std::span<const uint32_t> codes, const RowMask& mask, std::span<RowMask> parts, uint32_t* row_counts) {
    HWY_DYNAMIC_DISPATCH(DivideMask)(codes, mask, parts, row_counts);
}

HWY_EXPORT(MaskTrueValues);
void MaskTrueValues(const IntegerVector& values, size_t count, RowMask& mask) {
    HWY_DYNAMIC_DISPATCH(MaskTrueValues)(values, count, mask);
}

HWY_EXPORT(SumMaskedCodes);
uint64_t SumMaskedCodes(std::span<const uint32_t> codes, uint32_t bit_width, const RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(SumMaskedCodes)(codes, bit_width, mask);
}

HWY_EXPORT(SumMaskedIntegers);
int64_t SumMaskedIntegers(std::span<const int64_t> values, const RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(SumMaskedIntegers)(values, mask);
}

HWY_EXPORT(SumMaskedDoubles);
double SumMaskedDoubles(std::span<const int64_t> values, const RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(SumMaskedDoubles)(values, mask);
}

HWY_EXPORT(FindMaskedExtremes);
ValueRange FindMaskedExtremes(std::span<const int64_t> values, const RowMask& mask) {
    return HWY_DYNAMIC_DISPATCH(FindMaskedExtremes)(values, mask);
}

}  // namespace splitplan
#endif
