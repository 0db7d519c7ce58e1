#include "scan/column_encoder.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <vector>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// A dictionary of this size stops deduplicating, except against the preceding row, if its hit rate is below
/// 1 / kMaxMissesPerHit.
constexpr size_t kLargeDictionaryEntryCount = 1 << 16;
constexpr size_t kMaxMissesPerHit = 8;

/// The content of an image before bit packing.
struct ColumnParts {
    ImageHeader header;
    std::vector<uint64_t> codes;
    std::vector<uint32_t> null_rows;
    std::vector<uint64_t> heap_offsets{0};
    std::vector<uint64_t> fingerprints;
    std::string heap;

    [[nodiscard]] uint64_t GetEntryCount() const { return heap_offsets.size() - 1; }

    [[nodiscard]] std::string_view GetEntry(uint64_t index) const {
        return std::string_view(heap).substr(heap_offsets[index], heap_offsets[index + 1] - heap_offsets[index]);
    }

    uint64_t AppendEntry(std::string_view entry) {
        heap.append(entry);
        heap_offsets.push_back(heap.size());
        return GetEntryCount() - 1;
    }
};

/// Returns the greatest common divisor of `values`, or 1 if all are 0.
uint64_t FindCommonDivisor(const std::vector<uint64_t>& values) {
    uint64_t divisor = 0;
    for (size_t index = 0; index < values.size() && divisor != 1; ++index) {
        if (divisor == 0 || values[index] % divisor != 0) {
            divisor = std::gcd(divisor, values[index]);
        }
    }
    return std::max<uint64_t>(divisor, 1);
}

/// Returns nullopt if a value exceeds 64 bits or the values span all of them, which leaves no code for NULL.
std::optional<ColumnParts> EncodeWords(uint32_t row_count, const VectorSource& source) {
    ColumnParts parts{.header = {.encoding = ColumnEncoding::kFrameOfReference}};
    parts.codes.reserve(row_count + size_t{1});
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    bool has_wide_values = false;
    source([&](duckdb::Vector& vector, size_t count) {
        IntegerVector integers;
        has_wide_values = has_wide_values || !TryWidenVector(vector, count, integers);
        if (has_wide_values) {
            return;
        }
        for (size_t index = 0; index < count; ++index) {
            if (integers.IsNull(index)) {
                parts.null_rows.push_back(parts.codes.size() + index);
            } else {
                minimum = std::min(minimum, integers.values[index]);
                maximum = std::max(maximum, integers.values[index]);
            }
        }
        parts.codes.insert(parts.codes.end(), integers.values.data(), integers.values.data() + count);
    });
    if (has_wide_values || (minimum == INT64_MIN && maximum == INT64_MAX)) {
        return std::nullopt;
    }
    if (minimum > maximum) {
        return parts;
    }
    for (uint64_t& code : parts.codes) {
        code -= minimum;
    }
    for (const uint32_t row : parts.null_rows) {
        parts.codes[row] = 0;
    }
    const uint64_t step = FindCommonDivisor(parts.codes);
    if (step > 1) {
        for (uint64_t& code : parts.codes) {
            code /= step;
        }
    }
    const uint64_t maximum_code = (static_cast<uint64_t>(maximum) - minimum) / step;
    parts.header.frame = {.base = minimum, .step = step, .null_code = maximum_code + 1};
    return parts;
}

ColumnParts EncodeDictionary(uint32_t row_count, const VectorSource& source) {
    ColumnParts parts{.header = {.encoding = ColumnEncoding::kDictionary}};
    parts.codes.reserve(row_count + size_t{1});
    absl::flat_hash_map<std::string, uint64_t> entry_codes;
    size_t hit_count = 0;
    const auto assign_code = [&](std::string_view text) {
        if (entry_codes.size() >= std::max(kLargeDictionaryEntryCount, hit_count * kMaxMissesPerHit)) {
            return parts.AppendEntry(text);
        }
        const auto [entry, is_new] = entry_codes.try_emplace(text, parts.GetEntryCount());
        hit_count += is_new ? 0 : 1;
        return is_new ? parts.AppendEntry(text) : entry->second;
    };
    uint64_t code = 0;
    source([&](duckdb::Vector& vector, size_t count) {
        vector.Flatten(count);
        const ValueBytes values(vector);
        const auto& validity = duckdb::FlatVector::Validity(vector);
        for (size_t index = 0; index < count; ++index) {
            if (!validity.RowIsValid(index)) {
                parts.null_rows.push_back(parts.codes.size());
            } else if (parts.GetEntryCount() == 0 || parts.GetEntry(code) != values[index]) {
                code = assign_code(values[index]);
            }
            parts.codes.push_back(code);
        }
    });
    parts.header.frame.null_code = parts.GetEntryCount();
    parts.fingerprints.resize(parts.GetEntryCount() + 1, kMaxFingerprint);
    for (uint64_t index = 0; index < parts.GetEntryCount(); ++index) {
        parts.fingerprints[index] = ComputeFingerprint(parts.GetEntry(index));
    }
    return parts;
}

