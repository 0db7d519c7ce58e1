// Divides rows into partitions, and encodes each partition as batches.
#pragma once

#include "bridge/batch_codec.hpp"
#include "worker/tuple_scatter.hpp"

namespace splitplan {

/// Rows keep their order within a partition. Many rows of narrow columns become batches of tuples, and all others
/// batches of columns. Not thread-safe.
class PartitionedEncoder {
public:
    struct Options {
        uint32_t partition_count = 1;
        BatchCompression compression = BatchCompression::kFast;
        bool allows_tuples = false;
    };

    PartitionedEncoder(Options options, BatchConsumer consume_batch);
    PartitionedEncoder(const PartitionedEncoder&) = delete;
    PartitionedEncoder& operator=(const PartitionedEncoder&) = delete;
    ~PartitionedEncoder() = default;

    /// The partitions divide the range of `positions` evenly, so multiplying their count by k divides each into k
    /// consecutive ones, as a two-hop shuffle needs. With one partition, `positions` is not read.
    void AppendChunk(duckdb::DataChunk& chunk, const uint32_t* positions);
    /// Like AppendChunk, with the partition index of each row.
    void ScatterChunk(duckdb::DataChunk& chunk, const uint32_t* partitions);
    /// Passes all pending rows to the consumer.
    void FlushPartitions();

private:
    bool TryAppendTuples(duckdb::DataChunk& chunk, const uint32_t* partitions);
    void ScatterColumns(duckdb::DataChunk& chunk, const uint32_t* partitions);
    void AppendToPartition(uint32_t partition_index, duckdb::DataChunk& chunk, std::span<const uint32_t> rows);

    Options options_;
    BatchConsumer consume_batch_;
    uint64_t row_count_ = 0;
    // At most one of these two has pending rows.
    std::unique_ptr<TupleScatter> tuples_;
    std::vector<std::unique_ptr<BatchEncoder>> encoders_;  ///< Null for a partition without rows.
};

}  // namespace splitplan
