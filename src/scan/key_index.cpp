#include "scan/key_index.hpp"

#include <hwy/cache_control.h>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <numeric>

#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// The keys without NULLs of a chunk. Keys have equal bytes if and only if they are equal in SQL.
struct KeyBytes {
    explicit KeyBytes(duckdb::DataChunk& chunk) {
        chunk.Flatten();
        duckdb::ValidityMask validity;
        for (duckdb::Vector& column : chunk.data) {
            validity.Combine(duckdb::FlatVector::Validity(column), chunk.size());
        }
        if (chunk.ColumnCount() > 1 || chunk.data[0].GetType().IsFloating()) {
            const duckdb::OrderModifiers modifiers(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST);
            duckdb::CreateSortKeyHelpers::CreateSortKey(
                chunk, duckdb::vector<duckdb::OrderModifiers>(chunk.ColumnCount(), modifiers),
                sort_keys.emplace(duckdb::LogicalType::BLOB));
        }
        const ValueBytes values(sort_keys ? *sort_keys : chunk.data[0]);
        keys.reserve(chunk.size());
        indexes.reserve(chunk.size());
        for (size_t index = 0; index < chunk.size(); ++index) {
            if (validity.RowIsValid(index)) {
                keys.push_back(values[index]);
                indexes.push_back(index);
            }
        }
    }

    std::optional<duckdb::Vector> sort_keys;
    std::vector<std::string_view> keys;
    std::vector<uint32_t> indexes;
};

ValueRange GetColumnRange(const EncodedColumn& column) {
    return column.GetEncoding() == ColumnEncoding::kFrameOfReference ? column.GetFrame().GetRange() : ValueRange();
}

}  // namespace

bool KeyIndex::SupportsType(const duckdb::LogicalType& type) {
    return !type.IsNested() && type.id() != duckdb::LogicalTypeId::TIME_TZ &&
           type.id() != duckdb::LogicalTypeId::INTERVAL;
}

template <typename Function>
void KeyIndex::VisitKeyIds(const Function& visit) const {
    VectorArray<uint32_t> key_ids;
    uint32_t first_row = 0;
    const auto visit_rows = [&](size_t row_count) {
        for (uint32_t index = 0; index < row_count; ++index) {
            if (key_ids[index] != kNoMatch) {
                visit(key_ids[index], first_row + index);
            }
        }
        first_row += row_count;
    };
    if (HasIntegerKeys()) {
        VisitIntegers([&](const IntegerVector& packed_keys, size_t row_count) {
            LookUpIntegers({&packed_keys}, row_count, key_ids.data());
            visit_rows(row_count);
        });
    } else {
        VisitVectors([&](duckdb::DataChunk& keys) {
            LookUpVectors(keys, key_ids.data());
            visit_rows(keys.size());
        });
    }
}

KeyIndex::KeyIndex(ColumnList key_columns) : columns_(std::move(key_columns)) {
    if (const auto bounds = FindPackedBounds()) {
        integer_keys_ = std::make_unique<IntegerKeySet>(*bounds, GetRowCount(), [&](const auto& consume) {
            VisitIntegers([&](const IntegerVector& packed_keys, size_t row_count) {
                VectorArray<int64_t> buffer;
                const auto keys = packed_keys.GetNonNullValues(row_count, buffer);
                keyed_row_count_ += keys.size();
                consume(keys);
            });
        });
    } else {
        byte_keys_ = std::make_unique<ByteKeySet>(GetRowCount());
        VisitVectors([&](duckdb::DataChunk& chunk) {
            const KeyBytes bytes(chunk);
            keyed_row_count_ += bytes.keys.size();
            byte_keys_->InsertKeys(bytes.keys);
        });
    }
    // Without NULLs, the number of a unique byte key already is its row.
    if (IsUnique() && (HasIntegerKeys() || HasNullKeys())) {
        std::vector<uint32_t> rows(keyed_row_count_ + 1, kNoMatch);
        VisitKeyIds([&](uint32_t number, uint32_t row) { rows[number + 1] = row; });
        unique_rows_ = std::move(rows);
    }
}

KeyRows KeyIndex::GroupRows() const {
    // A counting sort. Element key_id + 1 of `offsets` advances from the start of the key's rows to their end.
    KeyRows groups{.offsets = std::vector<uint32_t>(GetKeyCount() + 2),
                   .rows = std::vector<uint32_t>(keyed_row_count_)};
    VisitKeyIds([&](uint32_t key_id, uint32_t /*row*/) { ++groups.offsets[key_id + 2]; });
    std::partial_sum(groups.offsets.begin(), groups.offsets.end(), groups.offsets.begin());
    VisitKeyIds([&](uint32_t key_id, uint32_t row) { groups.rows[groups.offsets[key_id + 1]++] = row; });
    groups.offsets.pop_back();
    return groups;
}

