#include "coordinator/scheduler/merge_stages.hpp"

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

/// More partitions, unless memory requires them, cost more in small batches and fetches than they gain in parallelism.
constexpr uint32_t kMaxFlatShuffleParallelism = 96;
/// Without the second hop, the consumer of a shuffle has at most one task per column.
constexpr uint64_t kMaxSingleHopRowsPerPartition = 1'000'000;
// Each partition costs a call to every group, so their number follows the estimated rows. The minima allow for an
// estimate that is far too low. Memory needs can still raise the partition count above the maximum.
constexpr uint64_t kEstimatedRowsPerPartition = 500'000;
constexpr uint64_t kMinShuffleParallelism = 64;
constexpr uint64_t kMaxShuffleParallelism = 256;
constexpr uint64_t kMinSingleHopPartitionCount = 8;

uint32_t ChooseShuffleParallelism(const proto::StagePlan& plan) {
    uint64_t row_count = 0;
    for (const proto::Stage& stage : plan.stages()) {
        if (!stage.partition_column_indexes().empty()) {
            row_count = std::max(row_count, stage.estimated_row_count());
        }
    }
    return std::clamp(row_count / kEstimatedRowsPerPartition, kMinShuffleParallelism, kMaxShuffleParallelism);
}

}  // namespace

std::vector<uint32_t> ChooseHopPartitionCounts(const ExecutableQuery& query, const WorkerGrid* grid,
                                               uint32_t cluster_thread_count) {
    if (grid == nullptr) {
        return ChoosePartitionCounts(query, std::min(cluster_thread_count, kMaxFlatShuffleParallelism));
    }
    auto partition_counts =
        ChoosePartitionCounts(query, std::min(cluster_thread_count, ChooseShuffleParallelism(query.plan)));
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
                  const proto::Stage& stage) {
    if (!stage.is_merge() || IsCopartitioned(query.plan, stage)) {
        return false;
    }
    const StageState& producer = graph.GetProducer(stage.inputs(0));
    if (!stage.partition_column_indexes().empty() &&
        producer.committed_row_count * query.row_cost_factor / producer.output_partition_count >
            kMaxSingleHopRowsPerPartition) {
        return false;
    }
    return std::ranges::all_of(producer.tasks | std::views::transform(&TaskState::output) | std::views::join,
                               [&](const AttemptPart& part) {
                                   return !part.has_retained_units || routes.SelectRelay(part.worker) == part.worker;
                               });
}

}  // namespace splitplan
