#include "scheduler/merge_stages.hpp"

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

/// Without the second hop, the consumer of a shuffle has at most one task per column.
constexpr uint64_t kMaxSingleHopRowsPerPartition = 1'000'000;
constexpr uint64_t kMinSingleHopPartitionCount = 8;
/// Amortizes the fixed cost of a fetch and its units; see journal/large-joins.md.
constexpr uint64_t kMinRowsPerFetch = 50'000;
/// Allows for an estimate that is far too low.
constexpr uint64_t kMinShuffleParallelism = 64;

/// Returns the number of partitions that the largest shuffle of `plan` pays for. Memory needs can raise it.
uint64_t ChooseShuffleParallelism(const proto::StagePlan& plan, uint64_t fetches_per_partition) {
    uint64_t row_count = 0;
    for (const proto::Stage& stage : plan.stages()) {
        if (!stage.partition_column_indexes().empty()) {
            row_count = std::max(row_count, stage.estimated_row_count());
        }
    }
    return std::max(row_count / (fetches_per_partition * kMinRowsPerFetch), kMinShuffleParallelism);
}

}  // namespace

std::vector<uint32_t> ChooseHopPartitionCounts(const ExecutableQuery& query, const WorkerGrid* grid,
                                               const WorkerList& workers) {
    const uint64_t fetches_per_partition =
        grid != nullptr ? grid->GetGroupCount() + grid->GetColumnCount() : workers.size();
    auto partition_counts = ChoosePartitionCounts(
        query, std::min<uint64_t>(CountThreads(workers), ChooseShuffleParallelism(query.plan, fetches_per_partition)));
    if (grid == nullptr) {
        return partition_counts;
    }
    for (const proto::Stage& stage : query.plan.stages() | std::views::filter(&proto::Stage::is_merge)) {
        uint32_t& count = partition_counts[stage.stage_id()];
        // A join always takes both hops, and fewer columns need fewer calls.
        const uint64_t single_hop_count =
            std::max(stage.estimated_row_count() / kMaxSingleHopRowsPerPartition, kMinSingleHopPartitionCount);
        const uint32_t column_count = IsCopartitioned(query.plan, stage) ? count / grid->GetGroupCount()
                                                                         : std::min<uint64_t>(count, single_hop_count);
        const uint32_t first_hop_count = std::clamp(column_count, 1U, grid->GetColumnCount());
        partition_counts[stage.stage_id() - 1] = first_hop_count;
        count = (count + first_hop_count - 1) / first_hop_count * first_hop_count;
    }
    return partition_counts;
}

bool IsCopartitioned(const proto::StagePlan& plan, const proto::Stage& stage) {
    return std::ranges::any_of(plan.stages(), [&](const proto::Stage& consumer) {
        auto inputs = consumer.inputs() | std::views::filter(&proto::StageInput::is_partitioned);
        return std::ranges::distance(inputs) > 1 &&
               std::ranges::count(inputs, stage.stage_id(), &proto::StageInput::producer_stage_id) > 0;
    });
}

const proto::Stage* FindRelayMergeStage(const proto::StagePlan& plan, const proto::Stage& stage) {
    const auto next_stage = plan.stages().begin() + stage.stage_id() + 1;
    // A stage with a row limit must report each task's rows at once.
    if (next_stage == plan.stages().end() || !next_stage->is_merge() || stage.has_row_limit() ||
        IsCopartitioned(plan, *next_stage)) {
        return nullptr;
    }
    // Merged output counts as output of `stage`, so it must be as repeatable.
    return stage.is_deterministic() && !next_stage->is_deterministic() ? nullptr : &*next_stage;
}

bool CanSkipStage(const ExecutableQuery& query, const TaskGraph& graph, const QueryRoutes& routes,
                  const proto::Stage& stage, SchedulerTime now) {
    if (!stage.is_merge() || IsCopartitioned(query.plan, stage)) {
        return false;
    }
    const StageState& producer = graph.GetProducer(stage.inputs(0));
    if (!stage.partition_column_indexes().empty() &&
        producer.committed_row_count * query.row_cost_factor / producer.output_partition_count >
            kMaxSingleHopRowsPerPartition) {
        return false;
    }
    return std::ranges::all_of(
        producer.tasks | std::views::transform(&TaskState::output) | std::views::join, [&](const AttemptPart& part) {
            return !part.has_retained_units || routes.SelectRelay(part.worker, now) == part.worker;
        });
}

}  // namespace splitplan
