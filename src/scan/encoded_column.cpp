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

/// Returns the first index from `begin` at which the ascending `values` reach `value`, or `end`.
uint32_t FindLowerBound(PackedArray values, uint32_t begin, uint32_t end, uint64_t value) {
    const auto indexes = std::views::iota(begin, end);
    const auto is_smaller = [&](uint32_t index) { return values.GetValue(index) < value; };
    return begin + (std::ranges::partition_point(indexes, is_smaller) - indexes.begin());
}

/// Decodes each entry of a dictionary that is smaller than `codes` once.
void ReadRepeatedStrings(const EncodedColumn& column, std::span<const uint32_t> codes, duckdb::Vector& output) {
    const size_t null_code = column.GetFrame().null_code;
    VectorArray<uint32_t> all_codes;
    FillSequence(0, null_code, all_codes.data());
    column.ReadDictionary({all_codes.data(), null_code}, output);
    auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(output);
    std::vector<duckdb::string_t> entries(strings, strings + null_code);
    entries.emplace_back("", 0);
    std::ranges::transform(codes, strings, [&](uint32_t code) { return entries[code]; });
    if (std::ranges::count(codes, null_code) > 0) {
        for (size_t index = 0; index < codes.size(); ++index) {
            duckdb::FlatVector::Validity(output).Set(index, codes[index] != null_code);
        }
    }
}

}  // namespace

EncodedColumn::EncodedColumn(const duckdb::LogicalType& type, ColumnImage image)
    : type_(type), image_(std::move(image)), resident_image_(image_) {
    if (header_.encoding == ColumnEncoding::kBatches) {
        DecodeBatches(type);
    }
    memory_bytes_ += image_.size();
}

EncodedColumn::EncodedColumn(const std::shared_ptr<const EncodedColumn>& column)
    : type_(column->type_),
      owner_(column),
      resident_image_(column->resident_image_),
      header_(column->header_),
      pager_(std::in_place, header_) {}

EncodedColumn::EncodedColumn(duckdb::LogicalType type, const std::shared_ptr<const ImageFile>& file,
                             PageReader read_pages, const ScanPosition& position)
    : type_(std::move(type)),
      owner_(file),
      resident_image_(file->GetHead()),
      pager_(std::in_place, header_, resident_image_.data(), std::move(read_pages), position) {}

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
    resident_image_ = {};
    ColumnImage().swap(image_);
}

void EncodedColumn::ReadVector(RowSelection selection, duckdb::Vector& output) const {
    if (header_.encoding == ColumnEncoding::kFrameOfReference) {
        IntegerVector integers;
        ReadIntegers(selection, integers);
        NarrowVector(integers, selection.count, output);
    } else if (type_.InternalType() == duckdb::PhysicalType::VARCHAR && IsPaged() &&
               pager_->AreEntriesScattered(selection)) {
        CopyScatteredStrings({selection.rows, selection.count}, output);
    } else if (header_.encoding == ColumnEncoding::kDictionary) {
        VectorArray<uint32_t> codes;
        UnpackCodes(GetCodes(selection), selection, codes.data());
        ReadDictionary({codes.data(), selection.count}, output);
    } else {
        duckdb::SelectionVector rows(selection.count);
        std::copy_n(selection.rows, selection.count, rows.data());
        duckdb::VectorOperations::Copy(*flat_values_, output, rows, selection.count, 0, 0);
    }
}

void EncodedColumn::CopyScatteredStrings(std::span<const uint32_t> rows, duckdb::Vector& output) const {
    const std::span strings(duckdb::FlatVector::GetDataUnsafe<duckdb::string_t>(output), rows.size());
    pager_->CopyScatteredEntries(rows, [&](size_t index, uint64_t byte_count) {
        strings[index] = duckdb::StringVector::EmptyString(output, byte_count);
        return strings[index].GetDataWriteable();
    });
    std::ranges::for_each(strings, &duckdb::string_t::Finalize);
}

void EncodedColumn::ReadIntegers(RowSelection selection, IntegerVector& output) const {
    if (header_.encoding != ColumnEncoding::kFrameOfReference) {
        duckdb::Vector vector(type_);
        ReadVector(selection, vector);
        TryWidenVector(vector, selection.count, output);
        return;
    }
    output.has_null_flags = header_.has_nulls || selection.has_null_row;
    DecodeIntegers(GetCodes(selection), header_.frame, selection, output);
}

