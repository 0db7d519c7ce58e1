// The probe rows of a radix join that wait for their partition of the table to be in the CPU cache.
#pragma once

#include "scan/input_relation.hpp"
#include "worker/operators/join_table.hpp"
#include "worker/partitioned_encoder.hpp"

namespace splitplan {

/// Not thread-safe.
class ProbeBuffer {
public:
    /// `table` must outlive it.
    ProbeBuffer(const JoinTable& table, const duckdb::vector<duckdb::LogicalType>& types);

    /// Must not be called between the first ReadChunk and the one that returns nullptr.
    void AppendChunk(duckdb::DataChunk& chunk);
    [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }
    /// Removes and returns the next rows, all of one partition, or nullptr if there are none.
    duckdb::DataChunk* ReadChunk();

private:
    struct Partition {
        std::deque<std::string> batches;
        uint64_t row_count = 0;
    };

    void StoreBatch(uint32_t partition_index, std::string batch);
    std::optional<std::string> TakeBatch();

    const JoinTable& table_;
    std::vector<Partition> partitions_;
    uint64_t byte_count_ = 0;
    PartitionedEncoder encoder_;
    ChunkReader read_chunk_;  ///< Set while the rows are read.
    size_t partition_index_ = 0;
    duckdb::DataChunk chunk_;
};

}  // namespace splitplan
