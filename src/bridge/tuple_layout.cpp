#include "bridge/tuple_layout.hpp"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "bridge/tuple_layout.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

// The compiler vectorizes these loops for each instruction set.
HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

/// Returns all ones for a value, and 0 for a NULL.
HWY_INLINE uint64_t GetValidMask(uint8_t null_flag) { return uint64_t{null_flag} - 1; }

ValueBounds FindBounds(ColumnValues column) {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    uint8_t null_flags = 0;
    if (column.null_flags == nullptr) {
        for (const int64_t value : column.values) {
            minimum = value < minimum ? value : minimum;
            maximum = value > maximum ? value : maximum;
        }
    } else {
        for (size_t index = 0; index < column.values.size(); ++index) {
            const auto mask = static_cast<int64_t>(GetValidMask(column.null_flags[index]));
            const int64_t low = (column.values[index] & mask) | (INT64_MAX & ~mask);
            const int64_t high = (column.values[index] & mask) | (INT64_MIN & ~mask);
            minimum = low < minimum ? low : minimum;
            maximum = high > maximum ? high : maximum;
            null_flags |= column.null_flags[index];
        }
    }
    return {.minimum = minimum, .maximum = maximum, .has_nulls = null_flags != 0};
}

void PackValues(ColumnValues column, uint64_t base, uint64_t mask, uint32_t shift, uint64_t* HWY_RESTRICT words) {
    if (column.null_flags == nullptr) {
        for (size_t index = 0; index < column.values.size(); ++index) {
            words[index] |= ((column.values[index] - base) & mask) << shift;
        }
        return;
    }
    for (size_t index = 0; index < column.values.size(); ++index) {
        words[index] |= ((column.values[index] - base) & mask & GetValidMask(column.null_flags[index])) << shift;
    }
}

void PackFlags(std::span<const uint8_t> flags, uint32_t shift, uint64_t* HWY_RESTRICT words) {
    for (size_t index = 0; index < flags.size(); ++index) {
        words[index] |= uint64_t{flags[index]} << shift;
    }
}

void FlagValues(ColumnValues column, uint64_t base, uint64_t mask, uint8_t null_result, uint8_t* HWY_RESTRICT flags) {
    if (column.null_flags == nullptr) {
        for (size_t index = 0; index < column.values.size(); ++index) {
            flags[index] |= static_cast<uint8_t>(column.values[index] - base > mask);
        }
        return;
    }
    for (size_t index = 0; index < column.values.size(); ++index) {
        const auto is_unfit = static_cast<uint8_t>(column.values[index] - base > mask);
        flags[index] |= (is_unfit & (column.null_flags[index] ^ 1)) | (null_result & column.null_flags[index]);
    }
}

void UnpackValues(std::span<const uint64_t> words, uint64_t base, uint64_t mask, uint32_t shift,
                  int64_t* HWY_RESTRICT values) {
    for (size_t index = 0; index < words.size(); ++index) {
        values[index] = static_cast<int64_t>(((words[index] >> shift) & mask) + base);
    }
}

void UnpackFlags(std::span<const uint64_t> words, uint32_t shift, int64_t* HWY_RESTRICT values,
                 uint8_t* HWY_RESTRICT flags) {
    for (size_t index = 0; index < words.size(); ++index) {
        const uint64_t flag = (words[index] >> shift) & 1;
        flags[index] = flag;
        values[index] &= static_cast<int64_t>(flag - 1);
    }
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

void ValueBounds::AddBounds(const ValueBounds& other) {
    minimum = std::min(minimum, other.minimum);
    maximum = std::max(maximum, other.maximum);
    has_nulls = has_nulls || other.has_nulls;
}

HWY_EXPORT(FindBounds);
ValueBounds FindValueBounds(ColumnValues column) { return HWY_DYNAMIC_DISPATCH(FindBounds)(column); }

TupleColumn TupleColumn::FitBounds(const ValueBounds& bounds) {
    return {.base = bounds.HasValues() ? bounds.minimum : 0,
            .bit_count = static_cast<uint8_t>(std::bit_width(bounds.GetWidth())),
            .has_nulls = bounds.has_nulls};
}

bool TupleColumn::CanHold(const ValueBounds& bounds) const {
    const uint64_t first_code = static_cast<uint64_t>(bounds.minimum) - base;
    return (has_nulls || !bounds.has_nulls) &&
           (!bounds.HasValues() || bit_count == 64 ||
            (first_code <= GetMask() && bounds.GetWidth() <= GetMask() - first_code));
}

TupleLayout::TupleLayout(std::span<const TupleColumn> columns) {
    columns_.reserve(columns.size());
    for (const TupleColumn& column : columns) {
        columns_.push_back({.format = column,
                            .value = AllocateField(column.bit_count),
                            .null_flag = AllocateField(column.has_nulls ? 1 : 0)});
    }
}

TupleLayout::Field TupleLayout::AllocateField(uint32_t bit_count) {
    if (bit_count == 0) {
        return {};
    }
    const auto word = std::ranges::find_if(used_bit_counts_, [&](uint32_t used) { return used + bit_count <= 64; });
    const auto word_index = static_cast<uint32_t>(word - used_bit_counts_.begin());
    used_bit_counts_.resize(std::max<size_t>(used_bit_counts_.size(), word_index + 1));
    const Field field{.word_index = word_index, .shift = used_bit_counts_[word_index]};
    used_bit_counts_[word_index] += bit_count;
    return field;
}

size_t TupleLayout::CountTupleBytes() const {
    size_t byte_count = 0;
    for (size_t word_index = 0; word_index < GetWordCount(); ++word_index) {
        byte_count += GetWordBytes(word_index);
    }
    return byte_count;
}

HWY_EXPORT(PackValues);
HWY_EXPORT(PackFlags);
void TupleLayout::PackColumn(size_t column_index, ColumnValues column, TupleWords tuples) const {
    const auto& [format, value, null_flag] = columns_[column_index];
    HWY_DYNAMIC_DISPATCH(PackValues)(column, format.base, format.GetMask(), value.shift,
                                     tuples.GetWords(value.word_index));
    if (format.has_nulls && column.null_flags != nullptr) {
        HWY_DYNAMIC_DISPATCH(PackFlags)({column.null_flags, tuples.row_count}, null_flag.shift,
                                        tuples.GetWords(null_flag.word_index));
    }
}

HWY_EXPORT(FlagValues);
void TupleLayout::FlagUnfitValues(size_t column_index, ColumnValues column, uint8_t* flags) const {
    const TupleColumn& format = GetColumn(column_index);
    HWY_DYNAMIC_DISPATCH(FlagValues)(column, format.base, format.GetMask(), format.has_nulls ? 0 : 1, flags);
}

HWY_EXPORT(UnpackValues);
HWY_EXPORT(UnpackFlags);
void TupleLayout::UnpackColumn(size_t column_index, ConstTupleWords tuples, int64_t* values,
                               uint8_t* null_flags) const {
    const auto& [format, value, null_flag] = columns_[column_index];
    HWY_DYNAMIC_DISPATCH(UnpackValues)({tuples.GetWords(value.word_index), tuples.row_count}, format.base,
                                       format.GetMask(), value.shift, values);
    if (format.has_nulls) {
        HWY_DYNAMIC_DISPATCH(UnpackFlags)({tuples.GetWords(null_flag.word_index), tuples.row_count}, null_flag.shift,
                                          values, null_flags);
    }
}

}  // namespace splitplan
#endif
