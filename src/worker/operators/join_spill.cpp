#include "worker/operators/join_spill.hpp"

#include "worker/input_source.hpp"
#include "worker/key_hashes.hpp"

namespace splitplan {

JoinSpill::JoinSpill(std::span<const uint32_t> key_columns, uint32_t partition_count, const JoinResources& resources)
    : key_columns_(key_columns),
      usage_(resources.usage),
      storage_(resources.spill_directory, /*memory_capacity_bytes=*/0),
      batch_indexes_(partition_count),
      encoder_({.partition_count = partition_count, .allows_tuples = true},
               std::bind_front(&JoinSpill::StoreBatch, this)) {}

JoinSpill::~JoinSpill() { usage_.disk_bytes -= batches_.GetSpilledBytes(); }

void JoinSpill::AppendChunk(duckdb::DataChunk& chunk) {
    VectorArray<uint32_t> positions;
    HashKeysToPositions(chunk, key_columns_, HashSeed::kJoinSpill, positions.data());
    encoder_.AppendChunk(chunk, positions.data());
}

void JoinSpill::StoreBatch(uint32_t partition_index, std::string batch) {
    const uint64_t byte_count = batch.size();
    batches_.AppendBatch(std::move(batch));
    usage_.disk_bytes += byte_count;
    batch_indexes_[partition_index].push_back(batches_.GetBatchCount() - 1);
}

ChunkReader JoinSpill::OpenPartition(uint32_t partition_index, const duckdb::vector<duckdb::LogicalType>& types) const {
    return MakeDecodingReader(types, [this, &indexes = batch_indexes_[partition_index], next = size_t{0}]() mutable {
        return next < indexes.size() ? std::optional(batches_.ReadBatch(indexes[next++])) : std::nullopt;
    });
}

}  // namespace splitplan
