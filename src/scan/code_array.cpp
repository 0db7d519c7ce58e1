#include "scan/code_array.hpp"

#include "scan/scatter_kernels.hpp"

namespace splitplan {
namespace {

template <typename Code>
HugePageVector<Code> BuildCodesByKey(const EncodedColumn& keys, const EncodedColumn& column,
                                     const BuildScheduler& scheduler) {
    const ValueRange range = GetColumnRange(keys);
    auto elements = MakeFilledVector(range.GetWidth() + 2, static_cast<Code>(column.GetFrame().null_code), scheduler);
    VectorArray<uint32_t> rows;
    VectorArray<uint32_t> codes;
    IntegerVector values;
    for (uint32_t first_row = 0; first_row < keys.GetRowCount(); first_row += kVectorSize) {
        scheduler.yield_cpu();
        const auto selection =
            SelectRange(first_row, std::min<size_t>(kVectorSize, keys.GetRowCount() - first_row), rows);
        keys.ReadIntegers(selection, values);
        UnpackCodes(column.GetCodes(selection), selection, codes.data());
        for (size_t index = 0; index < selection.count; ++index) {
            if (!values.IsNull(index)) {
                elements[values.values[index] - range.minimum] = codes[index];
            }
        }
    }
    return elements;
}

}  // namespace

bool CodeArray::SupportsKeys(const EncodedColumn& keys) {
    constexpr uint64_t kMaxElementsPerRow = 32;
    return IsIntegerOrdered(keys.GetType()) &&
           GetColumnRange(keys).GetWidth() <
               std::clamp<uint64_t>(kMaxElementsPerRow * keys.GetRowCount(), 1 << 16, 1 << 22);
}

CodeArray::CodeArray(const EncodedColumn& keys, const EncodedColumn& column, const BuildScheduler& scheduler)
    : key_range_(GetColumnRange(keys)) {
    if (column.GetFrame().null_code <= UINT8_MAX) {
        bytes_ = BuildCodesByKey<uint8_t>(keys, column, scheduler);
    } else {
        words_ = BuildCodesByKey<uint32_t>(keys, column, scheduler);
    }
}

void CodeArray::LookUpCodes(std::span<const uint32_t> key_codes, const EncodedColumn& keys, uint32_t* codes) const {
    const FrameOfReference& frame = keys.GetFrame();
    const auto translate = [&]<typename Code>(std::span<const Code> elements) {
        if (!keys.HasNulls() && frame.step == 1 && frame.base >= key_range_.minimum &&
            frame.GetRange().maximum <= key_range_.maximum) {
            return TranslateCodes(key_codes, elements.subspan(frame.base - key_range_.minimum), codes);
        }
        ConvertToOffsets(key_codes, frame, key_range_, codes);
        TranslateCodes({codes, key_codes.size()}, elements, codes);
    };
    bytes_.empty() ? translate(std::span<const uint32_t>(words_)) : translate(std::span<const uint8_t>(bytes_));
}

void CodeArray::KeepKeysWithCode(uint32_t code, int64_t first_word, std::span<uint64_t> words) const {
    const auto keep_keys = [&]<typename Code>(std::span<const Code> elements) {
        RowMask mask{};
        for (size_t index = 0; index < words.size(); index += mask.words.size()) {
            const std::span block = words.subspan(index, std::min(mask.words.size(), words.size() - index));
            const uint64_t offset = (64 * (first_word + index)) - key_range_.minimum;  // Modulo 2^64.
            if (offset < elements.size() && 64 * block.size() < elements.size() - offset) {
                std::ranges::copy(block, mask.words.begin());
                MaskCodesInRange(elements.subspan(offset, 64 * block.size()), {.minimum = code, .maximum = code}, mask);
                std::copy_n(mask.words.begin(), block.size(), block.begin());
                continue;
            }
            for (uint64_t word_offset = offset; uint64_t& word : block) {
                for (uint64_t bits = word; bits != 0; bits &= bits - 1) {
                    const int bit = std::countr_zero(bits);
                    word ^= uint64_t{elements[std::min(word_offset + bit, elements.size() - 1)] != code} << bit;
                }
                word_offset += 64;
            }
        }
    };
    bytes_.empty() ? keep_keys(std::span<const uint32_t>(words_)) : keep_keys(std::span<const uint8_t>(bytes_));
}

}  // namespace splitplan
