#include "scan/key_index.hpp"

#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <numeric>

#include "scan/input_relation.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// Calls `function(keys, first_row)` for each chunk of the key columns.
template <typename Function>
void VisitKeyChunks(const InputRelation& input, const std::vector<uint32_t>& key_columns, const Function& function) {
    for (uint64_t first_row = 0; first_row < input.GetRowCount(); first_row += kVectorSize) {
        duckdb::DataChunk keys;
        for (const uint32_t column_index : key_columns) {
            keys.data.push_back(input.SliceColumn(column_index, first_row));
        }
        keys.SetCardinality(std::min(kVectorSize, input.GetRowCount() - first_row));
        function(keys, first_row);
    }
}

/// Calls `function(index, bytes)` for each row without a NULL. Rows have equal bytes if and only if they are equal.
template <typename Function>
void VisitKeyBytes(duckdb::DataChunk& keys, const Function& function) {
    keys.Flatten();
    duckdb::ValidityMask validity;
    for (duckdb::Vector& column : keys.data) {
        validity.Combine(duckdb::FlatVector::Validity(column), keys.size());
    }
    const bool is_normalized = keys.ColumnCount() == 1 && !keys.data[0].GetType().IsFloating();
    auto bytes = is_normalized ? duckdb::Vector(keys.data[0]) : duckdb::Vector(duckdb::LogicalType::BLOB);
    if (!is_normalized) {
        const duckdb::OrderModifiers modifiers(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST);
        duckdb::CreateSortKeyHelpers::CreateSortKey(
            keys, duckdb::vector<duckdb::OrderModifiers>(keys.ColumnCount(), modifiers), bytes);
    }
    const ValueBytes values(bytes);
    for (size_t index = 0; index < keys.size(); ++index) {
        if (validity.RowIsValid(index)) {
            function(index, values[index]);
        }
    }
}

}  // namespace

bool KeyIndex::SupportsType(const duckdb::LogicalType& type) {
    using enum duckdb::PhysicalType;
    const auto physical_type = type.InternalType();
    return (IsWordType(type) && type.id() != duckdb::LogicalTypeId::TIME_TZ) || physical_type == VARCHAR ||
           physical_type == INT128 || physical_type == UINT128;
}

KeyIndex::KeyIndex(const InputRelation& input, const std::vector<uint32_t>& key_columns) {
    const auto is_integer = [&](uint32_t column_index) { return IsIntegerOrdered(input.GetTypes()[column_index]); };
    has_integer_keys_ = std::ranges::all_of(key_columns, is_integer) &&
                        (key_columns.size() == 1 || TryMeasureDomains(input, key_columns));
    std::vector<uint32_t> rows;
    rows.reserve(input.GetRowCount());
    const auto ordinals =
        has_integer_keys_ ? IndexIntegers(input, key_columns, rows) : IndexBytes(input, key_columns, rows);
    has_null_keys_ = rows.size() < input.GetRowCount();
    OrderEntries(rows, ordinals, has_integer_keys_ ? integer_keys_.GetSortedKeys().size() : byte_key_ordinals_.size());
}

bool KeyIndex::TryMeasureDomains(const InputRelation& input, const std::vector<uint32_t>& key_columns) {
    double domain_size = 1;
    IntegerVector integers;
    for (const uint32_t column_index : key_columns) {
        KeyDomain domain;
        VisitKeyChunks(input, {column_index}, [&](duckdb::DataChunk& keys, uint64_t /*first_row*/) {
            TryWidenVector(keys.data[0], keys.size(), integers);
            for (size_t index = 0; index < keys.size(); ++index) {
                if (!integers.IsNull(index)) {
                    domain.minimum = std::min(domain.minimum, integers.values[index]);
                    domain.maximum = std::max(domain.maximum, integers.values[index]);
                }
            }
        });
        domains_.push_back(domain);
        domain_size *= static_cast<double>(domain.GetRange()) + 1;
    }
    return domain_size < 0x1p63;
}

const IntegerVector& KeyIndex::PackKeys(const IntegerColumns& keys, size_t row_count, IntegerVector& buffer) const {
    if (keys.size() == 1) {
        return *keys.front();
    }
    buffer.has_null_flags = true;
    std::fill_n(buffer.values.begin(), row_count, 0);
    std::fill_n(buffer.null_flags.begin(), row_count, 0);
    for (size_t column = 0; column < keys.size(); ++column) {
        const KeyDomain domain = domains_[column];
        const IntegerVector& key = *keys[column];
        for (size_t index = 0; index < row_count; ++index) {
            const uint64_t digit = static_cast<uint64_t>(key.values[index]) - domain.minimum;
            buffer.values[index] = static_cast<int64_t>((buffer.values[index] * (domain.GetRange() + 1)) + digit);
            buffer.null_flags[index] |= static_cast<uint8_t>(digit > domain.GetRange());
            buffer.null_flags[index] |= static_cast<uint8_t>(key.IsNull(index));
        }
    }
    return buffer;
}

