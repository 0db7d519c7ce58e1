#include "scheduler/task_creation.hpp"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/digest.hpp"
#include "scheduler/merge_stages.hpp"

namespace splitplan {
namespace {

/// A query overtakes most of a backlog, so it gets a thread for each such part of its expected service whatever the
/// backlog. A task's fixed cost is a tenth of it.
constexpr std::chrono::milliseconds kMinSplitService{10};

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

std::vector<WorkerLoad> EstimateLoads(const WorkerList& workers, SchedulerTime now) {
    std::vector<WorkerLoad> loads(workers.size());
    std::ranges::transform(workers, loads.begin(), [&](const auto& worker) {
        return WorkerLoad{.backlog = worker->EstimateBacklog(now), .uptime = now - worker->GetJoinTime()};
    });
    return loads;
}

/// Packing saves CPU time, but reads more copies of the row groups and uses fewer threads. That pays once tasks queue.
bool ShouldPackRowGroups(size_t row_group_count, std::span<const WorkerLoad> loads) {
    const auto has_queue = [](const WorkerLoad& load) { return load.backlog >= 1; };
    return CountChoices(row_group_count, loads.size()) == std::tuple_size_v<WorkerChoices> &&
           4 * std::ranges::count_if(loads, has_queue) >= std::ssize(loads);
}

std::vector<TaskState> CreateScanTasks(const ExecutableQuery& query,
                                       std::span<const RowGroupReference> scanned_row_groups,
                                       const ScanTaskLimits& limits, const WorkerList& workers,
                                       bool has_fixed_placement, SchedulerTime now) {
    const auto loads = has_fixed_placement ? std::vector<WorkerLoad>(workers.size()) : EstimateLoads(workers, now);
    // Balancing caches row groups on several workers, which costs more than it gains if even one copy does not fit.
    const bool is_thrashing =
        2 * std::ranges::count_if(workers, &WorkerStatus::IsCacheThrashing) >= std::ssize(workers);
    // A background scan reads its rows once, so it would not use the second copies again.
    const bool is_background = query.request_prototype.is_background();
    const auto shares =
        is_background || (is_thrashing && !has_fixed_placement) ? std::vector<double>() : ComputeShares(loads);
    // Round i holds the i-th task of each worker, so that any window of consecutive tasks spreads over the workers.
    std::vector<std::vector<TaskState>> rounds;
    const uint64_t call_weight = 2 * limits.min_weight;  // Includes the network, and the caller's CPU time.
    const auto placement = !shares.empty() && ShouldPackRowGroups(scanned_row_groups.size(), loads)
                               ? PackRowGroups(scanned_row_groups, ListNameHashes(workers), shares, call_weight)
                               : PlaceRowGroups(scanned_row_groups, ListNameHashes(workers), shares);
    for (size_t worker_index = 0; worker_index < workers.size(); ++worker_index) {
        const auto& worker = workers[worker_index];
        const uint32_t thread_count = worker->GetDescription().thread_count;
        const uint32_t parallelism =
            std::clamp<uint64_t>(query.expected_service / kMinSplitService / workers.size(),
                                 ChooseParallelism(thread_count, loads[worker_index].backlog), thread_count);
        const uint32_t slice_count = ChooseSliceCount(placement[worker_index], parallelism, limits);
        const auto divisions = DivideRowGroups(placement[worker_index], parallelism, limits, slice_count);
        rounds.resize(std::max(rounds.size(), divisions.size() * slice_count));
        for (uint32_t index = 0; index < divisions.size() * slice_count; ++index) {
            rounds[index].push_back({.row_groups = divisions[index / slice_count],
                                     .slice_index = index % slice_count,
                                     .slice_count = slice_count,
                                     .preferred_worker = worker});
        }
    }
    std::vector<TaskState> tasks;
    for (auto& round : rounds) {
        std::ranges::move(round, std::back_inserter(tasks));
    }
    return tasks;
}

/// Returns the workers among which the replicated row groups of `scan` are divided.
WorkerList SelectReplicas(const StagePlacement& placement, const ReplicatedScan& scan) {
    const auto& [query, graph, stage, workers, routes, replica_groups, now] = placement;
    const auto get_thread_count = [](const auto& worker) { return worker->GetDescription().thread_count; };
    // Fixed tasks can run on any one worker, if all would divide them alike.
    const bool is_fixed = HasFixedPlacement(query, stage) &&
                          (scan.worker_count > 1 ||
                           std::ranges::adjacent_find(workers, std::not_equal_to(), get_thread_count) != workers.end());
    const WorkerList candidates = is_fixed ? workers : SelectUsableWorkers(workers, [](const auto&) {}, now);
    const auto indexes = is_fixed ? RankReplicas(scan.group_hash, ListNameHashes(candidates), scan.worker_count)
                                  : replica_groups.SelectWorkers(query, scan, candidates,
                                                                 ComputeShares(EstimateLoads(candidates, now)), now);
    WorkerList replicas(indexes.size());
    std::ranges::transform(indexes, replicas.begin(), [&](size_t index) { return candidates[index]; });
    return replicas;
}

/// Removes the replicated members of `row_groups`, and returns their tasks.
std::vector<TaskState> CreateReplicaTasks(const StagePlacement& placement, const ReplicatedScan& scan,
                                          const ScanTaskLimits& limits, std::vector<RowGroupReference>& row_groups) {
    const auto replicated_row_groups = std::ranges::stable_partition(
        row_groups, [&](const RowGroupReference& row_group) { return !IsReplicated(scan, *row_group.segment); });
    if (replicated_row_groups.empty()) {
        return {};
    }
    auto tasks = CreateScanTasks(placement.query, replicated_row_groups, limits, SelectReplicas(placement, scan),
                                 HasFixedPlacement(placement.query, placement.stage), placement.now);
    row_groups.erase(replicated_row_groups.begin(), row_groups.end());
    // A repeated task goes to the first other worker of the group.
    for (RowGroupReference& row_group : tasks | std::views::transform(&TaskState::row_groups) | std::views::join) {
        row_group.placement_hash = scan.group_hash;
    }
    return tasks;
}

/// Gives the row groups of unresponsive workers to their next choices, as separate tasks. Each task then belongs to the
/// group in which it runs, so its output is merged there and needs no connection between groups.
std::vector<TaskState> AvoidUnresponsiveWorkers(std::vector<TaskState> tasks, const StagePlacement& placement) {
    const WorkerList usable_workers = SelectUsableWorkers(placement.workers, [](const auto&) {}, placement.now);
    if (usable_workers.size() == placement.workers.size()) {
        return tasks;
    }
    std::vector<TaskState> assigned_tasks;
    for (const TaskState& task : tasks) {
        for (auto& [worker, row_groups] : AssignAttempt(task, usable_workers, placement.routes)) {
            assigned_tasks.push_back({.row_groups = std::move(row_groups),
                                      .slice_index = task.slice_index,
                                      .slice_count = task.slice_count,
                                      .preferred_worker = worker});
        }
    }
    return assigned_tasks;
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
                    constexpr uint64_t kMaxRowBytes = 16;  // A wider row, such as a value summary, counts as several.
                    row_counts[unit.unit_id().partition_index()] +=
                        std::max(unit.row_count(), unit.byte_count() / kMaxRowBytes) * query.row_cost_factor;
                }
            }
        }
    }
    return row_counts;
}

