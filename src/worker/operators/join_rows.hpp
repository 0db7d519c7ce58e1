// The build rows of a radix join, before they are indexed.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <deque>
#include <optional>

#include "worker/column_codes.hpp"
#include "worker/operators/column_buffer.hpp"

namespace splitplan {

/// Represents the values of a column by integers: a word type by its bits, and any other by rows of a ColumnBuffer,
/// which short strings share while they are few. The type must not be nested. Not thread-safe.
class ColumnCoder {
public:
    explicit ColumnCoder(const duckdb::LogicalType& type);

    /// Flattens `vector`. The result can refer to `vector` or to `buffer`.
    ColumnValues EncodeVector(duckdb::Vector& vector, size_t row_count, IntegerVector& buffer);
    /// `output` must be flat and have no NULLs.
    void DecodeVector(const IntegerVector& codes, size_t row_count, duckdb::Vector& output);
    [[nodiscard]] uint64_t GetMemoryBytes() const { return values_ ? values_->GetMemoryBytes() : 0; }

private:
    /// Moves the dictionary's entries to `values_`.
    void CloseDictionary();

    std::unique_ptr<ShortStringDictionary> dictionary_;
    std::optional<ColumnBuffer> values_;
};

/// The tuples of one chunk.
struct TupleBlock {
    TupleLayout layout;
    std::vector<uint64_t> words;

    [[nodiscard]] ConstTupleWords GetTuples() const {
        return {.words = words.data(), .row_count = words.size() / layout.GetWordCount()};
    }
};

/// Each chunk has a layout of its own, because the bounds of all rows are not known yet. Not thread-safe.
class JoinRows {
public:
    explicit JoinRows(const duckdb::vector<duckdb::LogicalType>& types);

    void AppendChunk(duckdb::DataChunk& chunk);
    /// Removes and returns the first block, or nullopt at the end. The row count and the bounds stay.
    std::optional<TupleBlock> TakeBlock();
    /// Decodes the leading columns of `block` that the initialized `chunk` has.
    void DecodeBlock(const TupleBlock& block, duckdb::DataChunk& chunk);
    /// Decodes column `column_index` of the rows, which is column `layout_index` of `layout`.
    void DecodeColumn(size_t column_index, const TupleLayout& layout, size_t layout_index, ConstTupleWords tuples,
                      duckdb::Vector& output);

    [[nodiscard]] const duckdb::vector<duckdb::LogicalType>& GetTypes() const { return types_; }
    [[nodiscard]] uint64_t GetRowCount() const { return row_count_; }
    /// Returns columns that can hold the codes of all rows.
    [[nodiscard]] std::vector<TupleColumn> FitColumns() const;
    /// Returns the size of the blocks that were appended.
    [[nodiscard]] uint64_t GetBlockBytes() const { return block_bytes_; }
    /// Returns the size of the values that codes refer to.
    [[nodiscard]] uint64_t CountValueBytes() const;

private:
    duckdb::vector<duckdb::LogicalType> types_;
    std::deque<ColumnCoder> coders_;
    std::vector<ValueBounds> bounds_;
    std::vector<IntegerVector> buffers_;
    std::deque<TupleBlock> blocks_;
    uint64_t row_count_ = 0;
    uint64_t block_bytes_ = 0;
};

/// Like TupleLayout::UnpackColumn.
void UnpackIntegers(const TupleLayout& layout, size_t column_index, ConstTupleWords tuples, IntegerVector& output);

}  // namespace splitplan
