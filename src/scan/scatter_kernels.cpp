#include "scan/scatter_kernels.hpp"

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scan/scatter_kernels.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

#include "scan/row_mask_lanes.hpp"

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<uint32_t, 16> kIndexLanes;

/// Scalar loads are faster than the gather instructions of most CPUs.
template <typename Element>
HWY_INLINE void LoadElements(std::span<const uint32_t> codes, std::span<const Element> table, uint32_t* output) {
    const auto last_code = simd::Set(kIndexLanes, static_cast<uint32_t>(table.size() - 1));
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kIndexLanes)) {
        simd::StoreU(simd::Min(simd::LoadU(kIndexLanes, codes.data() + index), last_code), kIndexLanes, output + index);
    }
#pragma GCC unroll 8
    for (uint32_t& element : std::span(output, codes.size())) {
        element = table[element];
    }
}

void TranslateToWords(std::span<const uint32_t> codes, std::span<const uint32_t> table, uint32_t* output) {
    if (table.size() > simd::Lanes(kIndexLanes)) {
        return LoadElements(codes, table, output);
    }
    const auto last_code = simd::Set(kIndexLanes, static_cast<uint32_t>(table.size() - 1));
    const auto elements = simd::LoadN(kIndexLanes, table.data(), table.size());
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kIndexLanes)) {
        const auto lanes = simd::Min(simd::LoadU(kIndexLanes, codes.data() + index), last_code);
        simd::StoreU(simd::TableLookupLanes(elements, simd::IndicesFromVec(kIndexLanes, lanes)), kIndexLanes,
                     output + index);
    }
}

void TranslateToBytes(std::span<const uint32_t> codes, std::span<const uint8_t> table, uint32_t* output) {
    LoadElements(codes, table, output);
}

void ConvertToOffsets(std::span<const uint32_t> codes, FrameOfReference frame, ValueRange range,
                      uint32_t* HWY_RESTRICT offsets) {
    const auto null_code = static_cast<uint32_t>(frame.null_code);
    for (size_t index = 0; index < codes.size(); ++index) {
        const uint64_t offset = static_cast<uint64_t>(frame.DecodeValue(codes[index])) - range.minimum;
        offsets[index] = static_cast<uint32_t>(offset) | -static_cast<uint32_t>(offset > range.GetWidth()) |
                         -static_cast<uint32_t>(codes[index] == null_code);
    }
}

void MultiplyAddCodes(std::span<const uint32_t> codes, uint32_t factor, const uint32_t* addends, uint32_t* output) {
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kIndexLanes)) {
        simd::StoreU(simd::MulAdd(simd::LoadU(kIndexLanes, codes.data() + index), simd::Set(kIndexLanes, factor),
                                  simd::LoadU(kIndexLanes, addends + index)),
                     kIndexLanes, output + index);
    }
}

size_t ListMaskedRows(const RowMask& mask, size_t row_count, uint32_t* indexes) {
    size_t count = 0;
    for (size_t index = 0; index < row_count; index += simd::Lanes(kIndexLanes)) {
        const auto is_selected = LoadMask(kIndexLanes, mask, index);
        simd::StoreU(simd::Compress(simd::Iota(kIndexLanes, static_cast<uint32_t>(index)), is_selected), kIndexLanes,
                     indexes + count);
        count += simd::CountTrue(kIndexLanes, is_selected);
    }
    return count;
}

void KeepMaskedCodes(std::span<const uint32_t> codes, const RowMask& mask, uint32_t* output) {
    for (size_t index = 0; index < codes.size(); index += simd::Lanes(kIndexLanes)) {
        simd::StoreU(simd::IfThenElse(LoadMask(kIndexLanes, mask, index),
                                      simd::LoadU(kIndexLanes, codes.data() + index), simd::Set(kIndexLanes, kNoMatch)),
                     kIndexLanes, output + index);
    }
}

