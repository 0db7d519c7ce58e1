#include "worker/operators/probe_buffer.hpp"

#include "worker/input_source.hpp"

namespace splitplan {

ProbeBuffer::ProbeBuffer(const JoinTable& table, const duckdb::vector<duckdb::LogicalType>& types)
    : table_(table),
      partitions_(table.GetPartitionCount()),
      encoder_({.partition_count = static_cast<uint32_t>(partitions_.size()), .allows_tuples = true},
               std::bind_front(&ProbeBuffer::StoreBatch, this)) {
    chunk_.Initialize(duckdb::Allocator::DefaultAllocator(), types);
}

void ProbeBuffer::AppendChunk(duckdb::DataChunk& chunk) {
    VectorArray<uint32_t> partitions;
    table_.FindPartitions(chunk, partitions.data());
    encoder_.ScatterChunk(chunk, partitions.data());
}

void ProbeBuffer::StoreBatch(uint32_t partition_index, std::string batch) {
    byte_count_ += batch.capacity();
    partitions_[partition_index].row_count += ReadBatchRowCount(batch);
    partitions_[partition_index].batches.push_back(std::move(batch));
}

duckdb::DataChunk* ProbeBuffer::ReadChunk() {
    if (!read_chunk_) {
        encoder_.FlushPartitions();
        partition_index_ = 0;
        read_chunk_ = MakeDecodingReader(chunk_.GetTypes(), std::bind_front(&ProbeBuffer::TakeBatch, this));
    }
    if (read_chunk_(chunk_)) {
        return &chunk_;
    }
    read_chunk_ = nullptr;
    byte_count_ = 0;
    return nullptr;
}

std::optional<std::string> ProbeBuffer::TakeBatch() {
    for (; partition_index_ < partitions_.size(); ++partition_index_) {
        if (Partition& partition = partitions_[partition_index_]; !partition.batches.empty()) {
            table_.PrefetchPartition(partition_index_, std::exchange(partition.row_count, 0));
            std::string batch = std::move(partition.batches.front());
            partition.batches.pop_front();
            return batch;
        }
    }
    return std::nullopt;
}

}  // namespace splitplan
