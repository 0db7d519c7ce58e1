// Encodes a task's output rows into one unit per partition.
#pragma once

#include "worker/partitioned_encoder.hpp"
#include "worker/stage_context.hpp"

namespace splitplan {

/// Rows keep their order within a partition. Rows with equal partition columns of equal types go to the same
/// partition on every worker. Not thread-safe.
class OutputWriter {
public:
    /// A task whose whole output is at most this size returns it inline.
    static constexpr uint64_t kMaxInlineBytes = 256 << 10;

    OutputWriter(const StageContext& stage, const proto::Task& task);

    void AppendChunk(duckdb::DataChunk& chunk);
    /// Must not be called during or after FinishUnits.
    [[nodiscard]] const BatchBuffer& GetBatches() const { return output_->batches; }
    /// Returns the units. Unless they are inline, they name `worker_address` and their content is added to `outputs`.
    google::protobuf::RepeatedPtrField<proto::Unit> FinishUnits(QueryOutputs& outputs,
                                                                const std::string& worker_address);

private:
    void StoreBatch(uint32_t partition_index, std::string batch);
    void CheckDiskCapacity() const;

    const StageContext& stage_;
    const proto::RunTasksRequest& request_;
    uint32_t partition_count_;
    std::vector<uint32_t> partition_column_indexes_;
    std::shared_ptr<TaskOutput> output_;
    google::protobuf::RepeatedPtrField<proto::Unit> units_;
    PartitionedEncoder encoder_;
};

}  // namespace splitplan