/// Creates tasks for each group that produced input. Those for one partition range are in one column.
std::vector<TaskState> CreateMergeTasks(const StagePlacement& placement) {
    const auto& [query, graph, stage, workers, routes, replica_groups, now] = placement;
    std::set<uint32_t> group_indexes;
    for (const TaskState& task : graph.GetProducer(stage.inputs(0)).tasks) {
        group_indexes.insert(task.group_index);
    }
    // The inputs of a join keep one task per partition, so that equal partitions are in the same column.
    const bool is_copartitioned = IsCopartitioned(query.plan, stage);
    std::vector<uint64_t> row_counts = CountPartitionRows(query, graph, stage);
    for (uint64_t& row_count : row_counts) {
        row_count = is_copartitioned ? UINT32_MAX : row_count / group_indexes.size();
    }
    std::vector<TaskState> tasks;
    for (const PartitionRange& range : CoalescePartitions(row_counts, 0, query.row_cost_factor)) {
        for (const uint32_t group_index : group_indexes) {
            tasks.push_back({.partitions = range,
                             .preferred_worker = routes.SelectWorker(group_index, range.begin, now),
                             .group_index = group_index});
        }
    }
    return tasks;
}

/// Maps the first input partition of each column that holds any to the column's offset from the relays.
std::map<uint32_t, uint32_t> LocateInputPartitions(const TaskGraph& graph, const proto::Stage& stage) {
    std::map<uint32_t, uint32_t> column_offsets{{0, 0}};
    const auto input = std::ranges::find_if(stage.inputs(), &proto::StageInput::is_partitioned);
    if (input == stage.inputs().end() || stage.has_segment_output() || !graph.GetProducer(*input).stage->is_merge()) {
        return column_offsets;
    }
    const StageState& merge = graph.GetProducer(*input);
    const uint32_t division_count =
        merge.output_partition_count / graph.GetProducer(merge.stage->inputs(0)).output_partition_count;
    for (const TaskState& task : merge.tasks) {
        column_offsets[task.partitions.begin * division_count] = task.partitions.begin;
    }
    return column_offsets;
}

/// Groups the tasks of a write stage's producer, so that only the last group can be smaller than a segment.
std::vector<PartitionRange> GroupProducerTasks(const TaskGraph& graph, const proto::Stage& stage) {
    std::vector<uint64_t> row_counts;
    for (const TaskState& task : graph.GetProducer(stage.inputs(0)).tasks) {
        uint64_t& row_count = row_counts.emplace_back();
        for (const AttemptPart& part : task.output) {
            row_count += part.units[0].row_count();
        }
    }
    return CoalescePartitions(row_counts, stage.segment_output().segment_row_count() * 3 / 2);
}

