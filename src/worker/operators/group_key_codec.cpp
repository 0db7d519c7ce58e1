#include "worker/operators/group_key_codec.hpp"

#include <algorithm>
#include <bit>

namespace splitplan {
namespace {

using duckdb::PhysicalType;

using duckdb::string_t;

/// The first word of a long string's key. It has the layout of a string_t whose length rules out inline bytes.
constexpr uint64_t kLongStringWord = UINT32_MAX;

/// Calls `function` with a value of the unsigned type that one field of `type` holds.
template <typename Function>
void DispatchFieldType(PhysicalType type, const Function& function) {
    switch (duckdb::GetTypeIdSize(type)) {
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

}  // namespace

void GroupKeyCodec::PackStrings(duckdb::Vector& values, bool adds_strings, std::span<string_t> packed_strings) {
    constexpr size_t kPrefetchRowCount = 64;
    const auto* strings = duckdb::FlatVector::GetData<string_t>(values);
    const auto& validity = duckdb::FlatVector::Validity(values);
    std::copy_n(strings, packed_strings.size(), packed_strings.begin());
    VectorArray<uint32_t> long_indexes;
    size_t long_count = 0;
    for (size_t index = 0; index < packed_strings.size(); ++index) {
        long_indexes[long_count] = index;
        long_count += validity.RowIsValid(index) && !strings[index].IsInlined() ? 1 : 0;
    }
    const auto get_bytes = [&](size_t long_index) {
        const string_t& string = strings[long_indexes[long_index]];
        return std::string_view(string.GetData(), string.GetSize());
    };
    VectorArray<uint32_t> hashes;
    for (size_t index = 0; index < long_count; ++index) {
        hashes[index] = StringTable::HashBytes(get_bytes(index));
    }
    for (size_t index = 0; index < long_count; ++index) {
        if (index % kPrefetchRowCount == 0) {
            strings_.PrefetchEntries(std::span(hashes).subspan(index, std::min(kPrefetchRowCount, long_count - index)));
        }
        const uint64_t number = adds_strings ? strings_.InsertEntry(get_bytes(index), hashes[index])
                                             : strings_.FindEntry(get_bytes(index), hashes[index]);
        packed_strings[long_indexes[index]] = std::bit_cast<string_t>(std::array{kLongStringWord, number});
    }
}

GroupKeyCodec::GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types) {
    for (const duckdb::LogicalType& type : types) {
        Column& column = columns_.emplace_back(type.InternalType());
        const size_t bit_count = 8 * duckdb::GetTypeIdSize(column.type);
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
    VectorArray<string_t> packed_strings;
    if (column.type == PhysicalType::VARCHAR) {
        PackStrings(values, adds_strings, {packed_strings.data(), row_count});
        bytes = duckdb::const_data_ptr_cast(packed_strings.data());
    }
    const auto& validity = duckdb::FlatVector::Validity(values);
    const size_t stride = GetWordCount();
    const size_t value_bytes = duckdb::GetTypeIdSize(column.type);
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
    uint8_t* bytes = output.GetData();
    const size_t value_bytes = duckdb::GetTypeIdSize(column.type);
    for (const BitField field : column.value_fields) {
        DispatchFieldType(column.type, [=]<typename Field>(Field /*type*/) {
            for (size_t index = 0; index < row_count; ++index) {
                duckdb::Store(static_cast<Field>(read_field(index, field)), bytes + (index * value_bytes));
            }
        });
        bytes += sizeof(uint64_t);
    }
    if (column.type != PhysicalType::VARCHAR) {
        return;
    }
    for (string_t& string : std::span(duckdb::FlatVector::GetData<string_t>(output), row_count)) {
        if (!string.IsInlined()) {
            const std::string_view entry = strings_.GetEntry(std::bit_cast<std::array<uint64_t, 2>>(string)[1]);
            string = duckdb::StringVector::AddStringOrBlob(output, entry.data(), entry.size());
        }
    }
}

}  // namespace splitplan
