#include "extension/bridge/id_dictionary.hpp"

#include "base/error.hpp"

namespace splitplan {

using duckdb::FlatVector;

IdDictionary::IdDictionary(const ValueNumbering& numbering, const std::vector<ColumnRows>& columns)
    : values_(numbering.GetValues()), ids_by_number_(numbering.GetNumberCount(), kNullNumber) {
    numbers_by_id_.reserve(ids_by_number_.size());
    for (const int32_t number :
         numbering.IsRanked() ? values_->SortNumbers(ids_by_number_.size()) : numbering.GetConstantNumbers()) {
        AssignNextId(number);
    }
    for (const int32_t number : numbering.GetConstantNumbers()) {
        constant_ids_.push_back(ids_by_number_[number]);
    }
    for (const ColumnRows& column : columns) {
        for (const auto& [batch_index, block] : column.rows->GetBlocks()) {
            if (GetIdCount() == ids_by_number_.size()) {
                return;
            }
            column.rows->ReadBlock(
                block, [&](duckdb::DataChunk& chunk) { AssignNextIds(chunk.data[column.column_index], chunk.size()); });
        }
    }
}

IdDictionary::IdDictionary(const proto::StoredDictionary& stored)
    : values_(std::make_shared<ValueStore>(stored.values())),
      constant_ids_(stored.constant_ids().begin(), stored.constant_ids().end()),
      numbers_by_id_(stored.numbers_by_id().begin(), stored.numbers_by_id().end()) {}

proto::StoredDictionary IdDictionary::ExportDictionary() const {
    proto::StoredDictionary stored;
    *stored.mutable_values() = values_->ExportValues();
    stored.mutable_constant_ids()->Assign(constant_ids_.begin(), constant_ids_.end());
    stored.mutable_numbers_by_id()->Assign(numbers_by_id_.begin(), numbers_by_id_.end());
    return stored;
}

void IdDictionary::AssignNextIds(duckdb::Vector& numbers, uint64_t row_count) {
    const auto* data = FlatVector::GetData<int32_t>(numbers);
    const auto& validity = FlatVector::Validity(numbers);
    for (uint64_t row = 0; row < row_count; ++row) {
        if (validity.RowIsValid(row)) {
            AssignNextId(data[row]);
        }
    }
}

void IdDictionary::AssignNextId(int32_t number) {
    if (ids_by_number_[number] == kNullNumber) {
        ids_by_number_[number] = static_cast<int32_t>(numbers_by_id_.size());
        numbers_by_id_.push_back(number);
    }
}

void IdDictionary::ConvertNumbers(duckdb::Vector& numbers, uint64_t row_count, duckdb::Vector& ids) const {
    const auto* input = FlatVector::GetData<int32_t>(numbers);
    auto* output = FlatVector::GetData<int32_t>(ids);
    const auto& validity = FlatVector::Validity(numbers);
    for (uint64_t row = 0; row < row_count; ++row) {
        output[row] = validity.RowIsValid(row) ? ids_by_number_[input[row]] : 0;
    }
    FlatVector::SetValidity(ids, validity);
}

void IdDictionary::DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const {
    const auto* data = FlatVector::GetData<int32_t>(ids);
    const auto& validity = FlatVector::Validity(ids);
    std::vector<int32_t> numbers(row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
        const bool is_valid = validity.RowIsValid(row);
        const auto index = static_cast<uint64_t>(data[row]);
        if (is_valid && index >= GetIdCount()) {
            throw Error(ErrorCode::kInvalidBatch, "the result has the opaque id {}, but id_count={}", data[row],
                        GetIdCount());
        }
        numbers[row] = is_valid ? numbers_by_id_[index] : kNullNumber;
    }
    values_->ReadValues(numbers, values);
}

}  // namespace splitplan
