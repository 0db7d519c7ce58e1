#include "scan/column_encoder.hpp"

#include <hwy/base.h>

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
constexpr size_t kCachedCodeCount = 256;
/// A run index lists the codes that occur if runs are this long, and the list is this much shorter than the buckets.
constexpr uint64_t kMinRowsPerListedRun = 16;
constexpr uint64_t kMinBucketsPerListedRun = 8;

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

/// Returns the size that all entries have, or 0.
uint32_t FindEntryBytes(const StringTable& dictionary) {
    const std::vector<uint64_t>& offsets = dictionary.GetOffsets();
    const auto has_other_size = [&](uint64_t begin, uint64_t end) { return end - begin != offsets[1]; };
    return offsets.size() > 1 && std::ranges::adjacent_find(offsets, has_other_size) == offsets.end() ? offsets[1] : 0;
}

ImageSection MakeSection(uint64_t value_count, uint64_t maximum_value) {
    return {.value_count = value_count, .bit_width = PackedArray::GetBitWidth(maximum_value)};
}

/// Sets the offsets of the sections, with those of the head first, and the sizes of the head and the image.
void AssignOffsets(ImageHeader& header) {
    header.image_bytes = sizeof(header);
    for (const bool is_head : {true, false}) {
        header.head_bytes = header.image_bytes;
        for (ImageSection* section : {&header.codes, &header.bucket_starts, &header.run_codes, &header.zones,
                                      &header.heap_offsets, &header.fingerprints, &header.heap}) {
            if (is_head == (section == &header.zones || section->GetByteCount() <= kMaxHeadSectionBytes)) {
                section->offset = is_head ? header.image_bytes : hwy::RoundUpTo(header.image_bytes, kImagePageBytes);
                header.image_bytes = section->offset + section->GetByteCount();
            }
        }
    }
}

void WriteBucketStarts(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) {
    auto bucket_row_counts = MakeFilledVector(header.bucket_starts.value_count, 0U, scheduler);
    const PackedArray codes = header.codes.GetArray(image.data());
    VisitBlocks(header.row_count, scheduler, [&](size_t first_row, size_t row_count) {
        for (size_t row = first_row; row < first_row + row_count; ++row) {
            ++bucket_row_counts[codes.GetValue(row) >> header.bucket_shift];
        }
    });
    BitPacker packer = CreatePacker(image, header.bucket_starts);
    uint64_t first_row = 0;
    VisitBlocks(bucket_row_counts.size(), scheduler, [&](size_t first_bucket, size_t bucket_count) {
        for (const uint32_t row_count : std::span(bucket_row_counts).subspan(first_bucket, bucket_count)) {
            packer.AppendValue(first_row);
            first_row += row_count;
        }
    });
}

void WriteRunList(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) {
    const PackedArray codes = header.codes.GetArray(image.data());
    BitPacker run_codes = CreatePacker(image, header.run_codes);
    BitPacker run_starts = CreatePacker(image, header.bucket_starts);
    VisitBlocks(header.row_count, scheduler, [&](size_t first_row, size_t row_count) {
        uint64_t previous_code = first_row == 0 ? ~codes.GetValue(0) : codes.GetValue(first_row - 1);
        for (size_t row = first_row; row < first_row + row_count; ++row) {
            if (const uint64_t code = codes.GetValue(row); code != std::exchange(previous_code, code)) {
                run_codes.AppendValue(code);
                run_starts.AppendValue(row);
            }
        }
    });
    run_starts.AppendValue(header.row_count);
}

template <typename Code>
void AppendZone(std::span<const Code> codes, Code null_code, BitPacker& zones) {
    Code minimum = null_code;
    Code maximum = 0;
    for (const Code code : codes) {
        minimum = std::min(minimum, code);
        maximum = std::max<Code>(maximum, code & -static_cast<Code>(code != null_code));
    }
    zones.AppendValue(minimum);
    zones.AppendValue(std::max(minimum, maximum));
}

void WriteZoneMap(const ImageHeader& header, ColumnImage& image) {
    const PackedArray codes = header.codes.GetArray(image.data());
    BitPacker zones = CreatePacker(image, header.zones);
    VectorArray<uint32_t> narrow_codes;
    std::array<uint64_t, kZoneRowCount> wide_codes{};
    for (uint32_t first_row = 0; first_row < header.row_count; first_row += kZoneRowCount) {
        const uint32_t count = std::min(kZoneRowCount, header.row_count - first_row);
        if (codes.bit_width <= 32) {
            UnpackCodes(codes, {.rows = &first_row, .count = count, .is_contiguous = true}, narrow_codes.data());
            AppendZone<uint32_t>({narrow_codes.data(), count}, header.frame.null_code, zones);
            continue;
        }
        for (uint32_t index = 0; index < count; ++index) {
            wide_codes[index] = codes.GetValue(first_row + index);
        }
        AppendZone<uint64_t>({wide_codes.data(), count}, header.frame.null_code, zones);
    }
}

}  // namespace

