// One side of a radix join on disk, divided into partitions by its keys.
#pragma once

#include "bridge/batch_buffer.hpp"
#include "scan/input_relation.hpp"
#include "worker/operators/radix_join.hpp"
#include "worker/partitioned_encoder.hpp"

namespace splitplan {

/// Not thread-safe.
class JoinSpill {
public:
    /// `key_columns` and `resources` must outlive it.
    JoinSpill(std::span<const uint32_t> key_columns, uint32_t partition_count, const JoinResources& resources);
    JoinSpill(const JoinSpill&) = delete;
    JoinSpill& operator=(const JoinSpill&) = delete;
    ~JoinSpill();

    void AppendChunk(duckdb::DataChunk& chunk);
    /// Must follow the last AppendChunk.
    void FinishWriting() { encoder_.FlushPartitions(); }

    [[nodiscard]] uint32_t GetPartitionCount() const { return batch_indexes_.size(); }
    /// The reader must not outlive this object.
    [[nodiscard]] ChunkReader OpenPartition(uint32_t partition_index,
                                            const duckdb::vector<duckdb::LogicalType>& types) const;

private:
    void StoreBatch(uint32_t partition_index, std::string batch);

    std::span<const uint32_t> key_columns_;
    JoinUsage& usage_;
    BatchStorage storage_;
    BatchBuffer batches_{storage_};
    std::vector<std::vector<uint64_t>> batch_indexes_;  ///< For each partition, its indexes in `batches_`.
    PartitionedEncoder encoder_;
};

}  // namespace splitplan
