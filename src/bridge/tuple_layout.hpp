// Packs the integer columns of a row into as few 64-bit words as their ranges allow. Shuffles and joins move such
// tuples, so that their cost per row does not depend on the number of columns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace splitplan {

/// The values of one column in consecutive rows.
struct ColumnValues {
    std::span<const int64_t> values;
    const uint8_t* null_flags = nullptr;  ///< 1 for a NULL, whose value is ignored. Null if there is none.
};

struct ValueBounds {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    bool has_nulls = false;

    [[nodiscard]] bool HasValues() const { return minimum <= maximum; }
    [[nodiscard]] uint64_t GetWidth() const { return HasValues() ? static_cast<uint64_t>(maximum) - minimum : 0; }
    void AddBounds(const ValueBounds& other);
};

ValueBounds FindValueBounds(ColumnValues column);

/// A value is stored as `value - base`, modulo 2^64. A NULL is stored as 0, and sets a further bit.
struct TupleColumn {
    int64_t base = 0;
    uint8_t bit_count = 0;  ///< At most 64.
    bool has_nulls = false;

    /// Returns the narrowest column that can hold `bounds`.
    static TupleColumn FitBounds(const ValueBounds& bounds);
    [[nodiscard]] uint64_t GetMask() const { return bit_count == 0 ? 0 : UINT64_MAX >> (64 - bit_count); }
    [[nodiscard]] bool CanHold(const ValueBounds& bounds) const;
};

/// The words of consecutive tuples: word `w` of row `r` is `words[w * row_count + r]`.
template <typename Word>
struct BasicTupleWords {
    Word* words = nullptr;
    size_t row_count = 0;

    [[nodiscard]] Word* GetWords(size_t word_index) const { return words + (word_index * row_count); }
};
using TupleWords = BasicTupleWords<uint64_t>;
using ConstTupleWords = BasicTupleWords<const uint64_t>;

/// Assigns each field to the first word with enough free bits, so leading columns of up to 64 bits in all take the
/// lowest bits of word 0. A tuple has at least one word. Immutable.
class TupleLayout {
public:
    struct Field {
        uint32_t word_index = 0;
        uint32_t shift = 0;
    };

    TupleLayout() = default;
    explicit TupleLayout(std::span<const TupleColumn> columns);

    [[nodiscard]] size_t GetColumnCount() const { return columns_.size(); }
    [[nodiscard]] const TupleColumn& GetColumn(size_t column_index) const { return columns_[column_index].format; }
    [[nodiscard]] Field GetValueField(size_t column_index) const { return columns_[column_index].value; }
    [[nodiscard]] size_t GetWordCount() const { return used_bit_counts_.size(); }
    [[nodiscard]] uint32_t GetUsedBitCount(size_t word_index) const { return used_bit_counts_[word_index]; }
    /// The unused high bytes of a word are not sent.
    [[nodiscard]] size_t GetWordBytes(size_t word_index) const { return (used_bit_counts_[word_index] + 7) / 8; }
    [[nodiscard]] size_t CountTupleBytes() const;

    /// Adds a column to `tuples`, in which its bits must be 0. It truncates values that the column cannot hold.
    void PackColumn(size_t column_index, ColumnValues column, TupleWords tuples) const;
    /// Sets `flags[i]` to 1 for each value or NULL that the column cannot hold.
    void FlagUnfitValues(size_t column_index, ColumnValues column, uint8_t* flags) const;
    /// Writes the value 0 for a NULL. Writes `null_flags` only if the column has NULLs.
    void UnpackColumn(size_t column_index, ConstTupleWords tuples, int64_t* values, uint8_t* null_flags) const;

private:
    struct Column {
        TupleColumn format;
        Field value;
        Field null_flag;
    };

    Field AllocateField(uint32_t bit_count);

    std::vector<Column> columns_;
    std::vector<uint8_t> used_bit_counts_ = {0};
};

}  // namespace splitplan
