// The BIGINT[] in which tasks exchange a set of integers. It has each value once, in no particular order. A dense part
// of the set can precede the values as a bitmap: `first_word` twice, the word count, and the words.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

namespace splitplan {

/// Bit i of `words[j]` stands for the value `64 * (first_word + j) + i`.
struct SetBitmap {
    int64_t first_word = 0;
    std::span<const uint64_t> words;

    [[nodiscard]] uint64_t CountValues() const;

    template <typename Function>
    void VisitValues(const Function& visit) const {
        for (int64_t word_index = first_word; uint64_t word : words) {
            for (; word != 0; word &= word - 1) {
                visit((64 * word_index) + std::countr_zero(word));
            }
            ++word_index;
        }
    }
};

/// Writes a bitmap as the start of a set's list, or its values if those are shorter. Other values can follow.
class SetBitmapEncoder {
public:
    explicit SetBitmapEncoder(SetBitmap bitmap);

    [[nodiscard]] size_t GetLength() const { return length_; }
    /// Returns the end of the output.
    int64_t* WriteList(int64_t* output) const;

private:
    SetBitmap bitmap_;
    bool writes_words_ = false;
    size_t length_ = 0;
};

struct DecodedSet {
    SetBitmap bitmap;
    std::span<const int64_t> values;
};

/// Throws duckdb::InvalidInputException if the header of a bitmap is out of range.
DecodedSet DecodeSet(std::span<const int64_t> list);

}  // namespace splitplan
