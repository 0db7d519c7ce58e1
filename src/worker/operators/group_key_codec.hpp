// Converts the group columns of a hash aggregate to keys of a fixed number of 64-bit words, and back.
#pragma once

#include "scan/string_table.hpp"

namespace splitplan {

/// Rows have equal keys if and only if their values are not distinct. A string of up to 12 bytes is part of the key,
/// and a longer one is represented by its number in a dictionary. Not thread-safe.
class GroupKeyCodec {
public:
    /// Each of `types` must satisfy HasBitwiseEquality.
    explicit GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types);

    [[nodiscard]] size_t GetWordCount() const { return used_bit_counts_.size(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return strings_.GetMemoryBytes(); }

    /// Adds a column to the consecutive, initially zero `keys`. Unless `adds_strings` is set, all new long strings get
    /// one number that no earlier string has.
    void EncodeColumn(size_t column_index, duckdb::Vector& values, size_t row_count, bool adds_strings, uint64_t* keys);
    /// `keys` points to the first of `row_count` keys that start `stride` words apart.
    void DecodeColumn(size_t column_index, const uint64_t* keys, size_t stride, size_t row_count,
                      duckdb::Vector& output) const;

private:
    struct BitField {
        size_t word_index = 0;
        size_t shift = 0;
    };

    struct Column {
        duckdb::PhysicalType type = duckdb::PhysicalType::INVALID;
        std::vector<BitField> value_fields;  ///< Two for a 16-byte number or a string; otherwise one.
        BitField null_field;
    };

    BitField AllocateField(size_t bit_count);
    /// Writes the two words that represent each string.
    void PackStrings(duckdb::Vector& values, bool adds_strings, std::span<duckdb::string_t> packed_strings);

    std::vector<Column> columns_;
    std::vector<size_t> used_bit_counts_;  ///< By word.
    StringTable strings_;
};

}  // namespace splitplan
