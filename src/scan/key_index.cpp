#include "scan/key_index.hpp"

#include <hwy/cache_control.h>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <numeric>
#include <utility>

#include "scan/column_encoder.hpp"
#include "scan/preemptible_sort.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// An integer column with a wider range has a digit index.
constexpr uint64_t kMaxOffsetDigit = 1024;
constexpr uint64_t kMaxTableElementsPerRow = 2;
constexpr size_t kPrefetchRowCount = 64;

struct KeyedRow {
    uint64_t key_offset = 0;
    uint32_t row = 0;
};

void SetEntry(uint64_t& entry, KeyedRow value) { entry = (value.key_offset << 32) | value.row; }
void SetEntry(hwy::uint128_t& entry, KeyedRow value) { entry = {.lo = value.row, .hi = value.key_offset}; }
KeyedRow SplitEntry(uint64_t entry) { return {.key_offset = entry >> 32, .row = static_cast<uint32_t>(entry)}; }
KeyedRow SplitEntry(hwy::uint128_t entry) { return {.key_offset = entry.hi, .row = static_cast<uint32_t>(entry.lo)}; }

/// For each of `strings`, writes the index of an equal one that is not later. It finds most repeats of a short string
/// and of a pointer to a long one, as a key that is computed from a dictionary or a sorted column has.
void FindRepeatedStrings(std::span<const duckdb::string_t> strings, const duckdb::ValidityMask& validity,
                         uint32_t* sources) {
    using Words = std::array<uint64_t, 2>;
    constexpr int kSlotBitCount = 10;
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    std::array<uint16_t, 1 << kSlotBitCount> slots{};
    for (uint32_t index = 0; index < strings.size(); ++index) {
        const auto [first, second] = std::bit_cast<Words>(strings[index]);
        uint16_t& slot = slots[((first + std::rotl(second, 29)) * kGoldenRatio) >> (64 - kSlotBitCount)];
        const auto [other_first, other_second] = std::bit_cast<Words>(strings[slot]);
        const bool is_repeat = ((first ^ other_first) | (second ^ other_second)) == 0 &&
                               validity.RowIsValid(index) == validity.RowIsValid(slot);
        sources[index] = slot = is_repeat ? slot : index;
    }
}

/// The keys without NULLs of a chunk, except for most repeated ones. Keys have equal bytes if and only if they are
/// equal in SQL.
struct KeyBytes {
    explicit KeyBytes(duckdb::DataChunk& chunk) {
        chunk.Flatten();
        duckdb::ValidityMask validity;
        for (duckdb::Vector& column : chunk.data) {
            validity.Combine(duckdb::FlatVector::Validity(column), chunk.size());
        }
        if (chunk.ColumnCount() == 1 && chunk.data[0].GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
            FindRepeatedStrings({duckdb::FlatVector::GetData<duckdb::string_t>(chunk.data[0]), chunk.size()}, validity,
                                sources.data());
        } else {
            FillSequence(0, chunk.size(), sources.data());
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
            if (sources[index] == index && validity.RowIsValid(index)) {
                keys.push_back(values[index]);
                indexes.push_back(index);
            }
        }
    }

    std::optional<duckdb::Vector> sort_keys;
    std::vector<std::string_view> keys;
    std::vector<uint32_t> indexes;
    VectorArray<uint32_t> sources;  ///< By row: itself, or the earlier row whose key it repeats.
};

/// Distributes the keys to buckets by their upper bits, and sorts each bucket within the CPU cache.
/// `visit_keys(visit)` passes every KeyedRow to `visit`.
template <typename Entry, typename Function>
HugePageVector<Entry> SortKeys(const Function& visit_keys, uint64_t max_key_offset, const BuildScheduler& scheduler) {
    constexpr int kBucketBitCount = 10;
    const int shift = std::bit_width(max_key_offset >> kBucketBitCount);
    std::array<uint32_t, (1 << kBucketBitCount) + 1> positions{};
    visit_keys([&positions, shift](KeyedRow key) { ++positions[key.key_offset >> shift]; });
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
    auto entries = MakeFilledVector(positions.back(), Entry(), scheduler);
    visit_keys([&positions, shift, output = entries.data()](KeyedRow key) {
        SetEntry(output[positions[key.key_offset >> shift]++], key);
    });
    uint32_t begin = 0;
    for (const uint32_t end : positions) {
        if (end - begin > 1) {
            SortDistinctValues(std::span(entries).subspan(begin, end - begin), scheduler);
        }
        begin = end;
    }
    return entries;
}

