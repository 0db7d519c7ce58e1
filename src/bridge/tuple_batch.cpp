#include "bridge/tuple_batch.hpp"

#include <utf8proc_wrapper.hpp>

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

void CheckTupleBatch(bool is_valid, std::string_view part_name) {
    if (!is_valid) {
        throw Error(ErrorCode::kInvalidBatch, "batch of tuples holds a malformed {}", part_name);
    }
}

uint8_t ReadByte(ByteStreamReader& reader) { return reader.ConsumeInput(1).front(); }

std::vector<duckdb::string_t> ReadDictionary(ByteStreamReader& reader) {
    std::vector<duckdb::string_t> entries(ReadByte(reader));
    for (duckdb::string_t& entry : entries) {
        const std::string_view text = reader.ConsumeInput(ReadByte(reader));
        CheckTupleBatch(
            text.size() <= duckdb::string_t::INLINE_LENGTH && duckdb::Utf8Proc::IsValid(text.data(), text.size()),
            "string");
        entry = duckdb::string_t(text.data(), text.size());
    }
    if (entries.empty()) {
        entries.emplace_back("", 0);  // A NULL has the index 0.
    }
    return entries;
}

/// Rejects values that DuckDB would use as an index without a bounds check.
void CheckIndexesBelow(std::span<const int64_t> values, uint64_t limit) {
    const ValueBounds bounds = FindValueBounds({.values = values});
    CheckTupleBatch(bounds.minimum >= 0 && std::cmp_less(bounds.maximum, std::max<uint64_t>(limit, 1)), "index");
}

template <typename Word>
void StoreWords(std::span<const int64_t> values, duckdb::Vector& output) {
    std::ranges::transform(values, duckdb::FlatVector::GetDataUnsafe<Word>(output),
                           [](int64_t value) { return static_cast<Word>(value); });
}

}  // namespace

bool CanEncodeAsTuples(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::VARCHAR || (duckdb::TypeIsConstantSize(type.InternalType()) &&
                                                   duckdb::GetTypeIdSize(type.InternalType()) <= sizeof(int64_t));
}

void AppendTupleColumnHeader(const TupleColumn& column, const std::vector<duckdb::string_t>* entries,
                             std::string& column_headers) {
    column_headers.append(reinterpret_cast<const char*>(&column.base), sizeof(column.base));
    column_headers += {static_cast<char>(column.bit_count), static_cast<char>(column.has_nulls)};
    if (entries != nullptr) {
        column_headers += static_cast<char>(entries->size());
        for (const duckdb::string_t& entry : *entries) {
            column_headers += static_cast<char>(entry.GetSize());
            column_headers.append(entry.GetData(), entry.GetSize());
        }
    }
}

std::string MakeTupleBatch(uint32_t row_count, std::string_view column_headers, std::string_view tuples) {
    ByteStreamWriter writer(/*use_zstd=*/false);
    writer.WriteBytes({reinterpret_cast<const char*>(&row_count), sizeof(row_count)});
    writer.WriteTupleMode();
    std::string batch = writer.TakeOutput();
    batch.reserve(batch.size() + column_headers.size() + tuples.size());
    batch.append(column_headers).append(tuples);
    return batch;
}

TupleBatchReader::TupleBatchReader(const duckdb::vector<duckdb::LogicalType>& types, uint32_t row_count,
                                   ByteStreamReader& reader) {
    CheckTupleBatch(row_count <= kMaxTupleBatchRowCount, "row count");
    std::vector<TupleColumn> columns;
    for (const duckdb::LogicalType& type : types) {
        TupleColumn& column = columns.emplace_back();
        std::memcpy(&column.base, reader.ConsumeInput(sizeof(column.base)).data(), sizeof(column.base));
        column.bit_count = ReadByte(reader);
        column.has_nulls = ReadByte(reader) != 0;
        CheckTupleBatch(CanEncodeAsTuples(type) && column.bit_count <= 64, "column");
        dictionaries_.push_back(type.id() == LogicalTypeId::VARCHAR ? ReadDictionary(reader)
                                                                    : std::vector<duckdb::string_t>());
    }
    layout_ = TupleLayout(columns);
    const std::string_view tuples = reader.ConsumeInput(row_count * layout_.CountTupleBytes());
    tuples_.reserve(tuples.size() + sizeof(uint64_t));
    tuples_.append(tuples).append(sizeof(uint64_t), '\0');
}

void TupleBatchReader::ReadRows(size_t row_count, duckdb::DataChunk& chunk) {
    const size_t tuple_bytes = layout_.CountTupleBytes();
    absl::FixedArray<uint64_t, size_t{2} * STANDARD_VECTOR_SIZE> words(row_count * layout_.GetWordCount());
    // No field reads the high bytes of a word, which are those of the next one.
    for (size_t word_index = 0, offset = next_offset_; word_index < layout_.GetWordCount();
         offset += layout_.GetWordBytes(word_index++)) {
        const auto* bytes = duckdb::const_data_ptr_cast(tuples_.data()) + offset;
        uint64_t* __restrict output = words.data() + (word_index * row_count);
        for (size_t row = 0; row < row_count; ++row) {
            output[row] = duckdb::Load<uint64_t>(bytes + (row * tuple_bytes));
        }
    }
    next_offset_ += row_count * tuple_bytes;
    for (size_t index = 0; index < layout_.GetColumnCount() && row_count > 0; ++index) {
        ReadColumn(index, {.words = words.data(), .row_count = row_count}, chunk.data[index]);
    }
}

void TupleBatchReader::ReadColumn(size_t column_index, ConstTupleWords tuples, duckdb::Vector& output) const {
    const duckdb::LogicalType& type = output.GetType();
    const size_t width = duckdb::GetTypeIdSize(type.InternalType());
    alignas(64) std::array<int64_t, STANDARD_VECTOR_SIZE> buffer;
    std::array<uint8_t, STANDARD_VECTOR_SIZE> null_flags;
    const std::span values(
        width == sizeof(int64_t) ? duckdb::FlatVector::GetDataUnsafe<int64_t>(output) : buffer.data(),
        tuples.row_count);
    layout_.UnpackColumn(column_index, tuples, values.data(), null_flags.data());
    if (type.id() == LogicalTypeId::BOOLEAN || type.id() == LogicalTypeId::ENUM) {
        CheckIndexesBelow(values, type.id() == LogicalTypeId::ENUM ? duckdb::EnumType::GetSize(type) : 2);
    }
    if (type.id() == LogicalTypeId::VARCHAR) {
        CheckIndexesBelow(values, dictionaries_[column_index].size());
        std::ranges::transform(values, duckdb::FlatVector::GetData<duckdb::string_t>(output),
                               [entries = dictionaries_[column_index].data()](int64_t code) { return entries[code]; });
    } else if (width == sizeof(uint32_t)) {
        StoreWords<uint32_t>(values, output);
    } else if (width == sizeof(uint16_t)) {
        StoreWords<uint16_t>(values, output);
    } else if (width == sizeof(uint8_t)) {
        StoreWords<uint8_t>(values, output);
    }
    if (layout_.GetColumn(column_index).has_nulls) {
        auto& validity = duckdb::FlatVector::Validity(output);
        validity.EnsureWritable();
        for (size_t row = 0; row < values.size(); ++row) {
            validity.GetData()[row / 64] &= ~(uint64_t{null_flags[row]} << (row % 64));
        }
    }
}

}  // namespace splitplan
