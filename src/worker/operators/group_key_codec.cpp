#include "worker/operators/group_key_codec.hpp"

#include <algorithm>

namespace splitplan {
namespace {

using duckdb::PhysicalType;

size_t GetValueBytes(PhysicalType type) {
    return type == PhysicalType::VARCHAR ? sizeof(uint32_t) : duckdb::GetTypeIdSize(type);
}

/// Calls `function` with a value of the unsigned type that one field of `type` holds.
template <typename Function>
void DispatchFieldType(PhysicalType type, const Function& function) {
    switch (GetValueBytes(type)) {
        case sizeof(uint8_t):
            return function(uint8_t{});
        case sizeof(uint16_t):
            return function(uint16_t{});
        case sizeof(uint32_t):
            return function(uint32_t{});
        default:
            return function(uint64_t{});
    }
}

void NumberStrings(StringTable& table, duckdb::Vector& values, bool adds_strings, std::span<uint32_t> numbers) {
    const auto get_bytes = [strings = duckdb::FlatVector::GetData<duckdb::string_t>(values),
                            &validity = duckdb::FlatVector::Validity(values)](size_t index) {
        return validity.RowIsValid(index) ? std::string_view(strings[index].GetData(), strings[index].GetSize()) : "";
    };
    for (size_t index = 0; index < numbers.size(); ++index) {
        numbers[index] = StringTable::HashBytes(get_bytes(index));
    }
    for (size_t index = 0; index < numbers.size(); ++index) {
        constexpr size_t kPrefetchRowCount = 64;
        if (index % kPrefetchRowCount == 0) {
            table.PrefetchEntries(numbers.subspan(index, std::min(kPrefetchRowCount, numbers.size() - index)));
        }
        numbers[index] = adds_strings ? table.InsertEntry(get_bytes(index), numbers[index])
                                      : table.FindEntry(get_bytes(index), numbers[index]);
    }
}

}  // namespace

GroupKeyCodec::GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types) {
    for (const duckdb::LogicalType& type : types) {
        Column& column = columns_.emplace_back(type.InternalType());
        const size_t bit_count = 8 * GetValueBytes(column.type);
        for (size_t first_bit = 0; first_bit < bit_count; first_bit += 64) {
            column.value_fields.push_back(AllocateField(std::min<size_t>(bit_count, 64)));
        }
    }
    for (Column& column : columns_) {
        column.null_field = AllocateField(1);
    }
}

GroupKeyCodec::BitField GroupKeyCodec::AllocateField(size_t bit_count) {
    const auto has_room = [&](size_t used_bit_count) { return used_bit_count + bit_count <= 64; };
    const size_t word_index = std::ranges::find_if(used_bit_counts_, has_room) - used_bit_counts_.begin();
    used_bit_counts_.resize(std::max(used_bit_counts_.size(), word_index + 1));
    used_bit_counts_[word_index] += bit_count;
    return {.word_index = word_index, .shift = used_bit_counts_[word_index] - bit_count};
}

void GroupKeyCodec::EncodeColumn(size_t column_index, duckdb::Vector& values, size_t row_count, bool adds_strings,
                                 uint64_t* keys) {
    const Column& column = columns_[column_index];
    values.Flatten(row_count);
    const uint8_t* bytes = values.GetData();
    VectorArray<uint32_t> string_numbers;
    if (column.type == PhysicalType::VARCHAR) {
        NumberStrings(strings_, values, adds_strings, {string_numbers.data(), row_count});
        bytes = duckdb::const_data_ptr_cast(string_numbers.data());
    }
    const auto& validity = duckdb::FlatVector::Validity(values);
    const size_t stride = GetWordCount();
    const size_t value_bytes = GetValueBytes(column.type);
    for (const BitField field : column.value_fields) {
        DispatchFieldType(column.type, [&]<typename Field>(Field /*type*/) {
            for (size_t index = 0; index < row_count; ++index) {
                uint64_t* key = keys + (index * stride);
                if (validity.RowIsValid(index)) {
                    key[field.word_index] |= uint64_t{duckdb::Load<Field>(bytes + (index * value_bytes))}
                                             << field.shift;
                } else {
                    key[column.null_field.word_index] |= uint64_t{1} << column.null_field.shift;
                }
            }
        });
        bytes += sizeof(uint64_t);
    }
}

void GroupKeyCodec::DecodeColumn(size_t column_index, const uint64_t* keys, size_t stride, size_t row_count,
                                 duckdb::Vector& output) const {
    const Column& column = columns_[column_index];
    const auto read_field = [=](size_t index, BitField field) {
        return keys[(index * stride) + field.word_index] >> field.shift;
    };
    for (size_t index = 0; index < row_count; ++index) {
        if (read_field(index, column.null_field) % 2 != 0) {
            duckdb::FlatVector::Validity(output).SetInvalid(index);
        }
    }
    if (column.type == PhysicalType::VARCHAR) {
        auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(output);
        for (size_t index = 0; index < row_count; ++index) {
            const std::string_view entry = strings_.GetEntry(read_field(index, column.value_fields[0]));
            strings[index] = duckdb::StringVector::AddStringOrBlob(output, entry.data(), entry.size());
        }
        return;
    }
    uint8_t* bytes = output.GetData();
    const size_t value_bytes = GetValueBytes(column.type);
    for (const BitField field : column.value_fields) {
        DispatchFieldType(column.type, [=]<typename Field>(Field /*type*/) {
            for (size_t index = 0; index < row_count; ++index) {
                duckdb::Store(static_cast<Field>(read_field(index, field)), bytes + (index * value_bytes));
            }
        });
        bytes += sizeof(uint64_t);
    }
}

}  // namespace splitplan
