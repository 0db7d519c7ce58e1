#include "scan/encoded_column.hpp"

#include <hwy/cache_control.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <ranges>

#include "bridge/batch_codec.hpp"
#include "bridge/string_construction.hpp"
#include "scan/vector_memory.hpp"

namespace splitplan {
namespace {

/// Keeps a column alive while a vector points to its strings.
class ColumnReferenceBuffer final : public duckdb::VectorBuffer {
public:
    explicit ColumnReferenceBuffer(std::shared_ptr<const EncodedColumn> column)
        : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), column_(std::move(column)) {}

private:
    std::shared_ptr<const EncodedColumn> column_;
};

}  // namespace

EncodedColumn::EncodedColumn(const duckdb::LogicalType& type, ColumnImage image)
    : type_(type), image_(std::move(image)) {
    std::memcpy(&header_, image_.data(), sizeof(header_));
    if (header_.encoding == ColumnEncoding::kBatches) {
        DecodeBatches(type);
    }
    memory_bytes_ += image_.size();
}

void EncodedColumn::DecodeBatches(const duckdb::LogicalType& type) {
    flat_values_ = std::make_unique<duckdb::Vector>(type, header_.row_count + size_t{1});
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {type});
    uint64_t row_count = 0;
    for (uint64_t index = 0; index + 1 < header_.heap_offsets.value_count; ++index) {
        BatchDecoder decoder({type}, GetHeapEntry(index));
        while (decoder.ReadChunk(chunk)) {
            duckdb::VectorOperations::Copy(chunk.data[0], *flat_values_, chunk.size(), 0, row_count);
            row_count += chunk.size();
        }
    }
    flat_values_->SetValue(row_count, duckdb::Value(type));
    memory_bytes_ += MeasureVectorBytes(*flat_values_, row_count);
    ColumnImage().swap(image_);
}

void EncodedColumn::ReadVector(RowSelection selection, duckdb::Vector& output) const {
    if (header_.encoding == ColumnEncoding::kFrameOfReference) {
        IntegerVector integers;
        ReadIntegers(selection, integers);
        NarrowVector(integers, selection.count, output);
    } else if (header_.encoding == ColumnEncoding::kDictionary) {
        VectorArray<uint32_t> codes;
        UnpackCodes(GetCodes(), selection, codes.data());
        ReadDictionary({codes.data(), selection.count}, output);
    } else {
        duckdb::SelectionVector rows(selection.count);
        std::copy_n(selection.rows, selection.count, rows.data());
        duckdb::VectorOperations::Copy(*flat_values_, output, rows, selection.count, 0, 0);
    }
}

void EncodedColumn::ReadIntegers(RowSelection selection, IntegerVector& output) const {
    if (header_.encoding != ColumnEncoding::kFrameOfReference) {
        duckdb::Vector vector(type_);
        ReadVector(selection, vector);
        TryWidenVector(vector, selection.count, output);
        return;
    }
    output.has_null_flags = header_.has_nulls || selection.has_null_row;
    DecodeIntegers(GetCodes(), header_.frame, selection, output);
}

void EncodedColumn::ReadDictionary(std::span<const uint32_t> codes, duckdb::Vector& output) const {
    constexpr size_t kPrefetchEntryCount = 16;
    const PackedArray heap_offsets = GetSection(header_.heap_offsets);
    IntegerVector offsets;
    DecodeIntegers(heap_offsets, {}, {.rows = codes.data(), .count = codes.size()}, offsets);
    std::fill_n(offsets.values.data() + codes.size(), kPrefetchEntryCount, 0);

    const char* heap = image_.data() + header_.heap_offset;
    const bool is_string = output.GetType().InternalType() == duckdb::PhysicalType::VARCHAR;
    for (size_t index = 0; index < codes.size(); ++index) {
        hwy::Prefetch(heap + offsets.values[index + kPrefetchEntryCount]);
        const char* bytes = heap + offsets.values[index];
        const size_t byte_count = heap_offsets.GetValue(codes[index] + 1) - offsets.values[index];
        if (codes[index] == header_.frame.null_code) {
            duckdb::FlatVector::Validity(output).SetInvalid(index);
        } else if (is_string) {
            duckdb::FlatVector::GetDataUnsafe<duckdb::string_t>(output)[index] =
                MakeString(bytes, byte_count, image_.data() + image_.size());
        } else {
            std::memcpy(output.GetData() + (index * byte_count), bytes, byte_count);
        }
    }
    if (is_string) {
        duckdb::StringVector::AddBuffer(output, duckdb::make_buffer<ColumnReferenceBuffer>(shared_from_this()));
    }
}

uint32_t EncodedColumn::SearchBucket(uint64_t code) const {
    const PackedArray bucket_starts = GetSection(header_.bucket_starts);
    const PackedArray codes = GetCodes();
    const uint64_t bucket = code >> header_.bucket_shift;
    const auto begin = static_cast<uint32_t>(bucket_starts.GetValue(bucket));
    const auto rows = std::views::iota(begin, static_cast<uint32_t>(bucket_starts.GetValue(bucket + 1)));
    const auto first_row = std::ranges::partition_point(rows, [&](uint32_t row) { return codes.GetValue(row) < code; });
    return begin + (first_row - rows.begin());
}

void ReadColumns(const ColumnList& columns, uint32_t first_row, size_t row_count, duckdb::DataChunk& chunk) {
    VectorArray<uint32_t> rows;
    const RowSelection selection = SelectRange(first_row, row_count, rows);
    chunk.Reset();
    chunk.SetCardinality(row_count);
    for (size_t index = 0; index < columns.size(); ++index) {
        columns[index]->ReadVector(selection, chunk.data[index]);
    }
}

}  // namespace splitplan
