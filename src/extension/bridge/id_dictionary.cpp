#include "extension/bridge/id_dictionary.hpp"

#include <absl/container/flat_hash_map.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/error.hpp"
#include "planner/placement/opaque_ids.hpp"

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

duckdb::Vector MakeSortKeys(duckdb::Vector& values, uint64_t value_count) {
    duckdb::Vector sort_keys(duckdb::LogicalType::BLOB, value_count);
    duckdb::CreateSortKeyHelpers::CreateSortKey(
        values, value_count, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_FIRST}, sort_keys);
    return sort_keys;
}

}  // namespace

IdDictionary::IdDictionary(const std::vector<ColumnRows>& columns, const UploadColumn& column)
    : values_(duckdb::LogicalType::LIST(column.type)) {
    ListVector::PushBack(values_, duckdb::Value(column.type));
    IdsByValue ids_by_value;
    for (const auto& constant : column.id_space->constants) {
        duckdb::Vector value(constant.value);
        AppendRows(value, 1, ids_by_value);
    }
    uint64_t input_bytes = 0;
    for (const auto& [rows, column_index] : columns) {
        constexpr uint64_t kMaxRowCount = std::numeric_limits<int32_t>::max();
        const uint64_t row_count = row_ids_.size() + rows->Count();
        if (row_count > kMaxRowCount) {
            throw Error(ErrorCode::kLimitExceeded,
                        "a local input has {} rows and the limit is {}; filter it, or load it as a table", row_count,
                        kMaxRowCount);
        }
        row_ids_.reserve(row_count);
        input_bytes += rows->SizeInBytes();
        for (auto& chunk : rows->Chunks({column_index})) {
            AppendRows(chunk.data[0], chunk.size(), ids_by_value);
        }
    }
    if (column.exposure == ColumnExposure::kRanked) {
        SortIds();
    }
    value_bytes_ = input_bytes / std::max<uint64_t>(row_ids_.size(), 1) * GetIdCount();
}

void IdDictionary::AppendRows(duckdb::Vector& column, uint64_t row_count, IdsByValue& ids_by_value) {
    column.Flatten(row_count);
    const bool needs_sort_keys = row_count > 0 && column.GetType().IsNested() && HasBinaryEquality(column.GetType());
    auto keys = needs_sort_keys ? MakeSortKeys(column, row_count) : duckdb::Vector(column);
    const bool is_nested = keys.GetType().IsNested();
    const auto& validity = FlatVector::Validity(column);
    duckdb::SelectionVector new_rows(STANDARD_VECTOR_SIZE);
    uint64_t new_row_count = 0;
    auto next_id = static_cast<int32_t>(GetIdCount());
    for (uint64_t row = 0; row < row_count; ++row) {
        int32_t index = kNullId;
        if (validity.RowIsValid(row)) {
            index = is_nested ? next_id : ids_by_value.try_emplace(GetValueBytes(keys, row), next_id).first->second;
        }
        if (index == next_id) {
            new_rows.set_index(new_row_count++, row);
            ++next_id;
        }
        row_ids_.push_back(index);
    }
    ListVector::Append(values_, column, new_rows, new_row_count);
}

void IdDictionary::SortIds() {
    const uint64_t value_count = GetIdCount() + 1;
    auto& unsorted_values = ListVector::GetEntry(values_);
    auto sort_keys = MakeSortKeys(unsorted_values, value_count);
    const auto* keys = FlatVector::GetData<duckdb::string_t>(sort_keys);
    std::vector<duckdb::sel_t> order(value_count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, [&](duckdb::sel_t left, duckdb::sel_t right) { return keys[left] < keys[right]; });

    std::vector<int32_t> ranks(value_count);
    for (uint64_t index = 0; index < value_count; ++index) {
        ranks[order[index]] = static_cast<int32_t>(index) - 1;
    }
    for (auto& index : row_ids_) {
        index = ranks[index + 1];
    }
    duckdb::Vector sorted_values(values_.GetType());
    ListVector::Append(sorted_values, unsorted_values, duckdb::SelectionVector(order.data()), value_count);
    values_.Reference(sorted_values);
}

void IdDictionary::ReadIds(uint64_t first_row, uint64_t row_count, duckdb::Vector& ids) const {
    auto* data = FlatVector::GetData<int32_t>(ids);
    for (uint64_t row = 0; row < row_count; ++row) {
        data[row] = row_ids_[first_row + row];
        if (data[row] == kNullId) {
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
        const auto index = static_cast<uint64_t>(data[row]);
        if (is_valid && index >= id_count) {
            throw Error(ErrorCode::kInvalidBatch, "the result has the opaque id {}, but id_count={}", data[row],
                        id_count);
        }
        selection.set_index(row, is_valid ? index + 1 : 0);
    }
    duckdb::VectorOperations::Copy(ListVector::GetEntry(values_), values, selection, row_count, 0, 0);
}

}  // namespace splitplan