void VisitRows(size_t row_count, const BuildScheduler& scheduler, const std::function<void(RowSelection)>& visit) {
    VectorArray<uint32_t> rows;
    for (size_t first_row = 0; first_row < row_count; first_row += kVectorSize) {
        scheduler.yield_cpu();
        visit(SelectRange(first_row, std::min(kVectorSize, row_count - first_row), rows));
    }
}

/// Returns a dictionary-encoded column with the KeyBytes of each row.
std::shared_ptr<const EncodedColumn> EncodeKeyBytes(const ColumnList& columns, const BuildScheduler& scheduler) {
    duckdb::vector<duckdb::LogicalType> types;
    std::ranges::transform(columns, std::back_inserter(types), &EncodedColumn::GetType);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    ColumnEncoder encoder(duckdb::LogicalType::BLOB);
    VisitRows(columns[0]->GetRowCount(), scheduler, [&](RowSelection selection) {
        ReadColumns(columns, selection.rows[0], selection.count, chunk);
        const KeyBytes bytes(chunk);
        duckdb::Vector keys(duckdb::LogicalType::BLOB);
        duckdb::FlatVector::Validity(keys).SetAllInvalid(selection.count);
        for (size_t index = 0; index < bytes.keys.size(); ++index) {
            duckdb::FlatVector::Validity(keys).SetValid(bytes.indexes[index]);
            std::construct_at(duckdb::FlatVector::GetData<duckdb::string_t>(keys) + bytes.indexes[index],
                              bytes.keys[index].data(), bytes.keys[index].size());
        }
        encoder.AppendVector(keys, selection.count);
    });
    return std::make_shared<EncodedColumn>(duckdb::LogicalTypeId::BLOB, encoder.BuildImage());
}

/// Returns `null_index` for a NULL.
size_t GetTableIndex(const IntegerVector& packed_keys, size_t index, size_t null_index) {
    return packed_keys.IsNull(index) ? null_index : packed_keys.values[index];
}

/// Stores each row at the element of its packed key, or at the last for a NULL. Returns how many were kNoMatch before.
uint32_t InsertRows(const IntegerVector& packed_keys, RowSelection selection, std::span<uint32_t> row_table) {
    std::array<uint32_t, kVectorSize + kPrefetchRowCount> table_indexes;
    for (size_t index = 0; index < selection.count; ++index) {
        table_indexes[index] = GetTableIndex(packed_keys, index, row_table.size() - 1);
    }
    std::fill_n(table_indexes.data() + selection.count, kPrefetchRowCount, 0);
    uint32_t new_key_count = 0;
    for (size_t index = 0; index < selection.count; ++index) {
        hwy::Prefetch(&row_table[table_indexes[index + kPrefetchRowCount]]);
        new_key_count += std::exchange(row_table[table_indexes[index]], selection.rows[index]) == kNoMatch ? 1 : 0;
    }
    return new_key_count;
}

}  // namespace

bool KeyIndex::SupportsType(const duckdb::LogicalType& type) {
    return !type.IsNested() && type.id() != duckdb::LogicalTypeId::TIME_TZ &&
           type.id() != duckdb::LogicalTypeId::INTERVAL;
}

template <typename Function>
void KeyIndex::VisitKeyIds(const BuildScheduler& scheduler, const Function& visit) const {
    VisitRows(GetRowCount(), scheduler, [&](RowSelection selection) {
        VectorArray<uint32_t> key_ids;
        ReadKeyIds(selection, key_ids.data());
        for (size_t index = 0; index < selection.count; ++index) {
            if (key_ids[index] != kNoMatch) {
                visit(key_ids[index], selection.rows[index]);
            }
        }
    });
}

