#include "worker/operators/group_key_codec.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace splitplan {
namespace {

using duckdb::PhysicalType;
using duckdb::string_t;
using WordPair = std::array<uint64_t, 2>;

/// The first field of a string is its length below its first four bytes, or kLongStringLength below its number.
constexpr int kLengthBitCount = 4;
constexpr uint64_t kLongStringLength = (1 << kLengthBitCount) - 1;

/// Calls `function` with a value of the signed integer type of `type`'s size, which must be at most 8 bytes.
template <typename Function>
void DispatchIntegerType(PhysicalType type, const Function& function) {
    switch (duckdb::GetTypeIdSize(type)) {
        case sizeof(int8_t):
            return function(int8_t{});
        case sizeof(int16_t):
            return function(int16_t{});
        case sizeof(int32_t):
            return function(int32_t{});
        default:
            return function(int64_t{});
    }
}

uint64_t ExtendSign(uint64_t value) { return -(value >> 63); }
uint64_t EncodeZigzag(uint64_t value) { return (value << 1) ^ ExtendSign(value); }
uint64_t DecodeZigzag(uint64_t code) { return (code >> 1) ^ -(code & 1); }

/// One store of both words would wait for two stores to the stack.
void StoreWords(uint64_t first, uint64_t second, uint8_t* output) {
    duckdb::Store(first, output);
    duckdb::Store(second, output + sizeof(first));
}

}  // namespace

KeyLayout::KeyLayout(std::vector<size_t> bit_counts) {
    const size_t used_bit_count = std::reduce(bit_counts.begin(), bit_counts.end());
    word_count_ = (used_bit_count + 63) / 64;
    const auto can_grow = [](size_t bit_count) { return bit_count > 1 && bit_count < 64; };
    for (size_t spare_bit_count = (64 * word_count_) - used_bit_count; spare_bit_count > 0;) {
        const size_t initial_count = spare_bit_count;
        for (size_t& bit_count : bit_counts) {
            if (spare_bit_count > 0 && can_grow(bit_count)) {
                ++bit_count;
                --spare_bit_count;
            }
        }
        if (spare_bit_count == initial_count) {
            break;
        }
    }
    std::inclusive_scan(bit_counts.begin(), bit_counts.end(), std::back_inserter(bit_offsets_));
}

void KeyLayout::WriteField(size_t field, std::span<const uint64_t> values, WordVector* keys) const {
    const size_t shift = bit_offsets_[field] % 64;
    WordVector* words = keys + (bit_offsets_[field] / 64);
    for (size_t index = 0; index < values.size(); ++index) {
        words[0][index] |= values[index] << shift;
    }
    if (shift + GetBitCount(field) > 64) {
        for (size_t index = 0; index < values.size(); ++index) {
            words[1][index] |= values[index] >> (64 - shift);
        }
    }
}

void KeyLayout::ReadField(size_t field, StoredKeys keys, uint64_t* values) const {
    const size_t bit_count = GetBitCount(field);
    if (bit_count == 0) {
        std::fill_n(values, keys.count, 0);
        return;
    }
    const size_t shift = bit_offsets_[field] % 64;
    const uint64_t mask = UINT64_MAX >> (64 - bit_count);
    const uint64_t* words = keys.words + (bit_offsets_[field] / 64);
    for (size_t index = 0; index < keys.count; ++index, words += keys.stride) {
        values[index] = ((words[0] >> shift) | (shift + bit_count > 64 ? words[1] << (64 - shift) : 0)) & mask;
    }
}

GroupKeyCodec::GroupKeyCodec(const duckdb::vector<duckdb::LogicalType>& types) {
    size_t field_count = 0;
    for (const duckdb::LogicalType& type : types) {
        const size_t value_field_count = duckdb::GetTypeIdSize(type.InternalType()) > sizeof(uint64_t) ? 2 : 1;
        columns_.push_back(
            {.type = type.InternalType(), .null_field = field_count, .value_field_count = value_field_count});
        field_count += 1 + value_field_count;
    }
    fields_.resize(field_count);
    layout_ = ChooseLayout();
}