ColumnParts EncodeBatches(const duckdb::LogicalType& type, const VectorSource& source) {
    ColumnParts parts{.header = {.encoding = ColumnEncoding::kBatches}};
    BatchEncoder encoder({type}, BatchCompression::kFast);
    duckdb::DataChunk chunk;
    chunk.InitializeEmpty({type});
    source([&](duckdb::Vector& vector, size_t count) {
        chunk.data[0].Reference(vector);
        chunk.SetCardinality(count);
        encoder.AppendChunk(chunk);
        parts.AppendEntry(encoder.FinishBatch());
    });
    return parts;
}

ColumnParts EncodeParts(const duckdb::LogicalType& type, uint32_t row_count, const VectorSource& source) {
    if (type.IsNested()) {
        return EncodeBatches(type, source);
    }
    auto parts = IsWordType(type) || IsWideInteger(type) ? EncodeWords(row_count, source) : std::nullopt;
    return parts ? std::move(*parts) : EncodeDictionary(row_count, source);
}

/// Returns the run index of the ascending `codes`, with no more buckets than rows, and sets `header.bucket_shift`.
std::vector<uint64_t> BuildRunIndex(const std::vector<uint64_t>& codes, ImageHeader& header) {
    // The codes of any column of unique strings ascend. Such a column gets a smaller index.
    const bool has_short_runs =
        header.encoding == ColumnEncoding::kDictionary && header.frame.null_code > codes.size() / 2;
    const uint64_t max_bucket_count = has_short_runs ? codes.size() / 16 : codes.size();
    while ((header.frame.null_code >> header.bucket_shift) > max_bucket_count) {
        ++header.bucket_shift;
    }
    std::vector<uint64_t> bucket_starts((header.frame.null_code >> header.bucket_shift) + 2);
    for (const uint64_t code : codes) {
        ++bucket_starts[(code >> header.bucket_shift) + 1];
    }
    std::partial_sum(bucket_starts.begin(), bucket_starts.end(), bucket_starts.begin());
    return bucket_starts;
}

ColumnImage WriteImage(const ColumnParts& parts, const std::vector<uint64_t>& bucket_starts) {
    ImageHeader header = parts.header;
    uint64_t byte_count = sizeof(header);
    const auto allocate_section = [&](const std::vector<uint64_t>& values) {
        // In every section, the last value is the largest.
        const uint32_t bit_width = PackedArray::GetBitWidth(values.empty() ? 0 : values.back());
        const ImageSection section{.offset = byte_count, .value_count = values.size(), .bit_width = bit_width};
        byte_count += PackedArray::GetByteCount(values.size(), bit_width);
        return section;
    };
    header.codes = allocate_section(parts.codes);
    header.bucket_starts = allocate_section(bucket_starts);
    header.heap_offsets = allocate_section(parts.heap_offsets);
    header.fingerprints = allocate_section(parts.fingerprints);
    header.heap_offset = byte_count;

    ColumnImage image(byte_count + parts.heap.size(), '\0');
    std::memcpy(image.data(), &header, sizeof(header));
    PackValues(parts.codes, header.codes.bit_width, image.data() + header.codes.offset);
    PackValues(bucket_starts, header.bucket_starts.bit_width, image.data() + header.bucket_starts.offset);
    PackValues(parts.heap_offsets, header.heap_offsets.bit_width, image.data() + header.heap_offsets.offset);
    PackValues(parts.fingerprints, header.fingerprints.bit_width, image.data() + header.fingerprints.offset);
    parts.heap.copy(image.data() + header.heap_offset, parts.heap.size());
    return image;
}

}  // namespace

ColumnImage EncodeColumn(const duckdb::LogicalType& type, uint32_t row_count, const VectorSource& source) {
    if (row_count > kMaxColumnRowCount) {
        throw Error(ErrorCode::kLimitExceeded, "a row group has row_count={}, but the limit is {}; load the data again",
                    row_count, kMaxColumnRowCount);
    }
    ColumnParts parts = EncodeParts(type, row_count, source);
    ImageHeader& header = parts.header;
    header.row_count = row_count;
    header.has_nulls = !parts.null_rows.empty();
    for (const uint32_t row : parts.null_rows) {
        parts.codes[row] = header.frame.null_code;
    }
    parts.codes.push_back(header.frame.null_code);
    const bool is_sorted = header.encoding != ColumnEncoding::kBatches && std::ranges::is_sorted(parts.codes);
    const auto bucket_starts = is_sorted ? BuildRunIndex(parts.codes, header) : std::vector<uint64_t>();
    return WriteImage(parts, bucket_starts);
}

}  // namespace splitplan
