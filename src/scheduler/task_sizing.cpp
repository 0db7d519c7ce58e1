#include "scheduler/task_sizing.hpp"

#include <algorithm>
#include <cmath>
namespace splitplan {
namespace {

// The cost model; see journal/task-sizing.md.
constexpr double kIndexedKeyNanoseconds = 0.5;  ///< Per row of a scan with a key filter on the first cluster column.
constexpr double kTestedKeyNanoseconds = 2;     ///< Per row of a scan with other key filters.
constexpr double kSelectedRowNanoseconds = 5;
constexpr double kOutputRowNanoseconds = 30;
constexpr uint64_t kHashBuildRowsPerMillisecond = 50'000;
constexpr uint64_t kTaskStartMilliseconds = 1;
constexpr uint64_t kMinWorkPerFixedCost = 4;
/// Bounds the time to the first rows, and the work beyond a LIMIT.
constexpr uint64_t kMaxIncrementalTaskMilliseconds = 25;
constexpr uint64_t kMaxTasksPerThread = 64;
constexpr uint32_t kMaxSliceCount = 8;  ///< Each slice repeats the cost of opening its row groups.
constexpr double kMaxAggregatedShare = 0.25;
/// Behind queries of its own size, a scan on fewer threads still waits at least this many times as long as it runs.
constexpr double kMinWaitPerRunTime = 4;

constexpr uint64_t kSourceRowsPerPartition = 500'000;
/// Up to this many partitions, those of a task cost too little to save on them.
constexpr uint64_t kFewPartitionCount = 16;
constexpr uint64_t kMaxEstimatedRowsPerPartition = 4'000'000;
/// A join does not hold these rows, so this bounds only the duration of a task.
constexpr uint64_t kMaxProbeRowsPerPartition = 256'000'000;
/// Each partition is a unit of every producer task. Beyond this many and one per thread, spilling costs less.
constexpr uint64_t kMaxMemoryPartitionCount = 512;
constexpr uint64_t kMinRowsPerPartitionTask = 50'000;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
    return (dividend / divisor) + (dividend % divisor == 0 ? 0 : 1);
}

/// `output_share` is the number of output rows per scanned row.
uint64_t EstimateRowsPerMillisecond(const ExecutableQuery& query, const proto::StageScan& scan, double output_share) {
    double nanoseconds = kSelectedRowNanoseconds;
    if (!scan.key_filters().empty()) {
        const auto& cluster_columns = scan.table().cluster_column_ids();
        const bool is_indexed = !cluster_columns.empty() && std::ranges::count(scan.key_filters(), cluster_columns[0],
                                                                               &proto::KeyFilter::column_id) > 0;
        nanoseconds = std::max(nanoseconds * scan.estimated_key_selectivity(),
                               is_indexed ? kIndexedKeyNanoseconds : kTestedKeyNanoseconds);
    }
    return DivideRoundingUp(std::lround(1e6 / (nanoseconds + (kOutputRowNanoseconds * output_share))),
                            query.row_cost_factor);
}

/// Returns true if `stage` reads the first cluster column, joins nothing, and shuffles partial results.
bool CanAggregateByClusterKey(const proto::Stage& stage) {
    const auto& cluster_columns = stage.scan().table().cluster_column_ids();
    return stage.is_partial() && !stage.partition_column_indexes().empty() && stage.inputs().empty() &&
           !cluster_columns.empty() && std::ranges::count(stage.scan().column_ids(), cluster_columns[0]) > 0;
}

/// Returns, for each stage, the row count of the largest scan or upload in its lineage.
std::vector<uint64_t> CountSourceRows(const ExecutableQuery& query) {
    std::vector<uint64_t> source_row_counts;
    for (const proto::Stage& stage : query.plan.stages()) {
        uint64_t row_count = query.stage_segments[stage.stage_id()].GetRowCount();
        for (const proto::StageInput& input : stage.inputs()) {
            row_count = std::max(row_count, input.has_upload_digest()
                                                ? query.uploads_by_digest.at(input.upload_digest()).row_count()
                                                : source_row_counts.at(input.producer_stage_id()));
        }
        source_row_counts.push_back(row_count);
    }
    return source_row_counts;
}

/// Raises the counts of the partitioned inputs of `consumer` to their maximum. Returns true if any count changed.
bool EqualizePartitionCounts(const proto::Stage& consumer, std::vector<uint32_t>& partition_counts) {
    uint32_t max_count = 0;
    for (const proto::StageInput& input : consumer.inputs()) {
        if (input.is_partitioned()) {
            max_count = std::max(max_count, partition_counts[input.producer_stage_id()]);
        }
    }
    bool has_changed = false;
    for (const proto::StageInput& input : consumer.inputs()) {
        if (input.is_partitioned()) {
            has_changed |= std::exchange(partition_counts[input.producer_stage_id()], max_count) != max_count;
        }
    }
    return has_changed;
}

}  // namespace

