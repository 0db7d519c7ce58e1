#include "scan/column_encoder.hpp"

#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// A dictionary of this size stops using its hash index if it has had more than kMaxMissesPerHit misses per hit.
constexpr size_t kLargeEntryCount = 1 << 16;
constexpr size_t kMaxMissesPerHit = 8;

ColumnEncoding ChooseEncoding(const duckdb::LogicalType& type) {
    if (type.IsNested()) {
        return ColumnEncoding::kBatches;
    }
    return IsWordType(type) || IsWideInteger(type) ? ColumnEncoding::kFrameOfReference : ColumnEncoding::kDictionary;
}

/// Returns the smallest shift that leaves no more buckets than rows.
uint8_t ChooseBucketShift(const ImageHeader& header) {
    // The codes of any column of unique strings ascend. Such a column gets a smaller index.
    const bool has_short_runs =
        header.encoding == ColumnEncoding::kDictionary && header.frame.null_code > header.row_count / 2;
    const uint64_t max_bucket_count = 1 + (has_short_runs ? header.row_count / 16 : header.row_count);
    uint8_t shift = 0;
    while ((header.frame.null_code >> shift) > max_bucket_count) {
        ++shift;
    }
    return shift;
}

BitPacker CreatePacker(ColumnImage& image, const ImageSection& section) {
    return {duckdb::data_ptr_cast(image.data()) + section.offset, section.bit_width};
}

}  // namespace

ColumnEncoder::ColumnEncoder(const duckdb::LogicalType& type) : type_(type), encoding_(ChooseEncoding(type)) {}

void ColumnEncoder::AppendVector(duckdb::Vector& vector, size_t row_count, const BuildScheduler& scheduler) {
    row_count_ += row_count;
    if (row_count_ > kMaxColumnRowCount) {
        throw Error(ErrorCode::kLimitExceeded, "an input or a row group has more than {} rows", kMaxColumnRowCount);
    }
    if (encoding_ == ColumnEncoding::kFrameOfReference) {
        IntegerVector integers;
        if (!TryWidenVector(vector, row_count, integers) || !integers_.TryAppendIntegers(integers, row_count)) {
            SwitchToDictionary();
        }
    }
    dictionary_.GrowCapacity(scheduler);
    if (encoding_ == ColumnEncoding::kDictionary) {
        AppendDictionaryCodes(vector, row_count);
    } else if (encoding_ == ColumnEncoding::kBatches) {
        AppendBatch(vector, row_count);
    }
}

void ColumnEncoder::SwitchToDictionary() {
    encoding_ = ColumnEncoding::kDictionary;
    std::exchange(integers_, {}).VisitIntegers([&](const IntegerVector& integers, size_t row_count) {
        duckdb::Vector vector(type_);
        NarrowVector(integers, row_count, vector);
        AppendDictionaryCodes(vector, row_count);
    });
}

void ColumnEncoder::AppendDictionaryCodes(duckdb::Vector& vector, size_t row_count) {
    vector.Flatten(row_count);
    const ValueBytes values(vector);
    const auto& validity = duckdb::FlatVector::Validity(vector);
    IntegerVector codes;
    codes.has_null_flags = !validity.AllValid();
    for (size_t index = 0; index < row_count; ++index) {
        const bool is_valid = validity.RowIsValid(index);
        codes.null_flags[index] = static_cast<uint8_t>(!is_valid);
        codes.values[index] = is_valid ? AssignCode(values[index]) : 0;
    }
    integers_.TryAppendIntegers(codes, row_count);
}

uint32_t ColumnEncoder::AssignCode(std::string_view bytes) {
    const uint32_t entry_count = dictionary_.GetEntryCount();
    if (entry_count > 0 && dictionary_.GetEntry(last_code_) == bytes) {
        return last_code_;
    }
    if (entry_count >= std::max(kLargeEntryCount, dictionary_hit_count_ * kMaxMissesPerHit)) {
        last_code_ = dictionary_.AppendEntry(bytes);
    } else {
        last_code_ = dictionary_.InsertEntry(bytes, StringTable::HashBytes(bytes));
        dictionary_hit_count_ += last_code_ < entry_count ? 1 : 0;
    }
    return last_code_;
}

void ColumnEncoder::AppendBatch(duckdb::Vector& vector, size_t row_count) {
    duckdb::DataChunk chunk;
    chunk.data.emplace_back(vector);
    chunk.SetCardinality(row_count);
    BatchEncoder encoder({type_}, BatchCompression::kFast);
    encoder.AppendChunk(chunk);
    dictionary_.AppendEntry(encoder.FinishBatch());
}

