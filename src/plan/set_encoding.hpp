// The BIGINT[] in which tasks exchange a set of integers. It has each value once, in no particular order. A dense part
// of the set can precede the values as a bitmap: `first_word` twice, the word count, one bit for each byte of the words
// that tells whether it is nonzero, and the nonzero bytes. The last two are each padded with zeros to whole elements.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

namespace splitplan {

/// Bit i of `words[j]` stands for the value `64 * (first_word + j) + i`.
struct SetBitmap {
    int64_t first_word = 0;
    std::span<const uint64_t> words;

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

/// A SetBitmap without its zero bytes.
struct PackedSetBitmap {
    int64_t first_word = 0;
    int64_t word_count = 0;
    std::span<const uint64_t> byte_masks;
    std::span<const uint64_t> nonzero_bytes;

    [[nodiscard]] uint64_t CountValues() const;
    /// Sets its bits in `words`, which has `word_count` elements.
    void MergeWords(std::span<uint64_t> words) const;
};

struct DecodedSet {
    PackedSetBitmap bitmap;
    std::span<const int64_t> values;
};

/// Throws duckdb::InvalidInputException if the header of a bitmap is out of range.
DecodedSet DecodeSet(std::span<const int64_t> list);

}  // namespace splitplan
