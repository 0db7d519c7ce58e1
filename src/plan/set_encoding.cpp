#include "plan/set_encoding.hpp"

#include <duckdb/common/exception.hpp>

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "plan/set_encoding.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<uint8_t, 64> kLanes;

template <typename Word>
auto* GetBytes(std::span<Word> words) {
    return reinterpret_cast<std::conditional_t<std::is_const_v<Word>, const uint8_t, uint8_t>*>(words.data());
}

uint64_t CountBits(std::span<const uint64_t> words) {
    uint64_t bit_count = 0;
    for (const uint64_t word : words) {
        bit_count += hwy::PopCount(word);
    }
    return bit_count;
}

size_t CountNonzeroBytes(std::span<const uint64_t> words) {
    size_t byte_count = 0;
    for (size_t offset = 0; offset < words.size_bytes(); offset += simd::Lanes(kLanes)) {
        const auto bytes = simd::LoadN(kLanes, GetBytes(words) + offset, words.size_bytes() - offset);
        byte_count += simd::CountTrue(kLanes, simd::Ne(bytes, simd::Zero(kLanes)));
    }
    return byte_count;
}

/// `byte_masks` and `output` must have their exact sizes and be cleared.
void PackNonzeroBytes(std::span<const uint64_t> words, std::span<uint64_t> byte_masks, std::span<uint64_t> output) {
    for (size_t offset = 0, output_offset = 0; offset < words.size_bytes(); offset += simd::Lanes(kLanes)) {
        const auto bytes = simd::LoadN(kLanes, GetBytes(words) + offset, words.size_bytes() - offset);
        const auto is_nonzero = simd::Ne(bytes, simd::Zero(kLanes));
        const size_t byte_count = simd::CountTrue(kLanes, is_nonzero);
        byte_masks[offset / 64] |= simd::BitsFromMask(kLanes, is_nonzero) << (offset % 64);
        simd::StoreN(simd::Compress(bytes, is_nonzero), kLanes, GetBytes(output) + output_offset, byte_count);
        output_offset += byte_count;
    }
}

void MergePackedBytes(const PackedSetBitmap& bitmap, std::span<uint64_t> words) {
    for (size_t offset = 0, input_offset = 0; offset < words.size_bytes(); offset += simd::Lanes(kLanes)) {
        const uint64_t mask_bits = bitmap.byte_masks[offset / 64] >> (offset % 64);
        const auto is_nonzero = simd::LoadMaskBits(kLanes, GetBytes(std::span(&mask_bits, 1)));
        const size_t byte_count = simd::CountTrue(kLanes, is_nonzero);
        const auto packed_bytes = simd::LoadN(kLanes, GetBytes(bitmap.nonzero_bytes) + input_offset, byte_count);
        uint8_t* const target = GetBytes(words) + offset;
        const size_t remaining_count = words.size_bytes() - offset;
        simd::StoreN(simd::Or(simd::LoadN(kLanes, target, remaining_count), simd::Expand(packed_bytes, is_nonzero)),
                     kLanes, target, remaining_count);
        input_offset += byte_count;
    }
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {
namespace {

HWY_EXPORT(CountBits);
HWY_EXPORT(CountNonzeroBytes);
HWY_EXPORT(PackNonzeroBytes);
HWY_EXPORT(MergePackedBytes);

constexpr size_t kSetHeaderLength = 3;

size_t CountMaskWords(size_t word_count) { return hwy::DivCeil(word_count, sizeof(uint64_t)); }

}  // namespace

uint64_t PackedSetBitmap::CountValues() const { return HWY_DYNAMIC_DISPATCH(CountBits)(nonzero_bytes); }

void PackedSetBitmap::MergeWords(std::span<uint64_t> words) const {
    HWY_DYNAMIC_DISPATCH(MergePackedBytes)(*this, words);
}

SetBitmapEncoder::SetBitmapEncoder(SetBitmap bitmap) : bitmap_(bitmap) {
    std::span<const uint64_t>& words = bitmap_.words;
    while (!words.empty() && words.back() == 0) {
        words = words.first(words.size() - 1);
    }
    for (; !words.empty() && words.front() == 0; ++bitmap_.first_word) {
        words = words.subspan(1);
    }
    const size_t byte_count = HWY_DYNAMIC_DISPATCH(CountNonzeroBytes)(words);
    const size_t bitmap_length =
        kSetHeaderLength + CountMaskWords(words.size()) + hwy::DivCeil(byte_count, sizeof(uint64_t));
    // There are at least as many values as nonzero bytes.
    length_ = std::min(bitmap_length, byte_count < bitmap_length ? HWY_DYNAMIC_DISPATCH(CountBits)(words) : byte_count);
    writes_words_ = length_ == bitmap_length;
}

int64_t* SetBitmapEncoder::WriteList(int64_t* output) const {
    if (!writes_words_) {
        bitmap_.VisitValues([&](int64_t value) { *output++ = value; });
        return output;
    }
    output[0] = output[1] = bitmap_.first_word;
    output[2] = std::ssize(bitmap_.words);
    const std::span body = std::span(reinterpret_cast<uint64_t*>(output), length_).subspan(kSetHeaderLength);
    std::ranges::fill(body, 0);
    const size_t mask_count = CountMaskWords(bitmap_.words.size());
    HWY_DYNAMIC_DISPATCH(PackNonzeroBytes)(bitmap_.words, body.first(mask_count), body.subspan(mask_count));
    return output + length_;
}

DecodedSet DecodeSet(std::span<const int64_t> list) {
    if (list.size() < kSetHeaderLength || list[0] != list[1]) {
        return {.values = list};
    }
    PackedSetBitmap bitmap{.first_word = list[0], .word_count = list[2]};
    list = list.subspan(kSetHeaderLength);
    const auto require = [&](bool condition) {
        if (!condition) {
            throw duckdb::InvalidInputException("a set summary has a bitmap with first_word=%lld and word_count=%lld",
                                                bitmap.first_word, bitmap.word_count);
        }
    };
    const auto take_words = [&](size_t count) {
        require(count <= list.size());
        return std::span(reinterpret_cast<const uint64_t*>(std::exchange(list, list.subspan(count)).data()), count);
    };
    require(bitmap.word_count >= 0 && bitmap.first_word >= INT64_MIN / 64 &&
            bitmap.first_word <= (INT64_MAX / 64) + 1 - bitmap.word_count);
    bitmap.byte_masks = take_words(CountMaskWords(bitmap.word_count));
    bitmap.nonzero_bytes =
        take_words(hwy::DivCeil(HWY_DYNAMIC_DISPATCH(CountBits)(bitmap.byte_masks), sizeof(uint64_t)));
    return {.bitmap = bitmap, .values = list};
}

}  // namespace splitplan
#endif
