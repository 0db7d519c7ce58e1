#include "coordinator/scheduler/task_creation.hpp"

#include <algorithm>

#include "base/digest.hpp"

namespace splitplan {
namespace {

/// Omits the workers that receive no row group.
std::vector<PartAssignment> AssignRowGroups(std::span<const RowGroupReference> row_groups, const WorkerList& workers) {
    auto placement = PlaceRowGroups(row_groups, ListNameHashes(workers));
    std::vector<PartAssignment> assignments;
    for (size_t index = 0; index < workers.size(); ++index) {
        if (!placement[index].empty()) {
            assignments.push_back({.worker = workers[index], .row_groups = std::move(placement[index])});
        }
    }
    return assignments;
}

/// Excludes the inputs of key filters, whose indexes a worker builds once and shares between its tasks.
uint64_t CountBroadcastRows(const ExecutableQuery& query, const TaskGraph& graph, const proto::Stage& stage) {
    uint64_t row_count = 0;
    for (const proto::StageInput& input : stage.inputs()) {
        if (!input.is_partitioned() &&
            std::ranges::count(stage.scan().key_filters(), input.input_id(), &proto::KeyFilter::input_id) == 0) {
            row_count += input.has_upload_digest() ? query.uploads_by_digest.at(input.upload_digest()).row_count()
                                                   : graph.GetProducer(input).committed_row_count;
        }
    }
    return row_count;
}

std::vector<TaskState> CreateScanTasks(std::span<const RowGroupReference> scanned_row_groups,
                                       const ScanTaskLimits& limits, const WorkerList& workers) {
    // Round i holds the i-th task of each worker, so that any window of consecutive tasks spreads over the workers.
    std::vector<std::vector<TaskState>> rounds;
    for (const auto& [worker, row_groups] : AssignRowGroups(scanned_row_groups, workers)) {
        auto divisions = DivideRowGroups(row_groups, worker->GetDescription().thread_count, limits);
        rounds.resize(std::max(rounds.size(), divisions.size()));
        for (size_t index = 0; index < divisions.size(); ++index) {
            rounds[index].push_back({.row_groups = std::move(divisions[index]), .preferred_worker = worker});
        }
    }
    std::vector<TaskState> tasks;
    for (auto& round : rounds) {
        std::ranges::move(round, std::back_inserter(tasks));
    }
    return tasks;
}

std::vector<uint64_t> CountPartitionRows(const ExecutableQuery& query, const TaskGraph& graph,
                                         const proto::Stage& stage) {
    std::vector<uint64_t> row_counts;
    for (const proto::StageInput& input : stage.inputs()) {
        if (!input.is_partitioned()) {
            continue;
        }
        const StageState& producer = graph.GetProducer(input);
        row_counts.resize(producer.output_partition_count);
        for (const TaskState& task : producer.tasks) {
            for (const AttemptPart& part : task.output) {
                for (const proto::Unit& unit : part.units) {
                    row_counts[unit.unit_id().partition_index()] += unit.row_count() * query.row_cost_factor;
                }
            }
        }
    }
    return row_counts;
}

}  // namespace

std::vector<TaskState> CreateTasks(const ExecutableQuery& query, const TaskGraph& graph, const proto::Stage& stage,
                                   const WorkerList& workers, CachedStages& cached_stages) {
    const uint64_t broadcast_row_count = CountBroadcastRows(query, graph, stage);
    std::vector<RowGroupReference> row_groups = ListRowGroups(query.stage_segments[stage.stage_id()]);
    std::vector<TaskState> tasks = cached_stages.TakeCachedTasks(graph.GetStages()[stage.stage_id()], row_groups);
    std::ranges::move(CreateScanTasks(row_groups, ChooseScanTaskLimits(query, stage, broadcast_row_count), workers),
                      std::back_inserter(tasks));
    if (!tasks.empty()) {
        return tasks;
    }
    // A SINGLE stage, and a scan of no segments, have no partitions and so get one task.
    uint64_t worker_index = ComputeChecksum(query.request_prototype.query_id(), stage.stage_id());
    for (const PartitionRange& range :
         CoalescePartitions(CountPartitionRows(query, graph, stage), broadcast_row_count, query.row_cost_factor)) {
        tasks.push_back({.partitions = range, .preferred_worker = workers[worker_index++ % workers.size()]});
    }
    return tasks;
}

std::vector<PartAssignment> AssignAttempt(const TaskState& task, const WorkerList& workers) {
    if (std::ranges::find(workers, task.preferred_worker) != workers.end()) {
        return {{.worker = task.preferred_worker, .row_groups = task.row_groups}};
    }
    if (task.row_groups.empty()) {
        return {{.worker = workers[(task.preferred_worker->GetNameHash() + task.task_index) % workers.size()]}};
    }
    return AssignRowGroups(task.row_groups, workers);
}

}  // namespace splitplan
