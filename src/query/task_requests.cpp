#include "query/task_requests.hpp"

#include <algorithm>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxInlineBytesPerStage = 16 << 20;
/// The coordinator sends an inline broadcast to every relay, even to one that has it cached.
constexpr uint64_t kMaxRelayedBroadcastInlineBytes = 64 << 10;

using GroupFilter = std::function<bool(uint32_t group_index)>;

/// Selects the groups whose output `task` of the stage `merge` reads. A producer with a row limit can get tasks in
/// further groups when it replaces lost output, after the merge tasks were created. The first group's tasks read those
/// too.
GroupFilter MakeGroupFilter(const StageState& merge, const TaskState& task) {
    std::set<uint32_t> merged_group_indexes;
    for (const TaskState& other : merge.tasks) {
        merged_group_indexes.insert(other.group_index);
    }
    return [merged_group_indexes = std::move(merged_group_indexes),
            own_index = task.group_index](uint32_t group_index) {
        return (merged_group_indexes.contains(group_index) ? group_index : *merged_group_indexes.begin()) == own_index;
    };
}

/// Lists the non-empty committed units of `producer` in `partitions`, from all groups if `reads_group` is empty.
void AddUnits(const StageState& producer, PartitionRange partitions, const GroupFilter& reads_group,
              proto::TaskInput& input) {
    const auto get_partition_index = [](const proto::Unit& unit) { return unit.unit_id().partition_index(); };
    std::vector<std::pair<uint64_t, const proto::Unit*>> ranked_units;
    for (const TaskState& task : producer.tasks) {
        if (reads_group && !reads_group(task.group_index)) {
            continue;
        }
        for (const AttemptPart& part : task.output) {
            for (auto unit = std::ranges::lower_bound(part.units, partitions.begin, {}, get_partition_index);
                 unit != part.units.end() && get_partition_index(*unit) < partitions.end; ++unit) {
                // A reader makes one call per run of units on one worker. The seed spreads concurrent readers.
                ranked_units.emplace_back(
                    part.has_retained_units ? ComputeRendezvousScore(partitions.begin, part.worker->GetNameHash()) : 0,
                    &*unit);
            }
        }
    }
    std::ranges::stable_sort(ranked_units, {}, [](const auto& entry) { return entry.first; });
    for (const auto& [rank, unit] : ranked_units) {
        if (unit->row_count() > 0) {
            *input.add_units() = *unit;
        }
    }
}

/// Lists the non-empty committed units of the tasks of `producer` in `task_indexes`, in their order.
void AddTaskOutputs(const StageState& producer, PartitionRange task_indexes, proto::TaskInput& input) {
    for (uint32_t task_index = task_indexes.begin; task_index < task_indexes.end; ++task_index) {
        for (const AttemptPart& part : producer.tasks[task_index].output) {
            if (part.units[0].row_count() > 0) {
                *input.add_units() = part.units[0];
            }
        }
    }
}

/// Returns true if every task of a parallel stage receives all the output of `producer`.
bool IsBroadcast(const TaskGraph& graph, const proto::Stage& producer) {
    return std::ranges::any_of(graph.GetStages(), [&](const StageState& consumer) {
        return std::ranges::any_of(consumer.stage->inputs(), [&](const proto::StageInput& input) {
            if (!input.has_producer_stage_id() || input.producer_stage_id() != producer.stage_id()) {
                return false;
            }
            return consumer.stage->is_merge()
                       ? IsBroadcast(graph, *consumer.stage)
                       : !input.is_partitioned() && consumer.stage->parallelism() != proto::Stage::SINGLE;
        });
    });
}

}  // namespace

proto::RunTasksRequest BuildStageRequest(const ExecutableQuery& query, const TaskGraph& graph,
                                         const StageState& stage) {
    proto::RunTasksRequest request = query.request_prototype;
    *request.mutable_stage() = *stage.stage;
    request.set_output_partition_count(stage.output_partition_count);
    const bool is_relayed_broadcast = query.plan.uses_relays() && IsBroadcast(graph, *stage.stage);
    request.set_max_inline_bytes((is_relayed_broadcast ? kMaxRelayedBroadcastInlineBytes : kMaxInlineBytesPerStage) /
                                 (stage.EstimateTaskCount() * (query.plan.uses_relays() ? query.row_cost_factor : 1)));
    request.set_is_client_output(stage.stage == &*query.plan.stages().rbegin());
    for (const proto::StageInput& stage_input : stage.stage->inputs()) {
        if (stage_input.is_partitioned() ||
            (stage_input.has_max_row_count() &&
             graph.GetProducer(stage_input).committed_row_count > stage_input.max_row_count())) {
            continue;
        }
        proto::TaskInput& input = *request.add_complete_inputs();
        input.set_input_id(stage_input.input_id());
        if (stage_input.has_upload_digest()) {
            *input.mutable_upload() = query.uploads_by_digest.at(stage_input.upload_digest());
            input.add_upload_addresses(query.upload_address);
        } else {
            const StageState& producer = graph.GetProducer(stage_input);
            AddUnits(producer, {.begin = 0, .end = producer.output_partition_count}, {}, input);
        }
    }
    return request;
}

proto::Task BuildTask(const TaskGraph& graph, const proto::Stage& stage, const TaskAssignment& assignment) {
    const auto& [task, part, row_groups, is_retry] = assignment;
    proto::Task message;
    message.set_task_index(task->task_index);
    message.set_attempt_id(part.attempt_id);
    AddSplits(row_groups, *message.mutable_splits(), is_retry ? nullptr : &part.worker->GetScannedRowGroups());
    if (task->slice_count > 1) {
        message.mutable_slice()->set_index(task->slice_index);
        message.mutable_slice()->set_count(task->slice_count);
    }
    for (const proto::StageInput& stage_input : stage.inputs()) {
        if (stage_input.is_partitioned()) {
            proto::TaskInput& input = *message.add_partitioned_inputs();
            input.set_input_id(stage_input.input_id());
            if (stage.has_segment_output()) {
                AddTaskOutputs(graph.GetProducer(stage_input), task->partitions, input);
                continue;
            }
            AddUnits(graph.GetProducer(stage_input), task->partitions,
                     stage.is_merge() ? MakeGroupFilter(graph.GetStages()[stage.stage_id()], *task) : GroupFilter(),
                     input);
        }
    }
    return message;
}

void RecordScannedRowGroups(const StageState& stage) {
    for (const TaskState& task : stage.tasks) {
        // Only an attempt on the preferred worker is merged.
        if (task.merged_task_index ||
            (task.has_started && task.output.size() == 1 && task.output[0].worker == task.preferred_worker)) {
            for (const RowGroupReference& row_group : task.row_groups) {
                task.preferred_worker->GetScannedRowGroups().AddRowGroup(row_group.identity_hash);
            }
        }
    }
}

}  // namespace splitplan
