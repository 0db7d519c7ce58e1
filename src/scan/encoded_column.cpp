#include "scan/encoded_column.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <ranges>

#include "bridge/batch_codec.hpp"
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

EncodedColumn::EncodedColumn(const duckdb::LogicalType& type, ColumnImage image) : image_(std::move(image)) {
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
    if (header_.encoding == ColumnEncoding::kFrameOfReference) {
        output.has_null_flags = header_.has_nulls || selection.has_null_row;
        DecodeIntegers(GetCodes(), header_.frame, selection, output);
    } else {
        duckdb::Vector vector(flat_values_->GetType());
        ReadVector(selection, vector);
        WidenVector(vector, selection.count, output);
    }
}

void EncodedColumn::ReadDictionary(std::span<const uint32_t> codes, duckdb::Vector& output) const {
    auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(output);
    for (size_t index = 0; index < codes.size(); ++index) {
        if (codes[index] == header_.frame.null_code) {
            duckdb::FlatVector::Validity(output).SetInvalid(index);
        } else {
            const std::string_view text = GetHeapEntry(codes[index]);
            strings[index] = duckdb::string_t(text.data(), text.size());
        }
    }
    duckdb::StringVector::AddBuffer(output, duckdb::make_buffer<ColumnReferenceBuffer>(shared_from_this()));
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

}  // namespace splitplan
