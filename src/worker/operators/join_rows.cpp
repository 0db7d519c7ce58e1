#include "worker/operators/join_rows.hpp"

#include <algorithm>
#include <numeric>

namespace splitplan {

ColumnCoder::ColumnCoder(const duckdb::LogicalType& type) {
    if (!IsWordType(type)) {
        values_.emplace(type);
    }
    if (type.InternalType() == duckdb::PhysicalType::VARCHAR) {
        dictionary_ = std::make_unique<ShortStringDictionary>();
    }
}

ColumnValues ColumnCoder::EncodeVector(duckdb::Vector& vector, size_t row_count, IntegerVector& buffer) {
    if (!values_) {
        return ReadWordColumn(vector, row_count, buffer);
    }
    if (!dictionary_ || !TryReadStringCodes(vector, row_count, *dictionary_, buffer)) {
        CloseDictionary();
        ReadNullFlags(vector, row_count, buffer);
        std::iota(buffer.values.data(), buffer.values.data() + row_count, values_->GetRowCount());
        values_->AppendVector(vector, row_count);
    }
    return GetColumnValues(buffer, row_count);
}

void ColumnCoder::DecodeVector(const IntegerVector& codes, size_t row_count, duckdb::Vector& output) {
    if (!values_) {
        NarrowVector(codes, row_count, output);
        return;
    }
    CloseDictionary();
    VectorArray<uint32_t> rows;
    for (size_t index = 0; index < row_count; ++index) {
        rows[index] = codes.IsNull(index) ? UINT32_MAX : codes.values[index];
    }
    values_->GatherRows({rows.data(), row_count}, output);
}

void ColumnCoder::CloseDictionary() {
    if (const auto dictionary = std::move(dictionary_); dictionary && values_) {
        duckdb::Vector entries(values_->GetType());
        std::ranges::copy(dictionary->GetEntries(), duckdb::FlatVector::GetData<duckdb::string_t>(entries));
        values_->AppendVector(entries, dictionary->GetEntries().size());
    }
}

JoinRows::JoinRows(const duckdb::vector<duckdb::LogicalType>& types)
    : types_(types), coders_(types.begin(), types.end()), bounds_(types.size()), buffers_(types.size()) {}

void JoinRows::AppendChunk(duckdb::DataChunk& chunk) {
    const size_t row_count = chunk.size();
    std::vector<ColumnValues> columns(types_.size());
    std::vector<TupleColumn> formats(types_.size());
    for (size_t index = 0; index < types_.size(); ++index) {
        columns[index] = coders_[index].EncodeVector(chunk.data[index], row_count, buffers_[index]);
        const ValueBounds bounds = FindValueBounds(columns[index]);
        bounds_[index].AddBounds(bounds);
        formats[index] = TupleColumn::FitBounds(bounds);
    }
    TupleBlock& block = blocks_.emplace_back(TupleLayout(formats));
    block.words.resize(block.layout.GetWordCount() * row_count);
    for (size_t index = 0; index < types_.size(); ++index) {
        block.layout.PackColumn(index, columns[index], {.words = block.words.data(), .row_count = row_count});
    }
    constexpr size_t kLayoutBytesPerColumn = 32;
    row_count_ += row_count;
    block_bytes_ += sizeof(block) + (types_.size() * kLayoutBytesPerColumn) + (block.words.size() * sizeof(uint64_t));
}

std::optional<TupleBlock> JoinRows::TakeBlock() {
    if (blocks_.empty()) {
        return std::nullopt;
    }
    TupleBlock block = std::move(blocks_.front());
    blocks_.pop_front();
    return block;
}

void JoinRows::DecodeBlock(const TupleBlock& block, duckdb::DataChunk& chunk) {
    chunk.Reset();
    chunk.SetCardinality(block.GetTuples().row_count);
    for (size_t index = 0; index < chunk.ColumnCount(); ++index) {
        DecodeColumn(index, block.layout, index, block.GetTuples(), chunk.data[index]);
    }
}

void JoinRows::DecodeColumn(size_t column_index, const TupleLayout& layout, size_t layout_index, ConstTupleWords tuples,
                            duckdb::Vector& output) {
    IntegerVector codes;
    UnpackIntegers(layout, layout_index, tuples, codes);
    coders_[column_index].DecodeVector(codes, tuples.row_count, output);
}

std::vector<TupleColumn> JoinRows::FitColumns() const {
    std::vector<TupleColumn> columns(bounds_.size());
    std::ranges::transform(bounds_, columns.begin(), TupleColumn::FitBounds);
    return columns;
}

uint64_t JoinRows::CountValueBytes() const {
    return std::transform_reduce(coders_.begin(), coders_.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&ColumnCoder::GetMemoryBytes));
}

void UnpackIntegers(const TupleLayout& layout, size_t column_index, ConstTupleWords tuples, IntegerVector& output) {
    output.has_null_flags = layout.GetColumn(column_index).has_nulls;
    layout.UnpackColumn(column_index, tuples, output.values.data(), output.null_flags.data());
}

}  // namespace splitplan