std::vector<uint32_t> KeyIndex::IndexIntegers(const InputRelation& input, const std::vector<uint32_t>& key_columns,
                                              std::vector<uint32_t>& rows) {
    std::vector<int64_t> packed_keys;
    packed_keys.reserve(input.GetRowCount());
    std::vector<IntegerVector> columns(key_columns.size());
    IntegerVector buffer;
    VisitKeyChunks(input, key_columns, [&](duckdb::DataChunk& keys, uint64_t first_row) {
        IntegerColumns integer_keys;
        for (size_t column = 0; column < columns.size(); ++column) {
            TryWidenVector(keys.data[column], keys.size(), columns[column]);
            integer_keys.push_back(&columns[column]);
        }
        const IntegerVector& packed = PackKeys(integer_keys, keys.size(), buffer);
        for (size_t index = 0; index < keys.size(); ++index) {
            if (!packed.IsNull(index)) {
                packed_keys.push_back(packed.values[index]);
                rows.push_back(first_row + index);
            }
        }
    });
    integer_keys_ = IntegerKeySet(packed_keys);
    std::vector<uint32_t> ordinals(rows.size());
    integer_keys_.LookUpKeys(packed_keys, ordinals.data());
    return ordinals;
}

std::vector<uint32_t> KeyIndex::IndexBytes(const InputRelation& input, const std::vector<uint32_t>& key_columns,
                                           std::vector<uint32_t>& rows) {
    std::vector<uint32_t> ordinals;
    VisitKeyChunks(input, key_columns, [&](duckdb::DataChunk& keys, uint64_t first_row) {
        VisitKeyBytes(keys, [&](size_t index, std::string_view key) {
            const auto next_ordinal = static_cast<uint32_t>(byte_key_ordinals_.size());
            const auto entry = byte_key_ordinals_.lazy_emplace(key, [&](const auto& construct) {
                char* copy = duckdb::char_ptr_cast(key_heap_.GetAllocator().Allocate(key.size()));
                construct(std::string_view(copy, key.copy(copy, key.size())), next_ordinal);
            });
            ordinals.push_back(entry->second);
            rows.push_back(first_row + index);
        });
    });
    constexpr size_t kBitsPerKey = 16;
    const size_t bit_count =
        std::clamp<size_t>(std::bit_ceil(byte_key_ordinals_.size() * kBitsPerKey), 1 << 14, kMaxFingerprint + 1);
    fingerprint_bitmap_.resize(bit_count / 32);
    for (const auto& [key, ordinal] : byte_key_ordinals_) {
        SetBit(fingerprint_bitmap_, ComputeFingerprint(key) % bit_count);
    }
    return ordinals;
}

void KeyIndex::OrderEntries(const std::vector<uint32_t>& rows, const std::vector<uint32_t>& ordinals,
                            size_t key_count) {
    entry_rows_.resize(rows.size());
    if (key_count < rows.size()) {
        first_entries_.resize(key_count + 1);
        for (const uint32_t ordinal : ordinals) {
            ++first_entries_[ordinal];
        }
        std::partial_sum(first_entries_.begin(), first_entries_.end(), first_entries_.begin());
    }
    // A counting sort: each element of first_entries_ moves from the end of its key's entries to their start.
    for (size_t index = rows.size(); index-- > 0;) {
        entry_rows_[IsUnique() ? ordinals[index] : --first_entries_[ordinals[index]]] = rows[index];
    }
}

void KeyIndex::LookUpIntegers(const IntegerColumns& keys, size_t row_count, uint32_t* ordinals) const {
    IntegerVector buffer;
    const IntegerVector& packed = PackKeys(keys, row_count, buffer);
    integer_keys_.LookUpKeys({packed.values.data(), row_count}, ordinals);
    for (size_t index = 0; packed.has_null_flags && index < row_count; ++index) {
        ordinals[index] |= packed.null_flags[index] * kNoMatch;
    }
}

void KeyIndex::LookUpVectors(duckdb::DataChunk& keys, uint32_t* ordinals) const {
    std::fill_n(ordinals, keys.size(), kNoMatch);
    VisitKeyBytes(keys, [&](size_t index, std::string_view key) { ordinals[index] = FindOrdinal(key); });
}

size_t KeyIndex::SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const {
    const uint32_t mask = (fingerprint_bitmap_.size() * 32) - 1;
    for (uint32_t& fingerprint : fingerprints) {
        fingerprint &= mask;
    }
    return SelectCodesInBitmap(fingerprints, kNoMatch, fingerprint_bitmap_, 0, indexes);
}

void KeyIndex::LookUpEntries(const EncodedColumn& column, std::span<const uint32_t> codes,
                             std::span<uint32_t> code_ordinals) const {
    VectorArray<uint32_t> fingerprints;
    VectorArray<uint32_t> indexes;
    UnpackCodes(column.GetFingerprints(), {.rows = codes.data(), .count = codes.size()}, fingerprints.data());
    const size_t candidate_count = SelectFingerprints({fingerprints.data(), codes.size()}, indexes.data());
    for (const uint32_t index : std::span(indexes).first(candidate_count)) {
        code_ordinals[codes[index]] = FindOrdinal(column.GetHeapEntry(codes[index]));
    }
}

uint32_t KeyIndex::FindOrdinal(std::string_view key) const {
    const auto entry = byte_key_ordinals_.find(key);
    return entry == byte_key_ordinals_.end() ? kNoMatch : entry->second;
}

uint64_t KeyIndex::GetMemoryBytes() const {
    return std::span(fingerprint_bitmap_).size_bytes() + integer_keys_.GetMemoryBytes() + key_heap_.AllocationSize() +
           (byte_key_ordinals_.capacity() * (sizeof(*byte_key_ordinals_.begin()) + 1)) +
           ((first_entries_.size() + entry_rows_.size()) * sizeof(uint32_t));
}

}  // namespace splitplan
