// Out-of-core aggregation, also for states that DuckDB cannot spill.
#pragma once

#include <duckdb/storage/buffer_manager.hpp>

#include <deque>

#include "bridge/batch_codec.hpp"
#include "worker/operators/group_table.hpp"

namespace splitplan {

/// Stores the input rows in hash partitions that can spill, and then aggregates one partition at a time. A partition
/// whose groups do not fit in a GroupTable is divided again. Not thread-safe.
class PartitionedGroupTable {
public:
    /// Requires GroupTable::SupportsAggregate.
    PartitionedGroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate);

    /// `input` is a chunk of ExpandGroupingSets.
    void AddAllRows(duckdb::DataChunk& input);
    void AddRows(duckdb::DataChunk& input, std::span<const uint32_t> rows);
    /// Does one step of the aggregation, which can leave `output` empty. Returns false after the last.
    bool ReadGroups(duckdb::DataChunk& output);

private:
    struct StoredBatch {
        duckdb::shared_ptr<duckdb::BlockHandle> block;
        size_t byte_count = 0;
    };

    struct Partition {
        std::vector<StoredBatch> batches;
        int hash_bit_count = 0;  ///< The hashes of its keys have this many equal low bits.
    };

    struct PartitionWriter {
        BatchEncoder encoder;
        Partition partition;
    };

    /// Makes AddRows write to new partitions of rows that have `hash_bit_count` equal bits.
    void OpenPartitions(int hash_bit_count);
    void ClosePartitions();
    void StoreBatch(PartitionWriter& writer);
    void VisitChunks(StoredBatch& batch, const std::function<void(duckdb::DataChunk&)>& visit);
    /// Adds the next batch of the last partition to `table_`, or starts to divide that partition.
    void AggregateBatch();

    duckdb::ClientContext& context_;
    const duckdb::PhysicalHashAggregate& aggregate_;
    duckdb::vector<duckdb::LogicalType> types_;
    duckdb::vector<duckdb::idx_t> key_columns_;
    std::deque<PartitionWriter> writers_;
    std::vector<Partition> partitions_;  ///< The last one is being aggregated or divided.
    size_t next_batch_index_ = 0;
    std::unique_ptr<GroupTable> table_;
    bool is_dividing_ = false;
};

}  // namespace splitplan
