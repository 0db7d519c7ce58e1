#include "worker/output_writer.hpp"

#include <numeric>
#include "base/error.hpp"
#include "bridge/unit_checksum.hpp"
#include "scan/kernels.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

/// Bounds the unencoded rows of a task with many partitions.
constexpr uint64_t kMaxPendingRowCount = 512 << 10;
/// With few partitions, this keeps the unencoded rows of all of them in the CPU cache.
constexpr uint64_t kMaxPartitionBatchRowCount = 8 << 10;

constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;

uint64_t MixHash(uint64_t hash, uint64_t word) { return std::rotl(hash * kGoldenRatio, 29) ^ word; }

/// Unlike DuckDB's function, it does not branch on the length of a short string, whose unused bytes are zero.
void HashStrings(duckdb::Vector& strings, std::span<uint64_t> hashes) {
    const auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(strings);
    const auto& validity = duckdb::FlatVector::Validity(strings);
    for (size_t index = 0; index < hashes.size(); ++index) {
        if (!validity.RowIsValid(index)) {
            hashes[index] = 0;
        } else if (values[index].IsInlined()) {
            const auto words = std::bit_cast<std::array<uint64_t, 2>>(values[index]);
            hashes[index] = duckdb::MurmurHash64(MixHash(words[0], words[1]));
        } else {
            hashes[index] = duckdb::Hash(values[index]);
        }
    }
}

/// DuckDB's hash tables take their bucket, radix partition and salt from the bits of the same hash. Mixing it first
/// keeps all those bits uniform within one partition. `chunk` must be flat.
void HashKeys(duckdb::DataChunk& chunk, const duckdb::vector<duckdb::idx_t>& key_columns, uint32_t* positions) {
    VectorArray<uint64_t> row_hashes{};
    VectorArray<uint64_t> hashes;
    for (const duckdb::idx_t column : key_columns) {
        duckdb::Vector vector(duckdb::LogicalType::HASH, duckdb::data_ptr_cast(hashes.data()));
        if (chunk.data[column].GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
            HashStrings(chunk.data[column], {hashes.data(), chunk.size()});
        } else {
            duckdb::VectorOperations::Hash(chunk.data[column], vector, chunk.size());
            vector.Flatten(chunk.size());
        }
        std::transform(row_hashes.data(), row_hashes.data() + chunk.size(),
                       duckdb::FlatVector::GetData<duckdb::hash_t>(vector), row_hashes.data(), MixHash);
    }
    std::transform(row_hashes.data(), row_hashes.data() + chunk.size(), positions,
                   [](uint64_t hash) { return (hash * kGoldenRatio) >> 32; });
}

}  // namespace

OutputWriter::OutputWriter(const StageContext& stage, const proto::Task& task)
    : stage_(stage),
      request_(stage.request),
      partition_count_(
          request_.stage().partition_column_indexes().empty() ? 1 : std::max(request_.output_partition_count(), 1U)),
      partition_column_indexes_(request_.stage().partition_column_indexes().begin(),
                                request_.stage().partition_column_indexes().end()),
      output_(std::make_shared<TaskOutput>(stage.worker.batch_storage, partition_count_)),
      encoders_(partition_count_) {
    for (uint32_t partition_index = 0; partition_index < partition_count_; ++partition_index) {
        proto::Unit& unit = *units_.Add();
        unit.mutable_unit_id()->set_stage_id(request_.stage().stage_id());
        unit.mutable_unit_id()->set_task_index(task.task_index());
        unit.mutable_unit_id()->set_partition_index(partition_index);
        unit.set_attempt_id(task.attempt_id());
        if (request_.stage().has_broadcast_table_id()) {
            unit.set_broadcast_table_id(request_.stage().broadcast_table_id());
        }
    }
}

void OutputWriter::AppendChunk(duckdb::DataChunk& chunk) {
    const TaskProfiler::Scope scope(TaskProfiler::FindOutputProfile());
    if (partition_count_ == 1) {
        VectorArray<uint32_t> rows;
        FillSequence(0, chunk.size(), rows.data());
        AppendToPartition(0, chunk, {rows.data(), chunk.size()});
    } else {
        ScatterChunk(chunk);
    }
}

