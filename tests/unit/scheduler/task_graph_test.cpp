#include "scheduler/task_graph.hpp"

#include <gmock/gmock.h>

namespace splitplan {
namespace {

using testing::ElementsAre;

/// Tasks 0 to 2 are running, each with its index as attempt_id.
class MergedAttemptsTest : public testing::Test {
public:
    MergedAttemptsTest() {
        TaskGraph::AddTasks(stage, std::vector<TaskState>(3));
        merged_result.add_units()->set_row_count(10);
        for (TaskState& task : stage.tasks) {
            TaskGraph::AddAttempt(stage, task, {.parts = {{.attempt_id = task.task_index}}});
            proto::AttemptReference& attempt = *merged_result.add_merged_attempts();
            attempt.set_task_index(task.task_index);
            attempt.set_attempt_id(task.task_index);
        }
    }

    static proto::StagePlan MakePlan() {
        proto::StagePlan single_stage_plan;
        single_stage_plan.add_stages();
        return single_stage_plan;
    }

    proto::StagePlan plan = MakePlan();
    TaskGraph graph{plan, {1}, {.abandon_attempt = [](uint32_t) {}}};
    StageState& stage = graph.GetStages().front();
    proto::TaskResult merged_result;
};

TEST_F(MergedAttemptsTest, ReplaceTheOutputOfACommittedHedge) {
    TaskGraph::AddAttempt(stage, stage.tasks[1], {.parts = {{.attempt_id = 7}}});
    proto::TaskResult hedge_result;
    hedge_result.set_attempt_id(7);
    hedge_result.add_units()->set_row_count(4);
    graph.FinishPart(stage, stage.tasks[1], hedge_result, {});

    graph.FinishMergedAttempts(stage, merged_result, {});
    EXPECT_EQ(stage.committed_row_count, 10);
    EXPECT_TRUE(stage.IsComplete());
    EXPECT_TRUE(stage.tasks[1].output.front().units.empty());
}

TEST_F(MergedAttemptsTest, AreDiscardedIfNoneIsRunning) {
    for (TaskState& task : stage.tasks) {
        graph.FailAttempt(stage, task, task.task_index);
    }
    graph.FinishMergedAttempts(stage, merged_result, {});
    EXPECT_THAT(stage.pending_task_indexes, ElementsAre(0, 1, 2));
}

TEST_F(MergedAttemptsTest, AreWithdrawnTogether) {
    merged_result.mutable_units(0)->set_worker_address("relay");
    graph.FinishMergedAttempts(stage, merged_result, {});
    ASSERT_TRUE(stage.IsComplete());

    graph.DiscardLostOutput([](const StageState&, const AttemptPart& part) { return part.attempt_id == 2; });
    EXPECT_EQ(stage.committed_row_count, 0);
    EXPECT_THAT(stage.pending_task_indexes, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace splitplan