KeyLayout GroupKeyCodec::ChooseLayout() const {
    std::vector<size_t> bit_counts(fields_.size());
    std::ranges::transform(fields_, bit_counts.begin(),
                           [](const Field& field) { return std::bit_width(field.seen_bits); });
    for (const Column& column : columns_) {
        bit_counts[column.null_field] = 1;  // In sorted input, the first NULL comes late.
    }
    return KeyLayout(std::move(bit_counts));
}

void GroupKeyCodec::LoadStrings(duckdb::Vector& values, size_t row_count, bool adds_strings, std::span<Field> fields) {
    constexpr size_t kPrefetchRowCount = 64;
    const auto* strings = duckdb::FlatVector::GetData<string_t>(values);
    uint64_t* __restrict prefixes = fields[0].values.data();
    uint64_t* __restrict suffixes = fields[1].values.data();
    uint64_t excess_bits = 0;
    for (size_t index = 0; index < row_count; ++index) {
        const auto words = std::bit_cast<WordPair>(strings[index]);
        const uint64_t length = words[0] & UINT32_MAX;
        prefixes[index] = length | (words[0] >> 32 << kLengthBitCount);
        suffixes[index] = words[1];
        excess_bits |= string_t::INLINE_LENGTH - length;
    }
    if (ExtendSign(excess_bits) == 0) {
        return;
    }
    const auto& validity = duckdb::FlatVector::Validity(values);
    VectorArray<uint32_t> long_indexes;
    size_t long_count = 0;
    for (size_t index = 0; index < row_count; ++index) {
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
        prefixes[long_indexes[index]] = kLongStringLength | (number << kLengthBitCount);
        suffixes[long_indexes[index]] = 0;
    }
}

void GroupKeyCodec::LoadColumn(const Column& column, duckdb::Vector& values, size_t row_count, bool adds_strings) {
    values.Flatten(row_count);
    const auto fields = std::span(fields_).subspan(column.null_field + 1, column.value_field_count);
    const uint8_t* bytes = values.GetData();
    if (column.type == PhysicalType::VARCHAR) {
        LoadStrings(values, row_count, adds_strings, fields);
    } else if (fields.size() == 2) {
        for (size_t index = 0; index < row_count; ++index) {
            const auto [lower, upper] = duckdb::Load<WordPair>(bytes + (index * sizeof(WordPair)));
            fields[0].values[index] = EncodeZigzag(lower);
            fields[1].values[index] = upper ^ ExtendSign(lower);
        }
    } else {
        DispatchIntegerType(column.type, [=, codes = fields[0].values.data()]<typename Integer>(Integer /*type*/) {
            for (size_t index = 0; index < row_count; ++index) {
                codes[index] = EncodeZigzag(int64_t{duckdb::Load<Integer>(bytes + (index * sizeof(Integer)))});
            }
        });
    }
    const auto& validity = duckdb::FlatVector::Validity(values);
    Field& null_flags = fields_[column.null_field];
    null_flags.loaded_bits = validity.CheckAllValid(row_count) ? 0 : 1;
    if (null_flags.loaded_bits != 0) {
        std::fill_n(null_flags.values.data(), row_count, 0);
        for (size_t first_index = 0; first_index < row_count; first_index += 64) {
            for (uint64_t bits = ~validity.GetValidityEntry(first_index / 64); bits != 0; bits &= bits - 1) {
                const size_t index = first_index + std::countr_zero(bits);
                null_flags.values[index] = 1;
                fields.front().values[index] = fields.back().values[index] = 0;
            }
        }
    }
    for (Field& field : fields) {
        field.loaded_bits =
            std::accumulate(field.values.data(), field.values.data() + row_count, uint64_t{0}, std::bit_or());
    }
}