google::protobuf::RepeatedPtrField<proto::Unit> OutputWriter::FinishUnits(QueryOutputs& outputs,
                                                                          const std::string& worker_address) {
    const TaskProfiler::Scope scope(TaskProfiler::FindOutputProfile());
    for (uint32_t partition_index = 0; partition_index < encoders_.size(); ++partition_index) {
        FlushPartition(partition_index);
    }
    google::protobuf::erase_if(
        units_, [](const proto::Unit& unit) { return unit.row_count() == 0 && unit.unit_id().partition_index() > 0; });
    const uint64_t byte_count = output_->batches.GetByteCount();
    if (byte_count > kMaxInlineBytes || (request_.has_max_inline_bytes() && byte_count > request_.max_inline_bytes())) {
        for (proto::Unit& unit : units_) {
            unit.set_worker_address(worker_address);
        }
        outputs.AddOutput(request_.user(), units_[0], std::move(output_));
        return std::move(units_);
    }
    for (proto::Unit& unit : units_) {
        for (const uint64_t batch_index : output_->batch_indexes[unit.unit_id().partition_index()]) {
            unit.add_inline_batches(output_->batches.ReadBatch(batch_index));
        }
    }
    return std::move(units_);
}

void OutputWriter::ScatterChunk(duckdb::DataChunk& chunk) {
    VectorArray<uint32_t> hashed_positions;
    const uint32_t* positions = hashed_positions.data();
    chunk.Flatten();
    if (request_.stage().is_range_partitioned()) {
        positions = duckdb::FlatVector::GetData<uint32_t>(chunk.data[partition_column_indexes_[0]]);
    } else {
        HashKeys(chunk, partition_column_indexes_, hashed_positions.data());
    }
    // Multiplying the partition count by k divides each partition into k consecutive ones, as a two-hop shuffle needs.
    VectorArray<uint32_t> partitions;
    std::vector<uint32_t> offsets(partition_count_);
    const size_t row_count = chunk.size();
    for (size_t row = 0; row < row_count; ++row) {
        partitions[row] = (positions[row] * offsets.size()) >> 32;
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

void OutputWriter::AppendToPartition(uint32_t partition_index, duckdb::DataChunk& chunk,
                                     std::span<const uint32_t> rows) {
    if (!encoders_[partition_index]) {
        encoders_[partition_index] = std::make_unique<BatchEncoder>(
            chunk.GetTypes(), request_.is_client_output() ? BatchCompression::kCompact : BatchCompression::kFast);
    }
    BatchEncoder& encoder = *encoders_[partition_index];
    encoder.AppendRows(chunk, rows);
    const uint64_t max_row_count = std::min(kMaxPartitionBatchRowCount, kMaxPendingRowCount / partition_count_);
    if (encoder.IsFull() || (partition_count_ > 1 && encoder.GetRowCount() >= max_row_count)) {
        FlushPartition(partition_index);
    }
}

void OutputWriter::FlushPartition(uint32_t partition_index) {
    if (!encoders_[partition_index] || encoders_[partition_index]->GetRowCount() == 0) {
        return;
    }
    BatchEncoder& encoder = *encoders_[partition_index];
    proto::Unit& unit = units_[static_cast<int>(partition_index)];
    unit.set_row_count(unit.row_count() + encoder.GetRowCount());
    std::string batch = encoder.FinishBatch();
    AddBatchToChecksum(unit, batch);
    if (request_.is_client_output() && request_.has_max_download_bytes() &&
        unit.byte_count() > request_.max_download_bytes()) {
        throw Error(ErrorCode::kDownloadLimitExceeded, "the output of task_index={} exceeds max_download_bytes={}",
                    unit.unit_id().task_index(), request_.max_download_bytes());
    }
    output_->batch_indexes[partition_index].push_back(output_->batches.GetBatchCount());
    output_->batches.AppendBatch(std::move(batch));
    CheckDiskCapacity();
}

void OutputWriter::CheckDiskCapacity() const {
    const uint64_t capacity_bytes = stage_.worker.config.worker().exchange_disk_bytes();
    const uint64_t byte_count = output_->batches.GetByteCount();
    if (byte_count <= kMaxInlineBytes || stage_.worker.batch_storage.GetSpilledBytes() <= capacity_bytes) {
        return;
    }
    const uint64_t query_bytes = stage_.outputs->GetByteCount() + byte_count;
    throw Error(query_bytes > capacity_bytes / 2 ? ErrorCode::kLimitExceeded : ErrorCode::kOverloaded,
                "task outputs exceed a worker's exchange_disk_bytes={}, of which this query holds byte_count={}; "
                "select fewer rows or columns, or raise that limit",
                capacity_bytes, query_bytes);
}

}  // namespace splitplan
