#include "worker/operators/group_key_codec.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>

#include "bridge/string_construction.hpp"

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

}  // namespace

void GroupKeyCodec::NumberStrings(duckdb::Vector& values, bool adds_strings, std::span<uint32_t> numbers) {
    constexpr size_t kMinCacheSize = 256;
    constexpr size_t kMaxCacheSize = 1 << 15;
    constexpr size_t kPrefetchRowCount = 64;
    cached_strings_.resize(std::clamp(std::bit_ceil(4 * GetStringCount()), kMinCacheSize, kMaxCacheSize));
    const auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(values);
    const auto& validity = duckdb::FlatVector::Validity(values);
    const auto get_words = [&](size_t index) { return std::bit_cast<std::array<uint64_t, 2>>(strings[index]); };
    const auto get_entry = [&, cache = std::span(cached_strings_)](size_t index) -> CachedString& {
        const auto [first, second] = get_words(index);
        return cache[duckdb::MurmurHash64(first + std::rotl(second, 13)) & (cache.size() - 1)];
    };
    const auto get_bytes = [&](size_t index) {
        return std::string_view(strings[index].GetData(), strings[index].GetSize());
    };

    VectorArray<const CachedString*> entries;
    for (size_t index = 0; index < numbers.size(); ++index) {
        entries[index] = &get_entry(index);
        hwy::Prefetch(entries[index]);
    }
    VectorArray<uint32_t> missed_indexes;
    size_t miss_count = 0;
    for (size_t index = 0; index < numbers.size(); ++index) {
        const CachedString& entry = *entries[index];
        const auto [first, second] = get_words(index);
        numbers[index] = entry.number;
        missed_indexes[miss_count] = index;
        miss_count += ((entry.words[0] ^ first) | (entry.words[1] ^ second)) != 0 && validity.RowIsValid(index) ? 1 : 0;
    }
    VectorArray<uint32_t> hashes;
    for (size_t miss = 0; miss < miss_count; ++miss) {
        hashes[miss] = StringTable::HashBytes(get_bytes(missed_indexes[miss]));
    }
    for (size_t miss = 0; miss < miss_count; ++miss) {
        if (miss % kPrefetchRowCount == 0) {
            strings_.PrefetchEntries(std::span(hashes).subspan(miss, std::min(kPrefetchRowCount, miss_count - miss)));
        }
        const size_t index = missed_indexes[miss];
        numbers[index] = adds_strings ? strings_.InsertEntry(get_bytes(index), hashes[miss])
                                      : strings_.FindEntry(get_bytes(index), hashes[miss]);
        if (strings[index].IsInlined() && numbers[index] != kNoMatch) {
            get_entry(index) = {.words = get_words(index), .number = numbers[index]};
        }
    }
}

GroupKeyCodec::GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types) {
    strings_.InsertEntry("", StringTable::HashBytes(""));  // A NULL has the number 0.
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
        NumberStrings(values, adds_strings, {string_numbers.data(), row_count});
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
        VectorArray<std::string_view> entries;
        for (size_t index = 0; index < row_count; ++index) {
            const std::string_view entry = strings_.GetEntry(read_field(index, column.value_fields[0]));
            entries[index] = entry;
            hwy::Prefetch(std::to_address(entry.begin()));
        }
        const char* heap_end = std::to_address(strings_.GetHeap().end());
        for (size_t index = 0; index < row_count; ++index) {
            strings[index] = MakeString(std::to_address(entries[index].begin()), entries[index].size(), heap_end);
        }
        for (duckdb::string_t& string : std::span(strings, row_count)) {
            if (!string.IsInlined()) {
                string = duckdb::StringVector::AddStringOrBlob(output, string);
            }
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
