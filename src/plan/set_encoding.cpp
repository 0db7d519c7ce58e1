#include "plan/set_encoding.hpp"

#include <duckdb/common/exception.hpp>

#include <algorithm>

namespace splitplan {
namespace {

constexpr size_t kSetHeaderLength = 3;
/// The batch codec packs a value into fewer bits than a word, so a sparser bitmap would be larger than its values.
constexpr size_t kMinValuesPerBitmapWord = 2;

}  // namespace

uint64_t SetBitmap::CountValues() const {
    uint64_t value_count = 0;
    for (const uint64_t word : words) {
        value_count += std::popcount(word);
    }
    return value_count;
}

SetBitmapEncoder::SetBitmapEncoder(SetBitmap bitmap) : bitmap_(bitmap) {
    std::span<const uint64_t>& words = bitmap_.words;
    while (!words.empty() && words.back() == 0) {
        words = words.first(words.size() - 1);
    }
    for (; !words.empty() && words.front() == 0; ++bitmap_.first_word) {
        words = words.subspan(1);
    }
    const size_t min_value_count = kSetHeaderLength + (kMinValuesPerBitmapWord * words.size());
    for (size_t index = 0; index < words.size() && length_ < min_value_count; ++index) {
        length_ += std::popcount(words[index]);
    }
    writes_words_ = length_ >= min_value_count;
    if (writes_words_) {
        length_ = kSetHeaderLength + words.size();
    }
}

int64_t* SetBitmapEncoder::WriteList(int64_t* output) const {
    if (!writes_words_) {
        bitmap_.VisitValues([&](int64_t value) { *output++ = value; });
        return output;
    }
    *output++ = bitmap_.first_word;
    *output++ = bitmap_.first_word;
    *output++ = std::ssize(bitmap_.words);
    return std::ranges::copy(bitmap_.words, output).out;
}

DecodedSet DecodeSet(std::span<const int64_t> list) {
    if (list.size() < kSetHeaderLength || list[0] != list[1]) {
        return {.values = list};
    }
    const int64_t first_word = list[0];
    const int64_t word_count = list[2];
    list = list.subspan(kSetHeaderLength);
    if (word_count < 0 || word_count > std::ssize(list) || first_word < INT64_MIN / 64 ||
        first_word > (INT64_MAX / 64) + 1 - word_count) {
        throw duckdb::InvalidInputException("a set summary has a bitmap with first_word=%lld and word_count=%lld",
                                            first_word, word_count);
    }
    const std::span words(reinterpret_cast<const uint64_t*>(list.data()), word_count);
    return {.bitmap = {.first_word = first_word, .words = words}, .values = list.subspan(word_count)};
}

}  // namespace splitplan