/// A SINGLE stage, and a scan of no segments, have no partitions and so get one task.
std::vector<TaskState> CreatePartitionTasks(const StagePlacement& placement) {
    const auto& [query, graph, stage, workers, routes, replica_groups, now] = placement;
    const std::vector<uint64_t> row_counts = CountPartitionRows(query, graph, stage);
    const auto column_offsets = LocateInputPartitions(graph, stage);
    std::vector<TaskState> tasks;
    for (auto position = column_offsets.begin(); position != column_offsets.end();) {
        const auto [begin, column_offset] = *position++;
        const size_t end = position == column_offsets.end() ? row_counts.size() : position->first;
        const auto ranges = stage.has_segment_output()
                                ? GroupProducerTasks(graph, stage)
                                : CoalescePartitions(std::span(row_counts).subspan(begin, end - begin),
                                                     CountBroadcastRows(query, graph, stage), query.row_cost_factor);
        const WorkerList column = routes.ListColumn(column_offset, workers, now);
        const uint64_t seed = ComputeChecksum(query.request_prototype.query_id(), stage.stage_id() + begin);
        auto worker_indexes = DistributeTasks(ranges.size(), ComputeShares(EstimateLoads(column, now)), seed);
        // Any window of consecutive tasks must spread over the workers.
        std::ranges::shuffle(worker_indexes, std::minstd_rand(seed));
        for (size_t index = 0; index < ranges.size(); ++index) {
            tasks.push_back({.partitions = {.begin = begin + ranges[index].begin, .end = begin + ranges[index].end},
                             .preferred_worker = column[worker_indexes[index]]});
        }
    }
    return tasks;
}

}  // namespace

std::vector<TaskState> CreateTasks(const StagePlacement& placement, std::vector<RowGroupReference> row_groups,
                                   std::vector<TaskState> cached_tasks) {
    const auto& [query, graph, stage, workers, routes, replica_groups, now] = placement;
    if (stage.is_merge()) {
        return CreateMergeTasks(placement);
    }
    const ScanTaskLimits limits = ChooseScanTaskLimits(query, stage, CountBroadcastRows(query, graph, stage));
    std::vector<TaskState> scan_tasks;
    if (const ReplicatedScan* scan = query.FindReplicatedScan(stage)) {
        scan_tasks = CreateReplicaTasks(placement, *scan, limits, row_groups);
    }
    if (HasPartitionableUpload(query, stage)) {
        // Each small run of a partition spans all its cluster keys, so it needs all the upload's rows for the
        // partition.
        ColocateSmallRowGroups(row_groups, workers.size());
    }
    if (!row_groups.empty()) {
        std::ranges::move(CreateScanTasks(query, row_groups, limits, workers, HasFixedPlacement(query, stage), now),
                          std::back_inserter(scan_tasks));
    }
    if (&stage != &*query.plan.stages().rbegin()) {
        scan_tasks = AvoidUnresponsiveWorkers(std::move(scan_tasks), placement);
    }
    std::vector<TaskState> tasks = std::move(cached_tasks);
    std::ranges::move(scan_tasks, std::back_inserter(tasks));
    if (tasks.empty()) {
        tasks = CreatePartitionTasks(placement);
    }
    for (TaskState& task : tasks) {
        task.group_index = task.preferred_worker ? routes.GetGroupIndex(*task.preferred_worker) : 0;
    }
    return tasks;
}

std::vector<PartAssignment> AssignAttempt(const TaskState& task, const WorkerList& workers, const QueryRoutes& routes) {
    if (std::ranges::find(workers, task.preferred_worker) != workers.end()) {
        return {{.worker = task.preferred_worker, .row_groups = task.row_groups}};
    }
    if (task.row_groups.empty()) {
        // A substitute from the same group already has most of the connections that the task needs.
        WorkerList group;
        std::ranges::copy_if(workers, std::back_inserter(group),
                             [&](const auto& worker) { return routes.GetGroupIndex(*worker) == task.group_index; });
        const WorkerList& substitutes = group.empty() ? workers : group;
        return {{.worker = substitutes[(task.preferred_worker->GetNameHash() + task.task_index) % substitutes.size()]}};
    }
    // Balancing would send row groups to their third choices, which cache only those of small scans.
    auto placement = PlaceRowGroups(task.row_groups, ListNameHashes(workers), /*shares=*/{});
    std::vector<PartAssignment> assignments;
    for (size_t index = 0; index < workers.size(); ++index) {
        if (!placement[index].empty()) {
            assignments.push_back({.worker = workers[index], .row_groups = std::move(placement[index])});
        }
    }
    return assignments;
}

}  // namespace splitplan