template <typename Entry>
void KeyIndex::BuildBySorting(ValueRange bounds, const BuildScheduler& scheduler) {
    const auto visit_keys = [&](const auto& visit) {
        VisitRows(GetRowCount(), scheduler, [&](RowSelection selection) {
            IntegerVector buffer;
            const IntegerVector& keys = ReadPackedKeys(selection, buffer);
            for (size_t index = 0; index < selection.count; ++index) {
                if (!keys.IsNull(index)) {
                    visit({.key_offset = static_cast<uint64_t>(keys.values[index]) - bounds.minimum,
                           .row = selection.rows[index]});
                }
            }
        });
    };
    const HugePageVector<Entry> entries = SortKeys<Entry>(visit_keys, bounds.GetWidth(), scheduler);
    keyed_row_count_ = entries.size();
    key_rows_.rows.reserve(entries.size() + 1);
    key_rows_.offsets.reserve(entries.size() + 1);
    const auto produce_keys = [&](const IntegerKeySet::KeyConsumer& consume) {
        VisitRows(entries.size(), scheduler, [&](RowSelection positions) {
            VectorArray<int64_t> keys;
            size_t key_count = 0;
            for (const uint32_t position : std::span(positions.rows, positions.count)) {
                const auto [key_offset, row] = SplitEntry(entries[position]);
                if (position == 0 || key_offset != SplitEntry(entries[position - 1]).key_offset) {
                    keys[key_count++] = static_cast<int64_t>(key_offset + bounds.minimum);
                    key_rows_.offsets.push_back(position);
                }
                key_rows_.rows.push_back(row);
            }
            consume({keys.data(), key_count});
        });
    };
    integer_keys_ = std::make_unique<IntegerKeySet>(bounds, entries.size(), produce_keys, scheduler);
    key_count_ = integer_keys_->GetKeyCount();
    key_id_count_ = IsUnique() ? GetRowCount() : key_count_;
    key_rows_.offsets.push_back(keyed_row_count_);
    if (IsUnique()) {
        unique_rows_ = std::exchange(key_rows_, {}).rows;
        unique_rows_.push_back(kNoMatch);
    }
}

KeyIndex::KeyIndex(ColumnList key_columns, const ColumnIndexSource& get_column_index, const BuildScheduler& scheduler)
    : columns_(std::move(key_columns)) {
    const auto bounds = ChooseDigits(get_column_index);
    if (!bounds) {
        BuildByteKeys(scheduler);
    } else if (columns_.size() > 1 && bounds->GetWidth() <= GetRowCount() * kMaxTableElementsPerRow) {
        BuildRowTable(*bounds, scheduler);
    } else if (bounds->GetWidth() > UINT32_MAX) {
        BuildBySorting<hwy::uint128_t>(*bounds, scheduler);
    } else if (bounds->GetWidth() > IntegerKeySet::kMaxUnsortedRange) {
        BuildBySorting<uint64_t>(*bounds, scheduler);
    } else {
        BuildIntegerKeys(*bounds, scheduler);
    }
}

std::optional<ValueRange> KeyIndex::ChooseDigits(const ColumnIndexSource& get_column_index) {
    if (columns_.size() == 1) {
        digits_ = {{.range = GetColumnRange(*columns_[0])}};
        return IsIntegerOrdered(columns_[0]->GetType()) ? std::optional(digits_[0].range) : std::nullopt;
    }
    uint64_t value_count = 1;
    for (const auto& column : columns_) {
        Digit digit{.range = GetColumnRange(*column)};
        if (!IsIntegerOrdered(column->GetType()) || digit.range.GetWidth() > kMaxOffsetDigit) {
            digit.index = &get_column_index(digits_.size());
            digit.range = {.minimum = 0, .maximum = std::max(digit.index->key_id_count_, 1U) - 1};
        }
        if (digit.range.GetWidth() >= INT64_MAX / value_count) {
            return std::nullopt;
        }
        value_count *= digit.range.GetWidth() + 1;
        digits_.push_back(digit);
    }
    return ValueRange{.minimum = 0, .maximum = static_cast<int64_t>(value_count)};
}

void KeyIndex::BuildRowTable(ValueRange bounds, const BuildScheduler& scheduler) {
    row_table_ = MakeFilledVector(bounds.maximum + 1, kNoMatch, scheduler);
    row_table_.back() = 0;  // Rows with NULL keys overwrite this element, and must not count as a key.
    VisitRows(GetRowCount(), scheduler, [&](RowSelection selection) {
        IntegerVector buffer;
        const IntegerVector& keys = ReadPackedKeys(selection, buffer);
        key_count_ += InsertRows(keys, selection, row_table_);
        keyed_row_count_ += keys.has_null_flags
                                ? std::ranges::count(std::span(keys.null_flags).first(selection.count), 0)
                                : selection.count;
    });
    row_table_.back() = kNoMatch;
    key_id_count_ = GetRowCount();
}

void KeyIndex::BuildIntegerKeys(ValueRange bounds, const BuildScheduler& scheduler) {
    const auto produce_keys = [&](const IntegerKeySet::KeyConsumer& consume) {
        VisitRows(GetRowCount(), scheduler, [&](RowSelection selection) {
            IntegerVector packed_keys;
            VectorArray<int64_t> buffer;
            const auto keys = ReadPackedKeys(selection, packed_keys).GetNonNullValues(selection.count, buffer);
            keyed_row_count_ += keys.size();
            consume(keys);
        });
    };
    integer_keys_ = std::make_unique<IntegerKeySet>(bounds, GetRowCount(), produce_keys, scheduler);
    key_id_count_ = key_count_ = integer_keys_->GetKeyCount();
    // The rank of a unique key in a sorted column already is its row.
    const bool is_sorted = columns_.size() == 1 && columns_[0]->HasRunIndex() &&
                           columns_[0]->GetEncoding() == ColumnEncoding::kFrameOfReference;
    if (IsUnique() && !is_sorted) {
        BuildUniqueRows(scheduler);
    }
}

