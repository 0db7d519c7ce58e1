#include "coordinator/scheduler/task_requests.hpp"

#include <algorithm>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxInlineBytesPerStage = 16 << 20;
constexpr size_t kUploadTreeDegree = 32;

/// Lists the non-empty committed units of `producer` in `partitions`.
void AddUnits(const StageState& producer, PartitionRange partitions, proto::TaskInput& input) {
    std::vector<std::pair<uint64_t, const AttemptPart*>> ranked_parts;
    for (const TaskState& task : producer.tasks) {
        for (const AttemptPart& part : task.output) {
            // A reader makes one call per run of units on one worker. The seed spreads concurrent readers over workers.
            const uint64_t rank =
                part.has_retained_units ? ComputeChecksum(part.worker->GetDescription().name, partitions.begin) : 0;
            ranked_parts.emplace_back(rank, &part);
        }
    }
    std::ranges::stable_sort(ranked_parts, {}, [](const auto& entry) { return entry.first; });
    for (const auto& [rank, part] : ranked_parts) {
        for (uint32_t index = partitions.begin; index < partitions.end; ++index) {
            if (const proto::Unit& unit = part->units[static_cast<int>(index)]; unit.row_count() > 0) {
                *input.add_units() = unit;
            }
        }
    }
}

}  // namespace

proto::RunTasksRequest BuildStageRequest(const ExecutableQuery& query, const TaskGraph& graph,
                                         const StageState& stage) {
    proto::RunTasksRequest request = query.request_prototype;
    *request.mutable_stage() = *stage.stage;
    request.set_output_partition_count(stage.output_partition_count);
    request.set_max_inline_bytes(kMaxInlineBytesPerStage / stage.tasks.size());
    request.set_is_client_output(stage.stage == &*query.plan.stages().rbegin());
    for (const proto::StageInput& stage_input : stage.stage->inputs()) {
        if (stage_input.is_partitioned()) {
            continue;
        }
        proto::TaskInput& input = *request.add_complete_inputs();
        input.set_input_id(stage_input.input_id());
        if (stage_input.has_upload_digest()) {
            *input.mutable_upload() = query.uploads_by_digest.at(stage_input.upload_digest());
        } else {
            const StageState& producer = graph.GetProducer(stage_input);
            AddUnits(producer, {.begin = 0, .end = producer.output_partition_count}, input);
        }
    }
    return request;
}

void SetUploadAddresses(const ExecutableQuery& query, const WorkerList& preceding_workers,
                        proto::RunTasksRequest& request) {
    const size_t parent_number = preceding_workers.size() / kUploadTreeDegree;  // 0 is the coordinator.
    for (proto::TaskInput& input : *request.mutable_complete_inputs()) {
        if (!input.has_upload()) {
            continue;
        }
        input.clear_upload_addresses();
        if (parent_number > 0) {
            input.add_upload_addresses(preceding_workers[parent_number - 1]->GetDescription().address);
        }
        input.add_upload_addresses(query.upload_address);
    }
}

proto::Task BuildTask(const TaskGraph& graph, const proto::Stage& stage, const TaskState& task, uint32_t attempt_id,
                      std::span<const RowGroupReference> row_groups) {
    proto::Task message;
    message.set_task_index(task.task_index);
    message.set_attempt_id(attempt_id);
    AddSplits(row_groups, *message.mutable_splits());
    for (const proto::StageInput& stage_input : stage.inputs()) {
        if (stage_input.is_partitioned()) {
            proto::TaskInput& input = *message.add_partitioned_inputs();
            input.set_input_id(stage_input.input_id());
            AddUnits(graph.GetProducer(stage_input), task.partitions, input);
        }
    }
    return message;
}

}  // namespace splitplan
