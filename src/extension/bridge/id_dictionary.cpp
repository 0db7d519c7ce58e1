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

IdDictionary::IdDictionary(const duckdb::ColumnDataCollection& rows, size_t column_index, bool is_ranked)
    : values_(duckdb::LogicalType::LIST(rows.Types()[column_index])) {
    constexpr uint64_t kMaxRowCount = std::numeric_limits<int32_t>::max();
    if (rows.Count() > kMaxRowCount) {
        throw Error(ErrorCode::kLimitExceeded,
                    "a local input has {} rows and the limit is {}; filter it, or load it as a table", rows.Count(),
                    kMaxRowCount);
    }
    ListVector::PushBack(values_, duckdb::Value(rows.Types()[column_index]));
    AssignIds(rows, column_index);
    if (is_ranked) {
        SortIds();
    }
}

void IdDictionary::AssignIds(const duckdb::ColumnDataCollection& rows, size_t column_index) {
    const bool is_nested = rows.Types()[column_index].IsNested();
    absl::flat_hash_map<std::string, int32_t> ids_by_value;
    duckdb::SelectionVector new_rows(STANDARD_VECTOR_SIZE);
    int32_t next_id = 0;
    row_ids_.reserve(rows.Count());
    for (auto& chunk : rows.Chunks({column_index})) {
        auto& column = chunk.data[0];
        column.Flatten(chunk.size());
        const auto& validity = FlatVector::Validity(column);
        uint64_t new_row_count = 0;
        for (uint64_t row = 0; row < chunk.size(); ++row) {
            int32_t id = kNullId;
            if (validity.RowIsValid(row)) {
                id = is_nested ? next_id : ids_by_value.try_emplace(GetValueBytes(column, row), next_id).first->second;
            }
            if (id == next_id) {
                new_rows.set_index(new_row_count++, row);
                ++next_id;
            }
            row_ids_.push_back(id);
        }
        ListVector::Append(values_, column, new_rows, new_row_count);
    }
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
    for (auto& id : row_ids_) {
        id = ranks[id + 1];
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
        if (is_valid && (data[row] < 0 || std::cmp_greater_equal(data[row], id_count))) {
            throw Error(ErrorCode::kInvalidBatch, "the result has the opaque id {}, but id_count={}", data[row],
                        id_count);
        }
        selection.set_index(row, is_valid ? data[row] + 1 : 0);
    }
    duckdb::VectorOperations::Copy(ListVector::GetEntry(values_), values, selection, row_count, 0, 0);
}

}  // namespace splitplan