template <typename Function>
HWY_INLINE size_t AddRowsToCells(CellUpdates updates, uint64_t* words, uint32_t* first_indexes,
                                 const Function& get_index) {
    size_t first_count = 0;
#pragma GCC unroll 8
    for (size_t position = 0; position < updates.count; ++position) {
        const size_t index = get_index(position);
        uint64_t& word = words[updates.cells[index]];
        if (HWY_UNLIKELY(word == 0)) {
            first_indexes[first_count++] = index;
        }
        word += updates.increment + updates.codes[index];
    }
    return first_count;
}

size_t AddToCells(const CellUpdates& updates, uint64_t* words, uint32_t* first_indexes) {
    const uint32_t* indexes = updates.indexes;
    return indexes == nullptr ? AddRowsToCells(updates, words, first_indexes, [](size_t position) { return position; })
                              : AddRowsToCells(updates, words, first_indexes,
                                               [indexes](size_t position) { return indexes[position]; });
}

/// `load_values(index, groups)` returns the low halves of some values, and the mask of those that count. Consecutive
/// ignored rows get different words, so that their updates do not wait for each other.
template <typename Function>
HWY_INLINE void LocateElements(size_t count, const uint32_t* groups, SummaryArray array, uint32_t* elements,
                               const Function& load_values) {
    const auto offset =
        simd::Set(kIndexLanes, static_cast<uint32_t>((SummaryArray::kIgnoredWordCount << array.word_shift) -
                                                     static_cast<uint64_t>(array.base)));
    for (size_t index = 0; index < count; index += simd::Lanes(kIndexLanes)) {
        const auto row_groups = simd::LoadU(kIndexLanes, groups + index);
        const auto [values, is_included] = load_values(index, row_groups);
        const auto ignored_elements =
            simd::ShiftLeftSame(simd::Iota(kIndexLanes, index % SummaryArray::kIgnoredWordCount), array.word_shift);
        const auto row_elements =
            simd::MulAdd(row_groups, simd::Set(kIndexLanes, array.stride), simd::Add(values, offset));
        simd::StoreU(simd::IfThenElse(is_included, row_elements, ignored_elements), kIndexLanes, elements + index);
    }
}

void LocateValues(std::span<const int64_t> values, const uint32_t* groups, SummaryArray array, uint32_t* elements) {
    std::ranges::transform(values, elements, [](int64_t value) { return static_cast<uint32_t>(value); });
    LocateElements(values.size(), groups, array, elements, [&](size_t index, auto row_groups) HWY_ATTR {
        return std::pair(simd::LoadU(kIndexLanes, elements + index),
                         simd::Ne(row_groups, simd::Set(kIndexLanes, kNoMatch)));
    });
}

void LocateCodes(std::span<const uint32_t> codes, FrameOfReference frame, const RowMask& mask, const uint32_t* groups,
                 SummaryArray array, uint32_t* elements) {
    const auto step = simd::Set(kIndexLanes, static_cast<uint32_t>(frame.step));
    const auto base = simd::Set(kIndexLanes, static_cast<uint32_t>(frame.base));
    LocateElements(codes.size(), groups, array, elements, [&](size_t index, auto /*row_groups*/) HWY_ATTR {
        return std::pair(simd::MulAdd(simd::LoadU(kIndexLanes, codes.data() + index), step, base),
                         LoadMask(kIndexLanes, mask, index));
    });
}