void KeyIndex::BuildByteKeys(const BuildScheduler& scheduler) {
    auto column = columns_[0];
    if (columns_.size() > 1 || column->GetEncoding() != ColumnEncoding::kDictionary || column->GetType().IsFloating()) {
        column = EncodeKeyBytes(columns_, scheduler);
        key_column_bytes_ = column->GetMemoryBytes();
    }
    byte_keys_ = std::make_unique<ByteKeySet>(column, scheduler);
    key_count_ = byte_keys_->GetKeyCount();
    key_id_count_ = byte_keys_->GetEntryCount();
    if (!column->HasNulls()) {
        keyed_row_count_ = GetRowCount();  // The number of a unique key already is its row.
        return;
    }
    VisitKeyIds(scheduler, [&](uint32_t /*key_id*/, uint32_t /*row*/) { ++keyed_row_count_; });
    if (IsUnique()) {
        BuildUniqueRows(scheduler);
    }
}

void KeyIndex::BuildUniqueRows(const BuildScheduler& scheduler) {
    auto rows = MakeFilledVector(keyed_row_count_ + 1, kNoMatch, scheduler);
    VisitKeyIds(scheduler, [&](uint32_t number, uint32_t row) { rows[number] = row; });
    unique_rows_ = std::move(rows);
    key_id_count_ = GetRowCount();
}

KeyRows KeyIndex::GroupRows(const BuildScheduler& scheduler) const {
    // A counting sort. Element key_id + 1 of `offsets` advances from the start of the key's rows to their end.
    KeyRows groups{.offsets = MakeFilledVector(key_id_count_ + 2, 0U, scheduler),
                   .rows = MakeFilledVector(keyed_row_count_, 0U, scheduler)};
    VisitKeyIds(scheduler, [&](uint32_t key_id, uint32_t /*row*/) { ++groups.offsets[key_id + 2]; });
    VisitBlocks(key_id_count_ + 1, scheduler, [&](size_t first_index, size_t count) {
        uint32_t* offsets = &groups.offsets[first_index];
        std::partial_sum(offsets, offsets + count + 1, offsets);
    });
    VisitKeyIds(scheduler, [&](uint32_t key_id, uint32_t row) { groups.rows[groups.offsets[key_id + 1]++] = row; });
    groups.offsets.pop_back();
    return groups;
}

const IntegerVector& KeyIndex::PackKeys(const DigitReader& reader, size_t row_count, IntegerVector& buffer) const {
    if (digits_.size() == 1) {
        return reader.read_integers(0);
    }
    std::fill_n(buffer.values.begin(), row_count, 0);
    std::fill_n(buffer.null_flags.begin(), row_count, 0);
    for (size_t key_column = 0; key_column < digits_.size(); ++key_column) {
        const Digit& digit = digits_[key_column];
        IntegerVector wide_key_ids;  // kNoMatch is out of range.
        if (digit.index != nullptr) {
            VectorArray<uint32_t> key_ids;
            reader.read_key_ids(key_column, key_ids.data());
            std::copy_n(key_ids.begin(), row_count, wide_key_ids.values.begin());
        }
        AppendKeyColumn(digit.index != nullptr ? wide_key_ids : reader.read_integers(key_column), row_count,
                        digit.range, buffer);
    }
    buffer.has_null_flags = std::memchr(buffer.null_flags.data(), 1, row_count) != nullptr;
    return buffer;
}

const IntegerVector& KeyIndex::ReadPackedKeys(RowSelection selection, IntegerVector& buffer) const {
    IntegerVector digit_buffer;
    IntegerVector& integers = digits_.size() == 1 ? buffer : digit_buffer;
    const auto read_integers = [&](size_t key_column) -> const IntegerVector& {
        columns_[key_column]->ReadIntegers(selection, integers);
        return integers;
    };
    const auto read_key_ids = [&](size_t key_column, uint32_t* key_ids) {
        digits_[key_column].index->ReadKeyIds(selection, key_ids);
    };
    return PackKeys({.read_integers = read_integers, .read_key_ids = read_key_ids}, selection.count, buffer);
}