void EncodedColumn::ReadDictionary(std::span<const uint32_t> codes, duckdb::Vector& output) const {
    constexpr size_t kPrefetchEntryCount = 16;
    constexpr size_t kMinRowsPerEntry = 4;
    const bool is_string = output.GetType().InternalType() == duckdb::PhysicalType::VARCHAR;
    if (is_string && (header_.frame.null_code + 1) * kMinRowsPerEntry <= codes.size()) {
        return ReadRepeatedStrings(*this, codes, output);
    }
    LoadHeapEntries(codes);
    const PackedArray heap_offsets = GetSection(header_.heap_offsets);
    IntegerVector offsets;
    DecodeIntegers(heap_offsets, {}, {.rows = codes.data(), .count = codes.size()}, offsets);
    std::fill_n(offsets.values.data() + codes.size(), kPrefetchEntryCount, 0);
    VectorArray<uint32_t> next_codes;
    std::ranges::transform(codes, next_codes.begin(), [](uint32_t code) { return code + 1; });
    IntegerVector end_offsets;
    DecodeIntegers(heap_offsets, {}, {.rows = next_codes.data(), .count = codes.size()}, end_offsets);

    const char* heap = GetHeap();
    const char* heap_end = heap + header_.heap.GetByteCount();
    const uint64_t null_code = header_.frame.null_code;
    auto* strings = duckdb::FlatVector::GetDataUnsafe<duckdb::string_t>(output);
    for (size_t index = 0; index < codes.size(); ++index) {
        hwy::Prefetch(heap + offsets.values[index + kPrefetchEntryCount]);
        const char* bytes = heap + offsets.values[index];
        const size_t byte_count = end_offsets.values[index] - offsets.values[index];
        if (codes[index] == null_code) {
            duckdb::FlatVector::Validity(output).SetInvalid(index);
        } else if (is_string) {
            strings[index] = MakeString(bytes, byte_count, heap_end);
        } else {
            std::memcpy(output.GetData() + (index * byte_count), bytes, byte_count);
        }
    }
    if (is_string) {
        duckdb::StringVector::AddBuffer(output, duckdb::make_buffer<ColumnReferenceBuffer>(shared_from_this()));
    }
}

PackedArray EncodedColumn::LoadSection(const ImageSection& section) const {
    if (pager_) {
        pager_->LoadSection(section);
    }
    return GetSection(section);
}

void EncodedColumn::LoadHeapEntries(std::span<const uint32_t> codes) const {
    if (pager_) {
        pager_->LoadHeapOffsets(codes);
    }
    if (header_.heap.offset >= resident_image_.size()) {
        for (const uint32_t code : codes) {
            RequestHeapEntry(code);
        }
        pager_->LoadPages(header_.heap);
    }
}

std::string_view EncodedColumn::LoadHeapEntry(uint32_t code) const {
    pager_->RequestValues(header_.heap_offsets, code, code + 2);
    pager_->LoadPages(header_.heap_offsets);
    RequestHeapEntry(code);
    pager_->LoadPages(header_.heap);
    return SliceHeap(GetSection(header_.heap_offsets), GetHeap(), code);
}

void EncodedColumn::RequestHeapEntry(uint32_t code) const {
    if (code != header_.frame.null_code) {
        const PackedArray offsets = GetSection(header_.heap_offsets);
        pager_->RequestValues(header_.heap, offsets.GetValue(code), offsets.GetValue(code + 1));
    }
}

void EncodedColumn::LoadBuckets(std::span<const uint64_t> codes) const {
    pager_->CountUsedBytes(codes.size() * kImagePageBytes / 2);
    if (!IsPaged()) {
        return;
    }
    for (const uint64_t code : codes) {
        pager_->RequestValues(header_.bucket_starts, code >> header_.bucket_shift, (code >> header_.bucket_shift) + 2);
    }
    pager_->LoadPages(header_.bucket_starts);
    if (header_.bucket_shift > 0) {
        const PackedArray starts = GetSection(header_.bucket_starts);
        for (const uint64_t code : codes) {
            const uint64_t bucket = code >> header_.bucket_shift;
            pager_->RequestValues(header_.codes, starts.GetValue(bucket), starts.GetValue(bucket + 1));
        }
        pager_->LoadPages(header_.codes);
    }
}

void EncodedColumn::FindFirstRows(std::span<uint64_t> codes) const {
    if (GetListedRunCount() > 0) {
        const PackedArray run_codes = GetRunCodes();
        const PackedArray starts = GetRunIndex();
        for (uint64_t& code : codes) {
            code = starts.GetValue(FindLowerBound(run_codes, 0, GetListedRunCount(), code));
        }
        return;
    }
    if (pager_) {
        LoadBuckets(codes);
    }
    const PackedArray starts = GetSection(header_.bucket_starts);
    for (uint64_t& code : codes) {
        const uint64_t bucket = code >> header_.bucket_shift;
        const uint32_t begin = starts.GetValue(bucket);
        code = header_.bucket_shift == 0
                   ? begin
                   : FindLowerBound(GetSection(header_.codes), begin, starts.GetValue(bucket + 1), code);
    }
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
