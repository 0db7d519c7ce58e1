#include "scan/secondary_index.hpp"

#include <algorithm>
#include <numeric>

#include "scan/column_encoder.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

/// A bucket lies on 1.5 pages on average. Smaller ones would enlarge the head.
constexpr uint32_t kRowsPerBucket = 512;

/// The lowest bits of a fingerprint select the bucket. An entry holds a row, and above it as many other bits as fit.
struct IndexLayout {
    explicit IndexLayout(uint32_t row_count)
        : row_bit_count(std::bit_width(std::max(row_count, 1U) - 1)),
          bucket_bit_count(std::max(0, row_bit_count - std::countr_zero(kRowsPerBucket))) {}

    [[nodiscard]] uint32_t GetBucketCount() const { return 1U << bucket_bit_count; }
    [[nodiscard]] uint32_t GetBucket(uint32_t fingerprint) const { return fingerprint & (GetBucketCount() - 1); }
    [[nodiscard]] uint32_t GetTag(uint32_t fingerprint) const {
        return fingerprint >> bucket_bit_count << row_bit_count;
    }

    int row_bit_count;
    int bucket_bit_count;
};

/// Returns one per row, or kNoMatch for a NULL.
HugePageVector<uint32_t> ListFingerprints(const EncodedColumn& column) {
    const PackedArray codes = column.GetCodes();
    const PackedArray entry_fingerprints = column.GetFingerprints();
    const FrameOfReference frame = column.GetFrame();
    const bool is_dictionary = column.GetEncoding() == ColumnEncoding::kDictionary;
    HugePageVector<uint32_t> fingerprints(column.GetRowCount(), kNoMatch);
    for (size_t row = 0; row < fingerprints.size(); ++row) {
        if (const uint64_t code = codes.GetValue(row); code != frame.null_code) {
            fingerprints[row] =
                is_dictionary ? entry_fingerprints.GetValue(code) : ComputeIntegerFingerprint(frame.DecodeValue(code));
        }
    }
    return fingerprints;
}

}  // namespace

uint32_t ComputeIntegerFingerprint(int64_t value) {
    return ComputeFingerprint({reinterpret_cast<const char*>(&value), sizeof(value)});
}

ColumnImage BuildSecondaryIndex(const EncodedColumn& column) {
    const IndexLayout layout(column.GetRowCount());
    const auto fingerprints = ListFingerprints(column);
    std::vector<uint32_t> bucket_starts(layout.GetBucketCount() + 1);
    for (const uint32_t fingerprint : fingerprints) {
        bucket_starts[layout.GetBucket(fingerprint) + 1] += fingerprint != kNoMatch ? 1 : 0;
    }
    std::partial_sum(bucket_starts.begin(), bucket_starts.end(), bucket_starts.begin());
    HugePageVector<uint32_t> entries(bucket_starts.back() + 1);
    std::vector<uint32_t> bucket_ends = bucket_starts;
    for (uint32_t row = 0; row < fingerprints.size(); ++row) {
        if (const uint32_t fingerprint = fingerprints[row]; fingerprint != kNoMatch) {
            entries[bucket_ends[layout.GetBucket(fingerprint)]++] = layout.GetTag(fingerprint) | row;
        }
    }

    ColumnEncoder encoder(kSecondaryIndexType);
    duckdb::Vector buckets(kSecondaryIndexType);
    for (size_t first_bucket = 0; first_bucket < layout.GetBucketCount(); first_bucket += kVectorSize) {
        const size_t count = std::min(kVectorSize, layout.GetBucketCount() - first_bucket);
        for (size_t bucket = first_bucket; bucket < first_bucket + count; ++bucket) {
            duckdb::FlatVector::GetData<duckdb::string_t>(buckets)[bucket - first_bucket] =
                duckdb::string_t(reinterpret_cast<const char*>(&entries[bucket_starts[bucket]]),
                                 (bucket_ends[bucket] - bucket_starts[bucket]) * sizeof(uint32_t));
        }
        encoder.AppendVector(buckets, count);
    }
    return encoder.BuildImage();
}

std::vector<uint32_t> LookUpRows(const EncodedColumn& index, uint32_t row_count,
                                 std::span<const uint32_t> fingerprints) {
    const IndexLayout layout(row_count);
    std::vector<uint32_t> rows;
    for (size_t first = 0; first < fingerprints.size(); first += kVectorSize) {
        const auto keys = fingerprints.subspan(first, std::min(kVectorSize, fingerprints.size() - first));
        VectorArray<uint32_t> bucket_indexes;
        std::ranges::transform(keys, bucket_indexes.begin(), std::bind_front(&IndexLayout::GetBucket, layout));
        duckdb::Vector buckets(kSecondaryIndexType);
        index.ReadVector({.rows = bucket_indexes.data(), .count = keys.size()}, buckets);
        for (size_t key = 0; key < keys.size(); ++key) {
            const std::string_view bucket = ValueBytes(buckets)[key];
            for (size_t offset = 0; offset < bucket.size(); offset += sizeof(uint32_t)) {
                const auto entry = duckdb::Load<uint32_t>(duckdb::const_data_ptr_cast(&bucket[offset]));
                if (const uint32_t row = entry ^ layout.GetTag(keys[key]); row < row_count) {
                    rows.push_back(row);
                }
            }
        }
    }
    std::ranges::sort(rows);
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
    return rows;
}

}  // namespace splitplan