ScanTaskLimits ChooseScanTaskLimits(const ExecutableQuery& query, const proto::Stage& stage,
                                    uint64_t broadcast_row_count) {
    const SegmentCover& segments = query.stage_segments[stage.stage_id()];
    const uint64_t batch_count = 1 + (segments.GetSegmentCount() / query.batch_segment_count);
    const double output_share = std::min(
        1.0, static_cast<double>(stage.estimated_row_count()) / static_cast<double>(segments.GetRowCount() + 1));
    // Units that stream to the client, or that a LIMIT bounds, do not accumulate on the coordinator.
    const bool is_incremental = stage.has_row_limit() || std::cmp_equal(stage.stage_id() + 1, query.plan.stages_size());
    // Tasks usually share the index of a broadcast, so the cost of building it limits only the tasks per thread.
    const uint64_t min_milliseconds = kMinWorkPerFixedCost * kTaskStartMilliseconds;
    const uint64_t max_milliseconds = std::max(
        is_incremental ? kMaxIncrementalTaskMilliseconds : query.max_task_milliseconds,
        2 * kMinWorkPerFixedCost * (kTaskStartMilliseconds + (broadcast_row_count / kHashBuildRowsPerMillisecond)));
    // The output spreads a scan over more threads, but adds no further tasks, which would aggregate less.
    return {.min_weight = min_milliseconds * EstimateRowsPerMillisecond(query, stage.scan(), output_share),
            .max_weight = max_milliseconds * EstimateRowsPerMillisecond(query, stage.scan(), /*output_share=*/0),
            .max_tasks_per_thread = is_incremental ? UINT32_MAX : DivideRoundingUp(kMaxTasksPerThread, batch_count),
            .max_slice_count = query.plan.uses_relays() || stage.has_row_limit() ? 1 : kMaxSliceCount,
            .prefers_slices = output_share <= kMaxAggregatedShare && CanAggregateByClusterKey(stage)};
}

std::chrono::duration<double> EstimateScanTime(const ExecutableQuery& query, const proto::Stage& stage,
                                               uint64_t row_count, uint64_t row_group_count) {
    constexpr std::chrono::microseconds kRowGroupOpenTime{50};
    const uint64_t min_weight = ChooseScanTaskLimits(query, stage, /*broadcast_row_count=*/0).min_weight;
    return (std::chrono::milliseconds(kMinWorkPerFixedCost * kTaskStartMilliseconds) *
            (static_cast<double>(row_count) / static_cast<double>(min_weight))) +
           (kRowGroupOpenTime * row_group_count * query.row_cost_factor);
}

bool HasFixedPlacement(const ExecutableQuery& query, const proto::Stage& stage) {
    return std::cmp_equal(stage.stage_id() + 1, query.plan.stages_size()) || stage.has_broadcast_table_id();
}

bool IsPartitionableUpload(const ExecutableQuery& query, const proto::StageInput& input) {
    constexpr uint64_t kMinRowCount = 250'000;
    return !input.join_keys().empty() &&
           query.uploads_by_digest.at(input.upload_digest()).row_count() >= kMinRowCount / query.row_cost_factor;
}

bool HasPartitionableUpload(const ExecutableQuery& query, const proto::Stage& stage) {
    return std::ranges::any_of(stage.inputs(), std::bind_front(IsPartitionableUpload, std::cref(query)));
}

