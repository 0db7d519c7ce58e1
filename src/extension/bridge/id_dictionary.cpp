#include "extension/bridge/id_dictionary.hpp"

#include <absl/container/flat_hash_map.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/error.hpp"

namespace splitplan {
namespace {

using duckdb::FlatVector;
using duckdb::ListVector;

/// Returns the bytes of a value of a flat vector whose type is not nested.
std::string_view GetValueBytes(duckdb::Vector& vector, uint64_t row) {
    const auto type = vector.GetType().InternalType();
    if (type == duckdb::PhysicalType::VARCHAR) {
        const auto& text = FlatVector::GetData<duckdb::string_t>(vector)[row];
        return {text.GetData(), text.GetSize()};
    }
    const auto width = duckdb::GetTypeIdSize(type);
    return {duckdb::const_char_ptr_cast(vector.GetData()) + (row * width), width};
}

}  // namespace

IdDictionary::IdDictionary(const duckdb::ColumnDataCollection& rows, size_t column_index, const UploadColumn& column)
    : values_(duckdb::LogicalType::LIST(rows.Types()[column_index])) {
    constexpr uint64_t kMaxRowCount = std::numeric_limits<int32_t>::max() - 1;
    if (rows.Count() > kMaxRowCount) {
        throw Error(ErrorCode::kLimitExceeded,
                    "a local input has {} rows and the limit is {}; filter it, or load it as a table", rows.Count(),
                    kMaxRowCount);
    }
    ListVector::PushBack(values_, duckdb::Value(rows.Types()[column_index]));
    IndexesByValue indexes_by_value;
    row_indexes_.reserve(rows.Count() + 1);
    for (auto& chunk : rows.Chunks({column_index})) {
        AppendRows(chunk.data[0], chunk.size(), indexes_by_value);
    }
    duckdb::Vector default_value(column.default_value);
    AppendRows(default_value, column.default_value.IsNull() ? 0 : 1, indexes_by_value);
    if (column.exposure == ColumnExposure::kRanked) {
        SortIds();
    }
    value_bytes_ = rows.SizeInBytes() / std::max<uint64_t>(rows.Count(), 1) * GetIdCount();
    lowest_id_ = column.default_value.IsNull() ? 0 : -row_indexes_.back();
}

void IdDictionary::AppendRows(duckdb::Vector& column, uint64_t row_count, IndexesByValue& indexes_by_value) {
    const bool is_nested = column.GetType().IsNested();
    column.Flatten(row_count);
    const auto& validity = FlatVector::Validity(column);
    duckdb::SelectionVector new_rows(STANDARD_VECTOR_SIZE);
    uint64_t new_row_count = 0;
    auto next_index = static_cast<int32_t>(GetIdCount());
    for (uint64_t row = 0; row < row_count; ++row) {
        int32_t index = kNullIndex;
        if (validity.RowIsValid(row)) {
            index = is_nested ? next_index
                              : indexes_by_value.try_emplace(GetValueBytes(column, row), next_index).first->second;
        }
        if (index == next_index) {
            new_rows.set_index(new_row_count++, row);
            ++next_index;
        }
        row_indexes_.push_back(index);
    }
    ListVector::Append(values_, column, new_rows, new_row_count);
}

void IdDictionary::SortIds() {
    const uint64_t value_count = GetIdCount() + 1;
    auto& unsorted_values = ListVector::GetEntry(values_);
    duckdb::Vector sort_keys(duckdb::LogicalType::BLOB, value_count);
    duckdb::CreateSortKeyHelpers::CreateSortKey(
        unsorted_values, value_count, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_FIRST}, sort_keys);
    const auto* keys = FlatVector::GetData<duckdb::string_t>(sort_keys);
    std::vector<duckdb::sel_t> order(value_count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, [&](duckdb::sel_t left, duckdb::sel_t right) { return keys[left] < keys[right]; });

    std::vector<int32_t> ranks(value_count);
    for (uint64_t index = 0; index < value_count; ++index) {
        ranks[order[index]] = static_cast<int32_t>(index) - 1;
    }
    for (auto& index : row_indexes_) {
        index = ranks[index + 1];
    }
    duckdb::Vector sorted_values(values_.GetType());
    ListVector::Append(sorted_values, unsorted_values, duckdb::SelectionVector(order.data()), value_count);
    values_.Reference(sorted_values);
}

void IdDictionary::ReadIds(uint64_t first_row, uint64_t row_count, duckdb::Vector& ids) const {
    auto* data = FlatVector::GetData<int32_t>(ids);
    for (uint64_t row = 0; row < row_count; ++row) {
        const int32_t index = row_indexes_[first_row + row];
        data[row] = lowest_id_ + index;
        if (index == kNullIndex) {
            FlatVector::SetNull(ids, row, true);
        }
    }
}

void IdDictionary::DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const {
    const auto* data = FlatVector::GetData<int32_t>(ids);
    const auto& validity = FlatVector::Validity(ids);
    const uint64_t id_count = GetIdCount();
    duckdb::SelectionVector selection(row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
        const bool is_valid = validity.RowIsValid(row);
        const auto index = static_cast<uint64_t>(int64_t{data[row]} - lowest_id_);
        if (is_valid && index >= id_count) {
            throw Error(ErrorCode::kInvalidBatch, "the result has the opaque id {}, but id_count={}", data[row],
                        id_count);
        }
        selection.set_index(row, is_valid ? index + 1 : 0);
    }
    duckdb::VectorOperations::Copy(ListVector::GetEntry(values_), values, selection, row_count, 0, 0);
}

}  // namespace splitplan
