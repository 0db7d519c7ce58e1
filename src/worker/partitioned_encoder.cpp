#include "worker/partitioned_encoder.hpp"

#include <algorithm>
#include <numeric>

#include "base/fast_path_metrics.hpp"
#include "scan/kernels.hpp"

namespace splitplan {
namespace {

/// Bounds the unencoded rows of a task with many partitions.
constexpr uint64_t kMaxPendingRowCount = 512 << 10;
constexpr uint64_t kMaxPendingColumnBytes = 16 << 20;
/// With few partitions, this keeps the unencoded rows of all of them in the CPU cache.
constexpr uint64_t kMaxPartitionBatchRowCount = 8 << 10;
/// Fewer rows per partition do not repay the buffers of tuples, and the dictionaries in each of their batches.
constexpr uint64_t kMinTupleRowsPerPartition = 128;

}  // namespace

PartitionedEncoder::PartitionedEncoder(Options options, BatchConsumer consume_batch)
    : options_(options), consume_batch_(std::move(consume_batch)), encoders_(options.partition_count) {}

void PartitionedEncoder::AppendChunk(duckdb::DataChunk& chunk, const uint32_t* positions) {
    if (options_.partition_count == 1) {
        VectorArray<uint32_t> rows;
        FillSequence(0, chunk.size(), rows.data());
        AppendToPartition(0, chunk, {rows.data(), chunk.size()});
        return;
    }
    VectorArray<uint32_t> partitions;
    std::transform(
        positions, positions + chunk.size(), partitions.data(),
        [count = options_.partition_count](uint32_t position) { return (uint64_t{position} * count) >> 32; });
    ScatterChunk(chunk, partitions.data());
}

void PartitionedEncoder::ScatterChunk(duckdb::DataChunk& chunk, const uint32_t* partitions) {
    row_count_ += chunk.size();
    if (!TryAppendTuples(chunk, partitions)) {
        ScatterColumns(chunk, partitions);
    }
}

void PartitionedEncoder::FlushPartitions() {
    if (tuples_) {
        tuples_->FlushPartitions();
    }
    for (uint32_t partition_index = 0; partition_index < encoders_.size(); ++partition_index) {
        if (const auto encoder = std::move(encoders_[partition_index]); encoder && encoder->GetRowCount() > 0) {
            consume_batch_(partition_index, encoder->FinishBatch());
        }
    }
}

bool PartitionedEncoder::TryAppendTuples(duckdb::DataChunk& chunk, const uint32_t* partitions) {
    if (!tuples_) {
        if (!options_.allows_tuples || row_count_ < kMinTupleRowsPerPartition * options_.partition_count ||
            !std::ranges::all_of(chunk.data, CanEncodeAsTuples, &duckdb::Vector::GetType)) {
            return false;
        }
        CountFastPathUse("tuple_batches");
        FlushPartitions();
        tuples_ = std::make_unique<TupleScatter>(chunk.GetTypes(), options_.partition_count, consume_batch_);
    }
    options_.allows_tuples = tuples_->TryAppendChunk(chunk, partitions);
    if (!options_.allows_tuples) {
        FlushPartitions();
        tuples_.reset();
    }
    return options_.allows_tuples;
}

void PartitionedEncoder::ScatterColumns(duckdb::DataChunk& chunk, const uint32_t* partitions) {
    chunk.Flatten();
    std::vector<uint32_t> offsets(options_.partition_count);
    const size_t row_count = chunk.size();
    for (size_t row = 0; row < row_count; ++row) {
        ++offsets[partitions[row]];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    VectorArray<uint32_t> rows;
    for (size_t row = 0; row < row_count; ++row) {
        rows[offsets[partitions[row]]++] = row;
    }
    for (uint32_t partition_index = 0, begin = 0; begin < row_count; begin = offsets[partition_index++]) {
        if (begin < offsets[partition_index]) {
            AppendToPartition(partition_index, chunk, {rows.data() + begin, rows.data() + offsets[partition_index]});
        }
    }
}

void PartitionedEncoder::AppendToPartition(uint32_t partition_index, duckdb::DataChunk& chunk,
                                           std::span<const uint32_t> rows) {
    if (!encoders_[partition_index]) {
        encoders_[partition_index] = std::make_unique<BatchEncoder>(chunk.GetTypes(), options_.compression);
    }
    BatchEncoder& encoder = *encoders_[partition_index];
    encoder.AppendRows(chunk, rows);
    const size_t count = encoders_.size();
    if (encoder.IsFull() || encoder.GetByteCount() * count >= kMaxPendingColumnBytes ||
        (count > 1 && encoder.GetRowCount() >= std::min(kMaxPartitionBatchRowCount, kMaxPendingRowCount / count))) {
        consume_batch_(partition_index, encoder.FinishBatch());
    }
}

}  // namespace splitplan