void KeyIndex::ReadKeyIds(RowSelection selection, uint32_t* key_ids) const {
    if (byte_keys_) {
        byte_keys_->ReadNumbers(selection, key_ids);
        ConvertToKeyIds({key_ids, selection.count});
    } else {
        IntegerVector buffer;
        LookUpIntegers(ReadPackedKeys(selection, buffer), selection.count, key_ids);
    }
}

void KeyIndex::GetKeyIds(uint32_t first_number, size_t count, uint32_t* key_ids) const {
    if (unique_rows_.empty()) {
        FillSequence(first_number, count, key_ids);
    } else {
        std::copy_n(unique_rows_.data() + first_number, count, key_ids);
    }
}

void KeyIndex::ConvertToKeyIds(std::span<uint32_t> numbers) const {
    if (!unique_rows_.empty()) {
        std::ranges::transform(numbers, numbers.begin(), [&](uint32_t number) { return GetKeyId(number); });
    }
}

void KeyIndex::LookUpIntegers(const IntegerVector& keys, size_t row_count, uint32_t* key_ids) const {
    if (!row_table_.empty()) {
        for (size_t index = 0; index < row_count; ++index) {
            key_ids[index] = row_table_[GetTableIndex(keys, index, row_table_.size() - 1)];
        }
        return;
    }
    integer_keys_->LookUpKeys({keys.values.data(), row_count}, key_ids);
    for (size_t index = 0; keys.has_null_flags && index < row_count; ++index) {
        key_ids[index] |= keys.null_flags[index] * kNoMatch;
    }
    ConvertToKeyIds({key_ids, row_count});
}

void KeyIndex::LookUpDigits(const DigitReader& reader, size_t row_count, uint32_t* key_ids) const {
    IntegerVector buffer;
    LookUpIntegers(PackKeys(reader, row_count, buffer), row_count, key_ids);
}

void KeyIndex::LookUpVectors(duckdb::DataChunk& keys, uint32_t* key_ids) const {
    const KeyBytes bytes(keys);
    std::fill_n(key_ids, keys.size(), kNoMatch);
    byte_keys_->LookUpKeys(bytes.keys, bytes.indexes.data(), key_ids);
    for (size_t index = 0; index < keys.size(); ++index) {
        key_ids[index] = key_ids[bytes.sources[index]];
    }
    ConvertToKeyIds({key_ids, keys.size()});
}

size_t KeyIndex::SelectCandidateEntries(const EncodedColumn& column, RowSelection entries, uint32_t* indexes) const {
    alignas(64) VectorArray<uint32_t> fingerprints;
    const PackedArray all_fingerprints = column.GetFingerprints();
    UnpackCodes(all_fingerprints, entries, fingerprints.data());
    const size_t count = byte_keys_->SelectFingerprints({fingerprints.data(), entries.count}, indexes);
    const auto is_false_positive = [&](uint32_t index) {
        return !byte_keys_->CanContainFingerprint(all_fingerprints.GetValue(entries.rows[index]));
    };
    return column.IsPaged() ? std::remove_if(indexes, indexes + count, is_false_positive) - indexes : count;
}

void KeyIndex::LookUpEntries(const EncodedColumn& column, RowSelection entries, uint32_t* key_ids) const {
    VectorArray<uint32_t> indexes;
    std::vector<std::string_view> keys(SelectCandidateEntries(column, entries, indexes.data()));
    VectorArray<uint32_t> codes;
    for (size_t index = 0; index < keys.size(); ++index) {
        codes[index] = entries.rows[indexes[index]];
    }
    column.LoadHeapEntries({codes.data(), keys.size()});
    for (size_t index = 0; index < keys.size(); ++index) {
        keys[index] = column.GetHeapEntry(codes[index]);
        hwy::Prefetch(std::to_address(keys[index].begin()));
    }
    std::fill_n(key_ids, entries.count, kNoMatch);
    byte_keys_->LookUpKeys(keys, indexes.data(), key_ids);
    for (const uint32_t index : std::span(indexes).first(keys.size())) {
        key_ids[index] = GetKeyId(key_ids[index]);
    }
}

uint64_t KeyIndex::GetMemoryBytes() const {
    return (integer_keys_ ? integer_keys_->GetMemoryBytes() : 0) + (byte_keys_ ? byte_keys_->GetMemoryBytes() : 0) +
           key_column_bytes_ + key_rows_.GetMemoryBytes() + std::span(row_table_).size_bytes() +
           std::span(unique_rows_).size_bytes();
}

}  // namespace splitplan