std::optional<KeyLayout> GroupKeyCodec::LoadColumns(duckdb::DataChunk& columns, bool adds_strings) {
    for (size_t index = 0; index < columns_.size(); ++index) {
        LoadColumn(columns_[index], columns.data[index], columns.size(), adds_strings);
    }
    bool fits_layout = true;
    for (size_t index = 0; index < fields_.size(); ++index) {
        fields_[index].seen_bits |= fields_[index].loaded_bits;
        fits_layout &= std::cmp_less_equal(std::bit_width(fields_[index].seen_bits), layout_.GetBitCount(index));
    }
    return fits_layout ? std::nullopt : std::optional(std::exchange(layout_, ChooseLayout()));
}

void GroupKeyCodec::ClearKeys(size_t row_count) {
    keys_.resize(GetWordCount());
    for (WordVector& words : keys_) {
        std::fill_n(words.data(), row_count, 0);
    }
}

const WordVector* GroupKeyCodec::EncodeKeys(size_t row_count) {
    ClearKeys(row_count);
    for (size_t field = 0; field < fields_.size(); ++field) {
        if (fields_[field].loaded_bits != 0) {
            layout_.WriteField(field, {fields_[field].values.data(), row_count}, keys_.data());
        }
    }
    return keys_.data();
}

const WordVector* GroupKeyCodec::ConvertKeys(const KeyLayout& previous_layout, StoredKeys keys) {
    ClearKeys(keys.count);
    WordVector values;
    for (size_t field = 0; field < fields_.size(); ++field) {
        if (fields_[field].seen_bits != 0) {
            previous_layout.ReadField(field, keys, values.data());
            layout_.WriteField(field, {values.data(), keys.count}, keys_.data());
        }
    }
    return keys_.data();
}

void GroupKeyCodec::DecodeColumn(size_t column_index, StoredKeys keys, duckdb::Vector& output) const {
    const Column& column = columns_[column_index];
    std::array<WordVector, 2> fields;
    if (fields_[column.null_field].seen_bits != 0) {
        layout_.ReadField(column.null_field, keys, fields[0].data());
        for (size_t index = 0; index < keys.count; ++index) {
            if (fields[0][index] != 0) {
                duckdb::FlatVector::Validity(output).SetInvalid(index);
            }
        }
    }
    for (size_t index = 0; index < column.value_field_count; ++index) {
        layout_.ReadField(column.null_field + 1 + index, keys, fields[index].data());
    }
    uint8_t* bytes = output.GetData();
    if (column.type == PhysicalType::VARCHAR) {
        auto* strings = duckdb::FlatVector::GetData<string_t>(output);
        for (size_t index = 0; index < keys.count; ++index) {
            const uint64_t length = fields[0][index] & kLongStringLength;
            const uint64_t prefix = fields[0][index] >> kLengthBitCount;
            if (length == kLongStringLength) {
                const std::string_view entry = strings_.GetEntry(prefix);
                strings[index] = duckdb::StringVector::AddStringOrBlob(output, entry.data(), entry.size());
            } else {
                StoreWords(length | (prefix << 32), fields[1][index], bytes + (index * sizeof(WordPair)));
            }
        }
    } else if (column.value_field_count == 2) {
        for (size_t index = 0; index < keys.count; ++index) {
            const uint64_t lower = DecodeZigzag(fields[0][index]);
            StoreWords(lower, fields[1][index] ^ ExtendSign(lower), bytes + (index * sizeof(WordPair)));
        }
    } else {
        DispatchIntegerType(column.type, [=, codes = fields[0].data()]<typename Integer>(Integer /*type*/) {
            for (size_t index = 0; index < keys.count; ++index) {
                duckdb::Store(static_cast<Integer>(DecodeZigzag(codes[index])), bytes + (index * sizeof(Integer)));
            }
        });
    }
}

}  // namespace splitplan
