#include "scheduler/stage_chains.hpp"

#include <gmock/gmock.h>

namespace splitplan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Stage i reads the stages `producer_ids[i]`. A stage without producers is a scan, and any other is SINGLE.
proto::StagePlan MakeChainPlan(const std::vector<std::vector<uint32_t>>& producer_ids) {
    proto::StagePlan plan;
    for (const std::vector<uint32_t>& stage_ids : producer_ids) {
        proto::Stage& stage = *plan.add_stages();
        stage.set_stage_id(plan.stages_size() - 1);
        stage.set_is_deterministic(true);
        stage.set_parallelism(stage_ids.empty() ? proto::Stage::SPLITS : proto::Stage::SINGLE);
        for (const uint32_t stage_id : stage_ids) {
            stage.add_inputs()->set_producer_stage_id(stage_id);
        }
    }
    return plan;
}

std::vector<uint32_t> FindChain(const proto::StagePlan& plan, const std::set<uint32_t>& head_ids) {
    return FindStageChain(TaskGraph(plan, std::vector<uint32_t>(plan.stages_size(), 1), {}), head_ids);
}

TEST(StageChainsTest, ChainsOnlyConsumersWhoseProducersShareTheWorker) {
    const proto::StagePlan plan = MakeChainPlan({{}, {0}, {}, {1, 2}});
    EXPECT_THAT(FindChain(plan, {0, 2}), ElementsAre(0, 1, 2, 3));
    EXPECT_THAT(FindChain(plan, {0}), ElementsAre(0, 1));
    EXPECT_THAT(FindChain(plan, {2}), IsEmpty());
}

TEST(StageChainsTest, EndsAtAnOutputWithSeveralConsumers) {
    EXPECT_THAT(FindChain(MakeChainPlan({{}, {0}, {1}, {1, 2}}), {0}), ElementsAre(0, 1));
}

TEST(StageChainsTest, OnlyTheLastStageFollowsANondeterministicOne) {
    proto::StagePlan plan = MakeChainPlan({{}, {0}, {1}});
    plan.mutable_stages(1)->set_is_deterministic(false);
    EXPECT_THAT(FindChain(plan, {0}), ElementsAre(0, 1, 2));
    plan.mutable_stages(0)->set_is_deterministic(false);
    EXPECT_THAT(FindChain(plan, {0}), IsEmpty());
}

}  // namespace
}  // namespace splitplan