std::optional<ValueRange> KeyIndex::FindPackedBounds() const {
    if (!std::ranges::all_of(columns_, IsIntegerOrdered, &EncodedColumn::GetType)) {
        return std::nullopt;
    }
    if (columns_.size() == 1) {
        return GetColumnRange(*columns_[0]);
    }
    uint64_t value_count = 1;
    for (const auto& column : columns_) {
        const uint64_t width = GetColumnRange(*column).GetWidth();
        if (width >= INT64_MAX / value_count) {
            return std::nullopt;
        }
        value_count *= width + 1;
    }
    return ValueRange{.minimum = 0, .maximum = static_cast<int64_t>(value_count)};
}

const IntegerVector& KeyIndex::PackKeys(const IntegerColumns& keys, size_t row_count, IntegerVector& buffer) const {
    if (keys.size() == 1) {
        return *keys.front();
    }
    std::fill_n(buffer.values.begin(), row_count, 0);
    std::fill_n(buffer.null_flags.begin(), row_count, 0);
    for (size_t index = 0; index < keys.size(); ++index) {
        AppendKeyColumn(*keys[index], row_count, GetColumnRange(*columns_[index]), buffer);
    }
    buffer.has_null_flags = std::memchr(buffer.null_flags.data(), 1, row_count) != nullptr;
    return buffer;
}

void KeyIndex::VisitIntegers(const std::function<void(const IntegerVector&, size_t)>& visit) const {
    std::vector<IntegerVector> integers(columns_.size() + 1);
    IntegerColumns keys(columns_.size());
    VectorArray<uint32_t> rows;
    for (size_t first_row = 0; first_row < GetRowCount(); first_row += kVectorSize) {
        const RowSelection selection = SelectRange(first_row, std::min(kVectorSize, GetRowCount() - first_row), rows);
        for (size_t index = 0; index < columns_.size(); ++index) {
            columns_[index]->ReadIntegers(selection, integers[index]);
            keys[index] = &integers[index];
        }
        visit(PackKeys(keys, selection.count, integers.back()), selection.count);
    }
}

void KeyIndex::VisitVectors(const std::function<void(duckdb::DataChunk&)>& visit) const {
    duckdb::vector<duckdb::LogicalType> types;
    std::ranges::transform(columns_, std::back_inserter(types), &EncodedColumn::GetType);
    duckdb::DataChunk keys;
    keys.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (size_t first_row = 0; first_row < GetRowCount(); first_row += kVectorSize) {
        ReadColumns(columns_, first_row, std::min(kVectorSize, GetRowCount() - first_row), keys);
        visit(keys);
    }
}

void KeyIndex::ConvertToKeyIds(std::span<uint32_t> numbers) const {
    for (uint32_t& number : numbers) {
        number = GetKeyId(number);
    }
}

void KeyIndex::LookUpIntegers(const IntegerColumns& keys, size_t row_count, uint32_t* key_ids) const {
    IntegerVector buffer;
    const IntegerVector& packed_keys = PackKeys(keys, row_count, buffer);
    integer_keys_->LookUpKeys({packed_keys.values.data(), row_count}, key_ids);
    for (size_t index = 0; packed_keys.has_null_flags && index < row_count; ++index) {
        key_ids[index] |= packed_keys.null_flags[index] * kNoMatch;
    }
    ConvertToKeyIds({key_ids, row_count});
}

void KeyIndex::LookUpVectors(duckdb::DataChunk& keys, uint32_t* key_ids) const {
    const KeyBytes bytes(keys);
    std::fill_n(key_ids, keys.size(), kNoMatch);
    byte_keys_->LookUpKeys(bytes.keys, bytes.indexes.data(), key_ids);
    ConvertToKeyIds({key_ids, keys.size()});
}

void KeyIndex::LookUpEntries(const EncodedColumn& column, RowSelection entries, uint32_t* key_ids) const {
    alignas(64) VectorArray<uint32_t> fingerprints;
    VectorArray<uint32_t> indexes;
    UnpackCodes(column.GetFingerprints(), entries, fingerprints.data());
    std::vector<std::string_view> keys(
        byte_keys_->SelectFingerprints({fingerprints.data(), entries.count}, indexes.data()));
    for (size_t index = 0; index < keys.size(); ++index) {
        keys[index] = column.GetHeapEntry(entries.rows[indexes[index]]);
        hwy::Prefetch(std::to_address(keys[index].begin()));
    }
    std::fill_n(key_ids, entries.count, kNoMatch);
    byte_keys_->LookUpKeys(keys, indexes.data(), key_ids);
    for (const uint32_t index : std::span(indexes).first(keys.size())) {
        key_ids[index] = GetKeyId(key_ids[index]);
    }
}

uint64_t KeyIndex::GetMemoryBytes() const {
    return (integer_keys_ ? integer_keys_->GetMemoryBytes() : byte_keys_->GetMemoryBytes()) +
           std::span(unique_rows_).size_bytes();
}

}  // namespace splitplan