ImageHeader ColumnEncoder::PlanImage() const {
    // Dictionary codes count from 0, so their frame maps each to itself.
    ImageHeader header{.encoding = encoding_,
                       .has_nulls = integers_.HasNulls(),
                       .row_count = row_count_,
                       .frame = integers_.GetFrame()};
    header.bucket_shift = ChooseBucketShift(header);
    uint64_t byte_count = sizeof(header);
    const auto allocate_section = [&](uint64_t value_count, uint64_t maximum_value) {
        const ImageSection section{
            .offset = byte_count, .value_count = value_count, .bit_width = PackedArray::GetBitWidth(maximum_value)};
        byte_count += PackedArray::GetByteCount(value_count, section.bit_width);
        return section;
    };
    const bool has_run_index = encoding_ != ColumnEncoding::kBatches && integers_.IsSorted();
    header.codes = allocate_section(row_count_ + 1, header.frame.null_code);
    header.bucket_starts =
        allocate_section(has_run_index ? (header.frame.null_code >> header.bucket_shift) + 2 : 0, row_count_);
    header.heap_offsets = allocate_section(dictionary_.GetOffsets().size(), dictionary_.GetHeap().size());
    header.fingerprints =
        allocate_section(encoding_ == ColumnEncoding::kDictionary ? dictionary_.GetEntryCount() : 0, kMaxFingerprint);
    header.heap_offset = byte_count;
    return header;
}

void ColumnEncoder::WriteCodes(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) const {
    BitPacker packer = CreatePacker(image, header.codes);
    integers_.WriteCodes(packer, scheduler);
    packer.AppendValue(header.frame.null_code);
    if (header.bucket_starts.value_count == 0) {
        return;
    }

    auto bucket_row_counts = MakeFilledVector(header.bucket_starts.value_count, 0U, scheduler);
    const PackedArray codes{.bytes = duckdb::const_data_ptr_cast(image.data()) + header.codes.offset,
                            .bit_width = header.codes.bit_width};
    VisitBlocks(row_count_, scheduler, [&](size_t first_row, size_t row_count) {
        for (size_t row = first_row; row < first_row + row_count; ++row) {
            ++bucket_row_counts[codes.GetValue(row) >> header.bucket_shift];
        }
    });
    packer = CreatePacker(image, header.bucket_starts);
    uint64_t first_row = 0;
    VisitBlocks(bucket_row_counts.size(), scheduler, [&](size_t first_bucket, size_t bucket_count) {
        for (const uint32_t row_count : std::span(bucket_row_counts).subspan(first_bucket, bucket_count)) {
            packer.AppendValue(first_row);
            first_row += row_count;
        }
    });
}

void ColumnEncoder::WriteDictionary(const ImageHeader& header, ColumnImage& image,
                                    const BuildScheduler& scheduler) const {
    BitPacker offsets = CreatePacker(image, header.heap_offsets);
    VisitBlocks(header.heap_offsets.value_count, scheduler, [&](size_t first_index, size_t count) {
        offsets.AppendValues(std::span(dictionary_.GetOffsets()).subspan(first_index, count));
    });
    BitPacker fingerprints = CreatePacker(image, header.fingerprints);
    VisitBlocks(header.fingerprints.value_count, scheduler, [&](size_t first_code, size_t count) {
        for (uint32_t code = first_code; code < first_code + count; ++code) {
            fingerprints.AppendValue(ComputeFingerprint(dictionary_.GetEntry(code)));
        }
    });
    VisitBlocks(dictionary_.GetHeap().size(), scheduler,
                [&](size_t offset, size_t byte_count) { image.append(&dictionary_.GetHeap()[offset], byte_count); });
}

ColumnImage ColumnEncoder::BuildImage(const BuildScheduler& scheduler) const {
    const ImageHeader header = PlanImage();
    ColumnImage image;
    image.reserve(header.heap_offset + dictionary_.GetHeap().size());
    VisitBlocks(header.heap_offset, scheduler,
                [&](size_t offset, size_t byte_count) { image.resize(offset + byte_count); });
    std::memcpy(image.data(), &header, sizeof(header));
    WriteCodes(header, image, scheduler);
    WriteDictionary(header, image, scheduler);
    return image;
}

}  // namespace splitplan
