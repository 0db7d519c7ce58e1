#include "scheduler/stage_chains.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// The results of a chain share one message.
constexpr size_t kMaxChainLength = 16;

/// Returns the stage that can follow `producer` in a call, or nullptr.
///
/// A chained consumer reads the attempt in its own call, while another attempt can be the committed one. So it must be
/// the only consumer, and if the two can differ, it must be the last stage, whose output is delivered whole.
const StageState* FindChainableConsumer(const TaskGraph& graph, const proto::Stage& producer) {
    const auto reads_producer = [&](const StageState& stage) {
        return std::ranges::any_of(stage.stage->inputs(), [&](const proto::StageInput& input) {
            return input.has_producer_stage_id() && input.producer_stage_id() == producer.stage_id();
        });
    };
    const auto& stages = graph.GetStages();
    const auto consumer = std::ranges::find_if(stages, reads_producer);
    // An unexpected row count can replace the consumer.
    const bool is_chainable =
        consumer != stages.end() && std::none_of(std::next(consumer), stages.end(), reads_producer) &&
        consumer->stage->parallelism() == proto::Stage::SINGLE && consumer->tasks.empty() &&
        !producer.has_expected_row_count() && (IsRepeatable(producer) || std::next(consumer) == stages.end());
    return is_chainable ? &*consumer : nullptr;
}

}  // namespace

bool CanStartChain(const ExecutableQuery& query, const TaskGraph& graph, const StageState& stage) {
    return query.chains_stages && !query.plan.uses_relays() && stage.tasks.size() == 1 && stage.HasAllTasks() &&
           !stage.tasks[0].has_started && FindChainableConsumer(graph, *stage.stage) != nullptr;
}

std::vector<uint32_t> FindStageChain(const TaskGraph& graph, const std::set<uint32_t>& head_ids) {
    std::set<uint32_t> chain_ids;
    std::set<uint32_t> available_ids = head_ids;
    // A consumer has a greater id than its producers, so the iteration reaches those that it inserts.
    for (const uint32_t stage_id : available_ids) {
        const StageState* consumer = FindChainableConsumer(graph, *graph.GetStages()[stage_id].stage);
        if (consumer == nullptr) {
            continue;
        }
        std::set<uint32_t> new_ids{consumer->stage->stage_id()};
        const auto is_available = [&](const proto::StageInput& input) {
            if (!input.has_producer_stage_id() || graph.GetProducer(input).IsComplete()) {
                return !input.is_partitioned();
            }
            new_ids.insert(input.producer_stage_id());
            return !input.is_partitioned() && available_ids.contains(input.producer_stage_id()) &&
                   FindChainableConsumer(graph, *graph.GetProducer(input).stage) == consumer;
        };
        if (std::ranges::all_of(consumer->stage->inputs(), is_available) &&
            chain_ids.size() + new_ids.size() <= kMaxChainLength) {
            available_ids.insert(consumer->stage->stage_id());
            chain_ids.merge(new_ids);
        }
    }
    return {chain_ids.begin(), chain_ids.end()};
}

}  // namespace splitplan