uint32_t ChooseParallelism(uint32_t thread_count, double backlog) {
    return static_cast<uint32_t>(std::ceil(thread_count / std::max(1.0, backlog / kMinWaitPerRunTime)));
}

uint32_t ChooseSliceCount(std::span<const RowGroupReference> row_groups, uint32_t thread_count,
                          const ScanTaskLimits& limits) {
    uint64_t row_count = 0;
    for (const RowGroupReference& row_group : row_groups) {
        row_count += row_group.row_count;
    }
    const uint64_t task_count = std::min<uint64_t>(row_count / limits.min_weight, thread_count);
    return std::clamp<uint64_t>(task_count / (limits.prefers_slices ? 1 : std::max<size_t>(1, row_groups.size())), 1,
                                limits.max_slice_count);
}

std::vector<std::vector<RowGroupReference>> DivideRowGroups(std::span<const RowGroupReference> row_groups,
                                                            uint32_t thread_count, const ScanTaskLimits& limits,
                                                            uint32_t slice_count) {
    const uint64_t total_weight = SumScanWeights(row_groups);
    uint64_t task_count =
        std::clamp<uint64_t>(total_weight / slice_count / limits.min_weight, 1, thread_count / slice_count);
    // A multiple of the thread count keeps every thread busy until the end.
    task_count *= std::clamp<uint64_t>(DivideRoundingUp(total_weight, task_count * slice_count * limits.max_weight), 1,
                                       limits.max_tasks_per_thread);
    const uint64_t task_weight = std::max<uint64_t>(1, DivideRoundingUp(total_weight, task_count));

    std::vector<std::vector<RowGroupReference>> tasks(task_count);
    uint64_t preceding_weight = 0;
    for (const RowGroupReference& row_group : row_groups) {
        const uint64_t weight = GetScanWeight(row_group);
        tasks[(preceding_weight + (weight / 2)) / task_weight].push_back(row_group);
        preceding_weight += weight;
    }
    std::erase_if(tasks, [](const auto& task) { return task.empty(); });
    return tasks;
}

std::vector<uint32_t> ChoosePartitionCounts(const ExecutableQuery& query, uint32_t cluster_thread_count) {
    const std::vector<uint64_t> source_row_counts = CountSourceRows(query);
    std::vector<uint32_t> partition_counts;
    for (const proto::Stage& stage : query.plan.stages()) {
        // Parallelism follows the sources, not the estimate: CoalescePartitions corrects a count that is too high.
        const uint64_t source_row_count = source_row_counts[stage.stage_id()] * query.row_cost_factor;
        const uint64_t source_count =
            std::max(source_row_count / kSourceRowsPerPartition,
                     std::min(source_row_count / kMinRowsPerPartitionTask, kFewPartitionCount));
        const uint64_t memory_count = std::min(
            kMaxMemoryPartitionCount,
            DivideRoundingUp(stage.estimated_row_count(),
                             stage.is_probe_input() ? kMaxProbeRowsPerPartition : kMaxEstimatedRowsPerPartition));
        const uint64_t count = std::min(source_count, std::max<uint64_t>(cluster_thread_count, memory_count));
        partition_counts.push_back(stage.partition_column_indexes().empty() ? 1 : std::max<uint64_t>(count, 1));
    }
    while (std::ranges::any_of(query.plan.stages(), [&](const proto::Stage& stage) {
        return EqualizePartitionCounts(stage, partition_counts);
    })) {
    }
    return partition_counts;
}

std::vector<PartitionRange> CoalescePartitions(std::span<const uint64_t> partition_row_counts,
                                               uint64_t broadcast_row_count, uint64_t row_cost_factor) {
    std::vector<PartitionRange> ranges(1);
    uint64_t task_row_count = 0;
    for (const uint64_t row_count : partition_row_counts) {
        if (row_count > 0 && task_row_count * row_cost_factor >= kMinRowsPerPartitionTask + broadcast_row_count) {
            ranges.push_back({.begin = ranges.back().end, .end = ranges.back().end});
            task_row_count = 0;
        }
        ++ranges.back().end;
        task_row_count += row_count;
    }
    return ranges;
}

}  // namespace splitplan
