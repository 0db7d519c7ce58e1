// A compressed column with random access.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <memory>
#include <string_view>

#include "scan/column_image.hpp"

namespace splitplan {

/// Immutable, and independent of any DuckDB instance. Must be owned by a shared_ptr. Thread-safe.
class EncodedColumn : public std::enable_shared_from_this<EncodedColumn> {
public:
    /// `image` must be the output of a ColumnEncoder for `type`.
    EncodedColumn(const duckdb::LogicalType& type, ColumnImage image);

    [[nodiscard]] const duckdb::LogicalType& GetType() const { return type_; }
    [[nodiscard]] uint32_t GetRowCount() const { return header_.row_count; }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return memory_bytes_; }
    [[nodiscard]] ColumnEncoding GetEncoding() const { return header_.encoding; }
    [[nodiscard]] bool HasNulls() const { return header_.has_nulls; }

    /// Decodes the selected rows into `output`, which must be flat and have no NULLs. It keeps this column alive.
    void ReadVector(RowSelection selection, duckdb::Vector& output) const;
    /// Requires a word type or the encoding kFrameOfReference.
    void ReadIntegers(RowSelection selection, IntegerVector& output) const;

    /// Returns true if rows have codes that UnpackCodes can read. Equal codes imply equal values.
    [[nodiscard]] bool HasNarrowCodes() const {
        return header_.encoding != ColumnEncoding::kBatches && header_.codes.bit_width <= 32;
    }
    [[nodiscard]] PackedArray GetCodes() const { return GetSection(header_.codes); }
    [[nodiscard]] const FrameOfReference& GetFrame() const { return header_.frame; }

    /// Like ReadVector, for the values of a kDictionary column that `codes` stand for.
    void ReadDictionary(std::span<const uint32_t> codes, duckdb::Vector& output) const;
    [[nodiscard]] PackedArray GetFingerprints() const { return GetSection(header_.fingerprints); }
    [[nodiscard]] std::string_view GetHeapEntry(uint64_t index) const {
        const PackedArray offsets = GetSection(header_.heap_offsets);
        const uint64_t begin = offsets.GetValue(index);
        return {image_.data() + header_.heap_offset + begin, offsets.GetValue(index + 1) - begin};
    }

    /// Returns true if the codes ascend.
    [[nodiscard]] bool HasRunIndex() const { return header_.bucket_starts.value_count > 0; }
    /// Returns true if FindFirstRow is one array access instead of a binary search within a bucket.
    [[nodiscard]] bool HasExactRunIndex() const { return HasRunIndex() && header_.bucket_shift == 0; }
    /// See ImageHeader::bucket_starts.
    [[nodiscard]] PackedArray GetRunIndex() const { return GetSection(header_.bucket_starts); }
    /// Returns the number of rows with a code below `code`, which is at most `null_code`. Requires a run index.
    [[nodiscard]] uint32_t FindFirstRow(uint64_t code) const {
        return header_.bucket_shift == 0 ? GetSection(header_.bucket_starts).GetValue(code) : SearchBucket(code);
    }

private:
    [[nodiscard]] PackedArray GetSection(const ImageSection& section) const {
        return {.bytes = duckdb::const_data_ptr_cast(image_.data()) + section.offset, .bit_width = section.bit_width};
    }
    [[nodiscard]] uint32_t SearchBucket(uint64_t code) const;
    void DecodeBatches(const duckdb::LogicalType& type);

    duckdb::LogicalType type_;
    ColumnImage image_;
    ImageHeader header_;
    std::unique_ptr<duckdb::Vector> flat_values_;  ///< Replaces the image of a kBatches column.
    uint64_t memory_bytes_ = sizeof(EncodedColumn);
};

using ColumnList = std::vector<std::shared_ptr<const EncodedColumn>>;

/// Resets the initialized `chunk` and fills it with `row_count` consecutive rows.
void ReadColumns(const ColumnList& columns, uint32_t first_row, size_t row_count, duckdb::DataChunk& chunk);

}  // namespace splitplan