ColumnEncoder::ColumnEncoder(const duckdb::LogicalType& type, bool builds_zone_map)
    : type_(type), encoding_(ChooseEncoding(type)), builds_zone_map_(builds_zone_map) {}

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
    const bool is_dictionary =
        vector.GetVectorType() == duckdb::VectorType::DICTIONARY_VECTOR &&
        duckdb::DictionaryVector::Child(vector).GetVectorType() == duckdb::VectorType::FLAT_VECTOR;
    if (!is_dictionary) {
        vector.Flatten(row_count);
    }
    duckdb::Vector& entries = is_dictionary ? duckdb::DictionaryVector::Child(vector) : vector;
    const auto& selection =
        is_dictionary ? duckdb::DictionaryVector::SelVector(vector) : *duckdb::FlatVector::IncrementalSelectionVector();
    const ValueBytes values(entries);
    const auto& validity = duckdb::FlatVector::Validity(entries);
    // A direct-mapped cache from an index in `entries` to its code.
    std::array<std::pair<uint32_t, uint32_t>, kCachedCodeCount> cached_codes;
    cached_codes.fill({kNoMatch, 0});
    IntegerVector codes;
    codes.has_null_flags = !validity.AllValid();
    for (size_t index = 0; index < row_count; ++index) {
        const uint32_t entry_index = selection.get_index(index);
        const bool is_valid = validity.RowIsValid(entry_index);
        auto& [cached_index, code] = cached_codes[entry_index % kCachedCodeCount];
        if (std::exchange(cached_index, entry_index) != entry_index) {
            code = is_valid ? AssignCode(values[entry_index]) : 0;
        }
        codes.null_flags[index] = static_cast<uint8_t>(!is_valid);
        codes.values[index] = code;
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
    header.codes = MakeSection(row_count_ + 1, header.frame.null_code);
    if (encoding_ != ColumnEncoding::kBatches && integers_.IsSorted()) {
        const uint64_t bucket_count = (header.frame.null_code >> header.bucket_shift) + 1;
        const uint64_t run_count = integers_.CountRuns();
        const bool lists_runs = run_count > 0 && run_count * kMinRowsPerListedRun <= row_count_ &&
                                run_count * kMinBucketsPerListedRun <= bucket_count;
        const bool has_sequential_codes =
            !header.has_nulls && run_count == row_count_ && header.frame.null_code == row_count_;
        header.codes.progression_step = has_sequential_codes ? 1 : 0;
        header.run_codes = MakeSection(lists_runs ? run_count : 0, header.frame.null_code);
        header.bucket_starts = MakeSection((lists_runs ? run_count : bucket_count) + 1, row_count_);
    } else if (builds_zone_map_ && encoding_ == ColumnEncoding::kFrameOfReference && row_count_ > kZoneRowCount) {
        header.zones =
            MakeSection(uint64_t{2} * ((row_count_ + kZoneRowCount - 1) / kZoneRowCount), header.frame.null_code);
    }
    header.heap_offsets = MakeSection(dictionary_.GetOffsets().size(), dictionary_.GetHeap().size());
    header.heap_offsets.progression_step = FindEntryBytes(dictionary_);
    header.fingerprints =
        MakeSection(encoding_ == ColumnEncoding::kDictionary ? dictionary_.GetEntryCount() : 0, kMaxFingerprint);
    header.heap = MakeSection(dictionary_.GetHeap().size(), UINT8_MAX);
    AssignOffsets(header);
    return header;
}

void ColumnEncoder::WriteCodes(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) const {
    BitPacker packer = CreatePacker(image, header.codes);
    integers_.WriteCodes(packer, scheduler);
    packer.AppendValue(header.frame.null_code);
    if (header.run_codes.value_count > 0) {
        WriteRunList(header, image, scheduler);
    } else if (header.bucket_starts.value_count > 0) {
        WriteBucketStarts(header, image, scheduler);
    } else if (header.zones.value_count > 0) {
        WriteZoneMap(header, image);
    }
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
    VisitBlocks(header.heap.value_count, scheduler, [&](size_t offset, size_t byte_count) {
        dictionary_.GetHeap().copy(&image[header.heap.offset + offset], byte_count, offset);
    });
}

ColumnImage ColumnEncoder::BuildImage(const BuildScheduler& scheduler) const {
    const ImageHeader header = PlanImage();
    ColumnImage image;
    image.reserve(header.image_bytes);
    VisitBlocks(header.image_bytes, scheduler,
                [&](size_t offset, size_t byte_count) { image.resize(offset + byte_count); });
    std::memcpy(image.data(), &header, sizeof(header));
    WriteCodes(header, image, scheduler);
    WriteDictionary(header, image, scheduler);
    return image;
}

}  // namespace splitplan
