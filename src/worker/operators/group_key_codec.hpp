// Converts the group columns of a hash aggregate to keys of as few 64-bit words as their values need, and back.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <optional>

#include "scan/string_table.hpp"

namespace splitplan {

/// One 64-bit word for each row of a chunk.
using WordVector = VectorArray<uint64_t>;

/// Consecutive keys that start `stride` words apart.
struct StoredKeys {
    const uint64_t* words = nullptr;
    size_t stride = 0;
    size_t count = 0;
};

/// The bits of a key that hold each field. A field can span two words.
class KeyLayout {
public:
    /// Field i has at least `bit_counts[i]` bits. The spare bits of the last word go to the fields that can grow.
    explicit KeyLayout(std::vector<size_t> bit_counts = {});

    [[nodiscard]] size_t GetWordCount() const { return word_count_; }
    [[nodiscard]] size_t GetBitCount(size_t field) const { return bit_offsets_[field + 1] - bit_offsets_[field]; }
    /// Adds `values`, which must fit, to the words of `keys`.
    void WriteField(size_t field, std::span<const uint64_t> values, WordVector* keys) const;
    void ReadField(size_t field, StoredKeys keys, uint64_t* values) const;

private:
    size_t word_count_;
    std::vector<size_t> bit_offsets_{0};
};

/// A column has a field for its NULL flag and one or two for its value, in which small numbers and short strings have
/// few significant bits. A string of over 12 bytes is represented by its number in a dictionary. Under one layout, rows
/// have equal keys if and only if their values are not distinct. Not thread-safe.
class GroupKeyCodec {
public:
    /// Each of `types` must satisfy HasBitwiseEquality.
    explicit GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types);

    [[nodiscard]] size_t GetWordCount() const { return layout_.GetWordCount(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return strings_.GetMemoryBytes(); }

    /// Divides the rows of `columns` into fields. If they need a wider layout, it returns the previous one. Unless
    /// `adds_strings` is set, all new long strings get one number that no earlier string has.
    std::optional<KeyLayout> LoadColumns(duckdb::DataChunk& columns, bool adds_strings);
    /// Returns the words of the loaded rows' keys. They are valid until the next call of a non-const method.
    const WordVector* EncodeKeys(size_t row_count);
    /// Like EncodeKeys, for `keys` of `previous_layout`.
    const WordVector* ConvertKeys(const KeyLayout& previous_layout, StoredKeys keys);
    void DecodeColumn(size_t column_index, StoredKeys keys, duckdb::Vector& output) const;

private:
    struct Field {
        WordVector values;         ///< Of the loaded rows. Unspecified if `loaded_bits` is 0.
        uint64_t loaded_bits = 0;  ///< The bitwise OR of `values`.
        uint64_t seen_bits = 0;    ///< That of all rows so far.
    };

    struct Column {
        duckdb::PhysicalType type = duckdb::PhysicalType::INVALID;
        size_t null_field = 0;  ///< The fields of the value follow it.
        size_t value_field_count = 0;
    };

    [[nodiscard]] KeyLayout ChooseLayout() const;
    void LoadColumn(const Column& column, duckdb::Vector& values, size_t row_count, bool adds_strings);
    void LoadStrings(duckdb::Vector& values, size_t row_count, bool adds_strings, std::span<Field> fields);
    void ClearKeys(size_t row_count);

    std::vector<Column> columns_;
    std::vector<Field> fields_;
    KeyLayout layout_;
    std::vector<WordVector> keys_;
    StringTable strings_;
};

}  // namespace splitplan
