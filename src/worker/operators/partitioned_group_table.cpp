#include "worker/operators/partitioned_group_table.hpp"

namespace splitplan {
namespace {

constexpr int kBitsPerLevel = 4;
constexpr size_t kPartitionCount = 1 << kBitsPerLevel;
constexpr int kHashBitCount = 64;

}  // namespace

PartitionedGroupTable::PartitionedGroupTable(duckdb::ClientContext& context,
                                             const duckdb::PhysicalHashAggregate& aggregate)
    : context_(context),
      aggregate_(aggregate),
      types_(GetExpandedTypes(aggregate)),
      key_columns_(GetExpandedKeyColumns(aggregate)) {
    OpenPartitions(/*hash_bit_count=*/0);
}

void PartitionedGroupTable::OpenPartitions(int hash_bit_count) {
    if (hash_bit_count == kHashBitCount) {
        throw duckdb::OutOfMemoryException("the groups with one hash do not fit in memory");
    }
    while (writers_.size() < kPartitionCount) {
        writers_.push_back({.encoder = {types_, BatchCompression::kFast},
                            .partition = {.hash_bit_count = hash_bit_count + kBitsPerLevel}});
    }
}

void PartitionedGroupTable::AddAllRows(duckdb::DataChunk& input) {
    VectorArray<uint32_t> rows;
    FillSequence(0, input.size(), rows.data());
    AddRows(input, {rows.data(), input.size()});
}

void PartitionedGroupTable::AddRows(duckdb::DataChunk& input, std::span<const uint32_t> rows) {
    duckdb::Vector hashes(duckdb::LogicalTypeId::UBIGINT);
    input.Flatten();
    input.Hash(key_columns_, hashes);
    hashes.Flatten(input.size());
    const int shift = writers_[0].partition.hash_bit_count - kBitsPerLevel;
    std::array<std::vector<uint32_t>, kPartitionCount> partition_rows;
    for (const uint32_t row : rows) {
        partition_rows[(duckdb::FlatVector::GetData<duckdb::hash_t>(hashes)[row] >> shift) % kPartitionCount].push_back(
            row);
    }
    for (size_t index = 0; index < kPartitionCount; ++index) {
        writers_[index].encoder.AppendRows(input, partition_rows[index]);
        if (writers_[index].encoder.IsFull()) {
            StoreBatch(writers_[index]);
        }
    }
}

void PartitionedGroupTable::StoreBatch(PartitionWriter& writer) {
    const std::string batch = writer.encoder.FinishBatch();
    auto& buffers = duckdb::BufferManager::GetBufferManager(context_);
    auto buffer = buffers.Allocate(duckdb::MemoryTag::HASH_TABLE, std::max(batch.size(), buffers.GetBlockSize()),
                                   /*can_destroy=*/false);
    batch.copy(duckdb::char_ptr_cast(buffer.Ptr()), batch.size());
    writer.partition.batches.push_back({.block = buffer.GetBlockHandle(), .byte_count = batch.size()});
}

void PartitionedGroupTable::ClosePartitions() {
    for (; !writers_.empty(); writers_.pop_back()) {
        if (writers_.back().encoder.GetRowCount() > 0) {
            StoreBatch(writers_.back());
        }
        if (!writers_.back().partition.batches.empty()) {
            partitions_.push_back(std::move(writers_.back().partition));
        }
    }
}

void PartitionedGroupTable::VisitChunks(StoredBatch& batch, const std::function<void(duckdb::DataChunk&)>& visit) {
    const auto buffer = duckdb::BufferManager::GetBufferManager(context_).Pin(batch.block);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
    for (BatchDecoder decoder(types_, {duckdb::const_char_ptr_cast(buffer.Ptr()), batch.byte_count});
         decoder.ReadChunk(chunk);) {
        visit(chunk);
    }
}

void PartitionedGroupTable::AggregateBatch() {
    if (!table_) {
        table_ = std::make_unique<GroupTable>(context_, aggregate_);
    }
    VisitChunks(partitions_.back().batches[next_batch_index_++],
                [&](duckdb::DataChunk& chunk) { is_dividing_ = is_dividing_ || !table_->TryAddAllRows(chunk); });
    if (is_dividing_) {
        table_.reset();
        next_batch_index_ = 0;
        OpenPartitions(partitions_.back().hash_bit_count);
    }
}

bool PartitionedGroupTable::ReadGroups(duckdb::DataChunk& output) {
    if (!is_dividing_) {
        ClosePartitions();
    }
    if (partitions_.empty()) {
        return false;
    }
    auto& batches = partitions_.back().batches;
    if (next_batch_index_ < batches.size() && is_dividing_) {
        VisitChunks(batches[next_batch_index_++], std::bind_front(&PartitionedGroupTable::AddAllRows, this));
    } else if (next_batch_index_ < batches.size()) {
        AggregateBatch();
    } else if (std::exchange(is_dividing_, false) || !table_->ReadGroups(output)) {
        table_.reset();
        next_batch_index_ = 0;
        partitions_.pop_back();
    }
    return true;
}

}  // namespace splitplan
