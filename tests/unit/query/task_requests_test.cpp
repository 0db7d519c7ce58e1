#include "query/task_requests.hpp"

#include <gmock/gmock.h>

namespace splitplan {
namespace {

TEST(BuildTaskTest, FirstMergeGroupReadsTheGroupsWithoutMergeTasks) {
    proto::StagePlan plan;
    plan.add_stages();
    proto::Stage& merge = *plan.add_stages();
    merge.set_stage_id(1);
    merge.set_is_merge(true);
    proto::StageInput& input = *merge.add_inputs();
    input.set_producer_stage_id(0);
    input.set_is_partitioned(true);
    TaskGraph graph(plan, {1, 1}, {});
    for (uint32_t group_index = 0; group_index < 4; ++group_index) {
        TaskState scan_task{.group_index = group_index, .output = std::vector<AttemptPart>(1)};
        scan_task.output[0].units.Add()->set_row_count(10 + group_index);
        TaskGraph::AddTasks(graph.GetStages()[0], {scan_task});
    }
    for (const uint32_t group_index : {1, 2}) {
        TaskGraph::AddTasks(graph.GetStages()[1], {{.partitions = {.begin = 0, .end = 1}, .group_index = group_index}});
    }

    const auto list_row_counts = [&](size_t task_index) {
        const proto::Task task =
            BuildTask(graph, merge, {.task = &graph.GetStages()[1].tasks[task_index], .is_retry = true});
        std::vector<uint64_t> row_counts;
        for (const proto::Unit& unit : task.partitioned_inputs(0).units()) {
            row_counts.push_back(unit.row_count());
        }
        return row_counts;
    };
    EXPECT_THAT(list_row_counts(0), testing::ElementsAre(10, 11, 13));
    EXPECT_THAT(list_row_counts(1), testing::ElementsAre(12));
}

}  // namespace
}  // namespace splitplan
