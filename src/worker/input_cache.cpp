#include "worker/input_cache.hpp"

#include <ranges>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "plan/plan_codec.hpp"
#include "rpc/upload_size.hpp"
#include "scan/vector_memory.hpp"
#include "worker/input_source.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kBroadcastTtl{30'000};
/// Bounded, because two workers can be told to fetch the same upload from each other.
constexpr std::chrono::seconds kPendingFetchTimeout{1};

std::string ComputeUnitsDigest(const google::protobuf::RepeatedPtrField<proto::Unit>& units) {
    DigestBuilder builder;
    for (const proto::Unit& unit : units) {
        builder.AddBytes(std::format("{}:{};", unit.byte_count(), unit.checksum()));
    }
    return builder.FinishDigest();
}

/// Returns a size above `max_bytes` for a relation that exceeds it.
uint64_t EstimateRelationBytes(uint64_t row_count, const duckdb::vector<duckdb::LogicalType>& types,
                               const BatchBuffer& batches, uint64_t max_bytes, const std::function<void()>& yield_cpu) {
    constexpr uint64_t kIndexBytesPerRow = 24;
    if (row_count > kMaxColumnRowCount) {
        return UINT64_MAX;
    }
    const auto has_constant_size = [](const duckdb::LogicalType& type) {
        return duckdb::TypeIsConstantSize(type.InternalType());
    };
    uint64_t byte_count = row_count * kIndexBytesPerRow;
    for (const auto& type : types | std::views::filter(has_constant_size)) {
        byte_count += row_count * duckdb::GetTypeIdSize(type.InternalType());
    }
    if (std::ranges::all_of(types, has_constant_size)) {
        return byte_count;
    }
    // The encoded size does not bound that of strings and nested values.
    const ChunkReader read_chunk = MakeDecodingReader(types, batches);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    while (byte_count <= max_bytes && read_chunk(chunk)) {
        yield_cpu();
        for (duckdb::Vector& vector : chunk.data) {
            byte_count += has_constant_size(vector.GetType()) ? 0 : MeasureVectorBytes(vector, chunk.size());
        }
    }
    return byte_count;
}

std::unique_ptr<InputRelation> DecodeRelation(uint64_t row_count, const duckdb::vector<duckdb::LogicalType>& types,
                                              const BatchBuffer& batches, const BuildScheduler& scheduler) {
    const ChunkReader read_chunk = MakeDecodingReader(types, batches);
    uint64_t decoded_row_count = 0;
    const auto read_declared_rows = [&](duckdb::DataChunk& chunk) {
        if (decoded_row_count > row_count) {
            throw Error(ErrorCode::kInvalidBatch, "an input exceeds its declared row_count={}", row_count);
        }
        const bool has_rows = read_chunk(chunk);
        decoded_row_count += chunk.size();
        return has_rows;
    };
    return std::make_unique<InputRelation>(types, read_declared_rows, scheduler);
}

}  // namespace

uint64_t CountInputRows(const proto::TaskInput& input) {
    uint64_t total_row_count = input.upload().row_count();
    for (const proto::Unit& unit : input.units()) {
        total_row_count += unit.row_count();
    }
    return total_row_count;
}

InputCache::InputCache(uint64_t relation_capacity_bytes, std::chrono::milliseconds upload_ttl)
    : relation_pool_(relation_capacity_bytes),
      small_uploads_(relation_capacity_bytes / 8, upload_ttl),
      large_uploads_(relation_capacity_bytes / 4, upload_ttl),
      broadcasts_(relation_capacity_bytes / 16, std::min(upload_ttl, kBroadcastTtl)),
      table_broadcasts_(relation_capacity_bytes / 8, upload_ttl) {}

template <typename Message>
InputCache::EntryAddress InputCache::LocateEntry(const std::string& user, const Message& input) {
    if (input.has_upload()) {
        return {.store = IsLargeUpload(input.upload()) ? large_uploads_ : small_uploads_,
                .owner = user,
                .digest = input.upload().digest()};
    }
    const bool is_table = !input.units().empty() && input.units(0).has_broadcast_table_id();
    return {.store = is_table ? table_broadcasts_ : broadcasts_,
            .owner = is_table ? std::to_string(input.units(0).broadcast_table_id()) : user,
            .digest = ComputeUnitsDigest(input.units())};
}

CompleteInput InputCache::LoadInput(const std::string& user, const proto::TaskInput& input,
                                    const std::string& column_types, const BatchFetcher& fetch_batches) {
    const auto entry = FetchEntry(user, input, fetch_batches);
    const std::scoped_lock lock(entry->mutex);
    auto& relation = entry->relations.try_emplace(column_types, relation_pool_).first->second;
    const uint64_t row_count = CountInputRows(input);
    const auto types = DeserializeTypes(column_types);
    const auto decode = [entry, row_count, types](const BuildScheduler& scheduler) {
        return DecodeRelation(row_count, types, *entry->batches, scheduler);
    };
    const auto create_request = [this, entry, &relation, row_count, types,
                                 decode](const std::function<void()>& yield_cpu) -> InputRelationPool::Request {
        // Tasks do not wait for each other's measurement, because the measuring task can wait for their memory.
        if (relation.estimated_bytes == 0) {
            relation.estimated_bytes =
                EstimateRelationBytes(row_count, types, *entry->batches, relation_pool_.GetCapacityBytes(), yield_cpu);
        }
        return {.entry = &relation.entry, .estimated_bytes = relation.estimated_bytes, .decode = decode};
    };
    // Shared ownership of the entry marks it as in use.
    return {.batches = {entry, entry->batches.get()}, .create_request = create_request};
}

std::shared_ptr<const BatchBuffer> InputCache::LoadBatches(const std::string& user, const proto::TaskInput& input,
                                                           const BatchFetcher& fetch_batches) {
    const auto entry = FetchEntry(user, input, fetch_batches);
    return {entry, entry->batches.get()};
}

std::shared_ptr<const BatchBuffer> InputCache::FindBatches(const std::string& user, const proto::TaskInput& input) {
    const auto [store, owner, digest] = LocateEntry(user, input);
    const auto entry = store.FindUpload(owner, digest);
    return entry && entry->is_fetched ? std::shared_ptr<const BatchBuffer>(entry, entry->batches.get()) : nullptr;
}

std::shared_ptr<const BatchBuffer> InputCache::GetBatches(const proto::FetchBatchesRequest& request) {
    const auto [store, owner, digest] = LocateEntry(request.user(), request);
    if (const auto entry = store.FindUpload(owner, digest)) {
        const std::unique_lock lock(entry->fetch_mutex, kPendingFetchTimeout);
        if (lock && entry->batches) {
            return entry->batches;
        }
    }
    throw Error(ErrorCode::kUnitLost, "this worker does not hold the input");
}

std::shared_ptr<InputCache::Entry> InputCache::FetchEntry(const std::string& user, const proto::TaskInput& input,
                                                          const BatchFetcher& fetch_batches) {
    const auto [store, owner, digest] = LocateEntry(user, input);
    auto entry = store.InsertUpload(owner, digest, std::make_shared<Entry>());
    const std::scoped_lock lock(entry->fetch_mutex);
    if (!entry->batches) {
        entry->batches = fetch_batches();
        entry->batch_bytes = entry->batches->GetByteCount();
        entry->is_fetched = true;
    }
    return entry;
}

}  // namespace splitplan
