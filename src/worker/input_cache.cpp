#include "worker/input_cache.hpp"

#include "base/digest.hpp"
#include "base/error.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kBroadcastTtl{30'000};
/// Bounded, because two workers can be told to fetch the same upload from each other.
constexpr std::chrono::seconds kPendingFetchTimeout{1};

std::string ComputeUnitsDigest(const proto::TaskInput& input) {
    DigestBuilder builder;
    for (const proto::Unit& unit : input.units()) {
        builder.AddBytes(std::format("{}:{};", unit.byte_count(), unit.checksum()));
    }
    return builder.FinishDigest();
}

uint64_t EstimateRelationBytes(const proto::TaskInput& input, const duckdb::vector<duckdb::LogicalType>& types,
                               const BatchBuffer& batches) {
    constexpr uint64_t kIndexBytesPerRow = 24;
    constexpr uint64_t kDecodedBytesPerBatch = 1 << 20;
    constexpr uint64_t kMaxCompressionRatio = 256;
    uint64_t row_count = input.upload().row_count();
    for (const proto::Unit& unit : input.units()) {
        row_count += unit.row_count();
    }
    uint64_t row_bytes = kIndexBytesPerRow;
    uint64_t variable_bytes = 0;
    for (const auto& type : types) {
        row_bytes += duckdb::GetTypeIdSize(type.InternalType());
        if (!duckdb::TypeIsConstantSize(type.InternalType())) {
            variable_bytes = std::min(batches.GetBatchCount() * kDecodedBytesPerBatch,
                                      batches.GetByteCount() * kMaxCompressionRatio);
        }
    }
    return (row_count * row_bytes) + variable_bytes;
}

std::unique_ptr<const InputRelation> DecodeRelation(const duckdb::vector<duckdb::LogicalType>& types,
                                                    const BatchBuffer& buffer) {
    std::vector<std::string> batches(buffer.GetBatchCount());
    for (uint64_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
        batches[batch_index] = buffer.ReadBatch(batch_index);
    }
    return std::make_unique<InputRelation>(types, batches);
}

}  // namespace

InputCache::InputCache(uint64_t relation_capacity_bytes, std::chrono::milliseconds upload_ttl)
    : relation_capacity_bytes_(relation_capacity_bytes),
      uploads_(relation_capacity_bytes / 2, upload_ttl),
      broadcasts_(relation_capacity_bytes / 8, std::min(upload_ttl, kBroadcastTtl)) {}

CompleteInput InputCache::LoadInput(const std::string& user, const proto::TaskInput& input,
                                    const std::string& column_types, const BatchFetcher& fetch_batches) {
    auto entry = std::make_shared<Entry>(relation_bytes_);
    entry = input.has_upload() ? uploads_.InsertUpload(user, input.upload().digest(), entry)
                               : broadcasts_.InsertUpload(user, ComputeUnitsDigest(input), entry);
    const std::scoped_lock lock(entry->mutex);
    if (!entry->batches) {
        entry->batches = fetch_batches();
        entry->batch_bytes = entry->batches->GetByteCount();
    }
    auto& relation = entry->relations[column_types];
    if (!relation) {
        const auto types = DeserializeTypes(column_types);
        if (TryReserveRelation(*entry, EstimateRelationBytes(input, types, *entry->batches))) {
            relation = DecodeRelation(types, *entry->batches);
        }
    }
    if (const uint64_t actual_bytes = relation ? relation->GetMemoryBytes() : 0; actual_bytes > entry->relation_bytes) {
        relation_bytes_ += actual_bytes - entry->relation_bytes.exchange(actual_bytes);
    }
    // Both pointers share ownership of the entry, which marks it as in use.
    return {.batches = {entry, entry->batches.get()}, .relation = {entry, relation.get()}};
}

std::shared_ptr<const BatchBuffer> InputCache::GetUpload(const std::string& user, const std::string& digest) {
    if (const auto entry = uploads_.FindUpload(user, digest)) {
        const std::unique_lock lock(entry->mutex, kPendingFetchTimeout);
        if (lock && entry->batches) {
            return entry->batches;
        }
    }
    throw Error(ErrorCode::kUnitLost, "this worker does not hold the upload");
}

bool InputCache::TryReserveRelation(Entry& entry, uint64_t byte_count) {
    relation_bytes_ += byte_count;
    if (relation_bytes_ > relation_capacity_bytes_) {
        uploads_.EvictUploads();
        broadcasts_.EvictUploads();
    }
    if (relation_bytes_ > relation_capacity_bytes_) {
        relation_bytes_ -= byte_count;
        return false;
    }
    entry.relation_bytes += byte_count;
    return true;
}

}  // namespace splitplan