void SetBits(std::span<uint32_t> bits, uint64_t* words) {
    VectorArray<uint32_t> new_bits;
    std::fill_n(bits.data() + bits.size(), simd::MaxLanes(kIndexLanes), 0);  // In an ignored word.
    // Most bits are set already, and loads without stores overlap more of their cache misses.
    const auto* half_words = reinterpret_cast<const uint32_t*>(words);
    size_t new_bit_count = 0;
    for (size_t index = 0; index < bits.size(); index += simd::Lanes(kIndexLanes)) {
        const auto lanes = simd::LoadU(kIndexLanes, bits.data() + index);
        const auto word_indexes =
            simd::BitCast(simd::RebindToSigned<decltype(kIndexLanes)>(), simd::ShiftRight<5>(lanes));
        const auto shifted_words = simd::Shr(simd::GatherIndex(kIndexLanes, half_words, word_indexes),
                                             simd::And(lanes, simd::Set(kIndexLanes, 31)));
        const auto is_new = simd::Not(simd::TestBit(shifted_words, simd::Set(kIndexLanes, 1)));
        simd::StoreU(simd::Compress(lanes, is_new), kIndexLanes, new_bits.data() + new_bit_count);
        new_bit_count += simd::CountTrue(kIndexLanes, is_new);
    }
    for (const uint32_t bit : std::span(new_bits).first(new_bit_count)) {
        words[bit / 64] |= uint64_t{1} << (bit % 64);
    }
}

void IncrementWords(std::span<const uint32_t> indexes, uint64_t* words) {
#pragma GCC unroll 8
    for (const uint32_t index : indexes) {
        ++words[index];
    }
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

HWY_EXPORT(TranslateToWords);
void TranslateCodes(std::span<const uint32_t> codes, std::span<const uint32_t> table, uint32_t* output) {
    HWY_DYNAMIC_DISPATCH(TranslateToWords)(codes, table, output);
}

HWY_EXPORT(TranslateToBytes);
void TranslateCodes(std::span<const uint32_t> codes, std::span<const uint8_t> table, uint32_t* output) {
    HWY_DYNAMIC_DISPATCH(TranslateToBytes)(codes, table, output);
}

HWY_EXPORT(ConvertToOffsets);
void ConvertToOffsets(std::span<const uint32_t> codes, FrameOfReference frame, ValueRange range, uint32_t* offsets) {
    HWY_DYNAMIC_DISPATCH(ConvertToOffsets)(codes, frame, range, offsets);
}

HWY_EXPORT(MultiplyAddCodes);
void MultiplyAddCodes(std::span<const uint32_t> codes, uint32_t factor, const uint32_t* addends, uint32_t* output) {
    HWY_DYNAMIC_DISPATCH(MultiplyAddCodes)(codes, factor, addends, output);
}

HWY_EXPORT(ListMaskedRows);
size_t ListMaskedRows(const RowMask& mask, size_t row_count, uint32_t* indexes) {
    return HWY_DYNAMIC_DISPATCH(ListMaskedRows)(mask, row_count, indexes);
}

HWY_EXPORT(KeepMaskedCodes);
void KeepMaskedCodes(std::span<const uint32_t> codes, const RowMask& mask, uint32_t* output) {
    HWY_DYNAMIC_DISPATCH(KeepMaskedCodes)(codes, mask, output);
}

HWY_EXPORT(AddToCells);
size_t AddToCells(const CellUpdates& updates, uint64_t* words, uint32_t* first_indexes) {
    return HWY_DYNAMIC_DISPATCH(AddToCells)(updates, words, first_indexes);
}

HWY_EXPORT(LocateValues);
void LocateValues(std::span<const int64_t> values, const uint32_t* groups, SummaryArray array, uint32_t* elements) {
    HWY_DYNAMIC_DISPATCH(LocateValues)(values, groups, array, elements);
}

HWY_EXPORT(LocateCodes);
void LocateCodes(std::span<const uint32_t> codes, FrameOfReference frame, const RowMask& mask, const uint32_t* groups,
                 SummaryArray array, uint32_t* elements) {
    HWY_DYNAMIC_DISPATCH(LocateCodes)(codes, frame, mask, groups, array, elements);
}

HWY_EXPORT(SetBits);
void SetBits(std::span<uint32_t> bits, uint64_t* words) { HWY_DYNAMIC_DISPATCH(SetBits)(bits, words); }

HWY_EXPORT(IncrementWords);
void IncrementWords(std::span<const uint32_t> indexes, uint64_t* words) {
    HWY_DYNAMIC_DISPATCH(IncrementWords)(indexes, words);
}

}  // namespace splitplan
#endif
