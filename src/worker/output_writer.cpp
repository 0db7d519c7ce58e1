#include "worker/output_writer.hpp"

#include "base/error.hpp"
#include "bridge/unit_checksum.hpp"
#include "plan/pass_names.hpp"
#include "plan/pass_runner.hpp"
#include "worker/key_hashes.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

bool CanSendTuples(const proto::RunTasksRequest& request) {
    const auto names = request.settings().find(kDisabledPassesSettingName);
    return names == request.settings().end() || std::ranges::count(SplitPassNames(names->second), "tuple_batches") == 0;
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
      encoder_({.partition_count = partition_count_,
                .compression = request_.is_client_output() ? BatchCompression::kCompact : BatchCompression::kFast,
                .allows_tuples = partition_count_ > 1 && CanSendTuples(request_)},
               std::bind_front(&OutputWriter::StoreBatch, this)) {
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
    VectorArray<uint32_t> hashed_positions;
    const uint32_t* positions = hashed_positions.data();
    if (partition_count_ > 1 && request_.stage().is_range_partitioned()) {
        chunk.Flatten();
        positions = duckdb::FlatVector::GetData<uint32_t>(chunk.data[partition_column_indexes_[0]]);
    } else if (partition_count_ > 1) {
        HashKeysToPositions(chunk, partition_column_indexes_, HashSeed::kShuffle, hashed_positions.data());
    }
    encoder_.AppendChunk(chunk, positions);
}

google::protobuf::RepeatedPtrField<proto::Unit> OutputWriter::FinishUnits(QueryOutputs& outputs,
                                                                          const std::string& worker_address) {
    const TaskProfiler::Scope scope(TaskProfiler::FindOutputProfile());
    encoder_.FlushPartitions();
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

void OutputWriter::StoreBatch(uint32_t partition_index, std::string batch) {
    proto::Unit& unit = units_[static_cast<int>(partition_index)];
    unit.set_row_count(unit.row_count() + ReadBatchRowCount(batch));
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
