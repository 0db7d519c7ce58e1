#include "scan/input_relation.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "scan/column_encoder.hpp"
#include "scan/vector_memory.hpp"

namespace splitplan {

InputRelation::InputRelation(const duckdb::vector<duckdb::LogicalType>& types) : types_(types) {
    for (const auto& type : types) {
        columns_.emplace_back(type, kVectorSize);
    }
}

InputRelation::InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const std::vector<std::string>& batches)
    : InputRelation(types) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (const std::string& batch : batches) {
        BatchDecoder decoder(types, batch);
        while (decoder.ReadChunk(chunk)) {
            AppendChunk(chunk);
        }
    }
}

InputRelation::InputRelation(const duckdb::ColumnDataCollection& rows) : InputRelation(rows.Types()) {
    for (duckdb::DataChunk& chunk : rows.Chunks()) {
        AppendChunk(chunk);
    }
}

void InputRelation::AppendChunk(duckdb::DataChunk& chunk) {
    const uint64_t new_row_count = row_count_ + chunk.size();
    if (new_row_count > kMaxColumnRowCount) {
        throw Error(ErrorCode::kLimitExceeded, "an input has more than {} rows; filter it", kMaxColumnRowCount);
    }
    const uint64_t capacity = std::max(kVectorSize, std::bit_ceil(row_count_));
    for (size_t index = 0; index < columns_.size(); ++index) {
        if (new_row_count > capacity) {
            columns_[index].Resize(row_count_, std::bit_ceil(new_row_count));
        }
        duckdb::VectorOperations::Copy(chunk.data[index], columns_[index], chunk.size(), 0, row_count_);
        column_bytes_ += MeasureVectorBytes(chunk.data[index], chunk.size());
    }
    row_count_ = new_row_count;
}

uint64_t InputRelation::GetMemoryBytes() const {
    return column_bytes_ + key_indexes_.GetResidentBytes() + indexed_columns_.GetResidentBytes();
}

void InputRelation::ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const {
    chunk.SetCardinality(first_row < row_count_ ? std::min(kVectorSize, row_count_ - first_row) : 0);
    for (uint32_t index = 0; chunk.size() > 0 && index < columns_.size(); ++index) {
        chunk.data[index].Reference(SliceColumn(index, first_row));
    }
}

duckdb::Vector InputRelation::SliceColumn(uint32_t column_index, uint64_t first_row) const {
    const duckdb::Vector& column = columns_[column_index];
    const uint64_t end_row = std::min(first_row + kVectorSize, row_count_);
    if (!column.GetType().IsNested()) {
        return duckdb::Vector(column, first_row, end_row);
    }
    // A slice of a list vector retains all child values, and some functions process all of them for every chunk.
    duckdb::Vector copy(column.GetType());
    duckdb::VectorOperations::Copy(column, copy, duckdb::SelectionVector(first_row, end_row - first_row),
                                   end_row - first_row, 0, 0);
    return copy;
}

const KeyIndex& InputRelation::GetKeyIndex(const std::vector<uint32_t>& key_columns) const {
    return *key_indexes_.GetValue(absl::StrJoin(key_columns, ","),
                                  [&] { return std::make_shared<KeyIndex>(*this, key_columns); });
}

std::shared_ptr<const EncodedColumn> InputRelation::GetIndexedColumn(const std::vector<uint32_t>& key_columns,
                                                                     uint32_t column_index) const {
    return indexed_columns_.GetValue(std::format("{}:{}", absl::StrJoin(key_columns, ","), column_index), [&] {
        const auto rows = GetKeyIndex(key_columns).GetEntryRows();
        const duckdb::LogicalType& type = types_[column_index];
        ColumnImage image = EncodeColumn(type, rows.size(), [&](const VectorConsumer& consume) {
            duckdb::SelectionVector selection(kVectorSize);
            for (size_t begin = 0; begin < rows.size(); begin += kVectorSize) {
                const size_t count = std::min(kVectorSize, rows.size() - begin);
                std::copy_n(rows.data() + begin, count, selection.data());
                duckdb::Vector values(type);
                duckdb::VectorOperations::Copy(columns_[column_index], values, selection, count, 0, 0);
                consume(values, count);
            }
        });
        return std::make_shared<EncodedColumn>(type, std::move(image));
    });
}

}  // namespace splitplan
