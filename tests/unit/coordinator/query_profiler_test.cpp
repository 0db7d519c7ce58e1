#include "coordinator/query_profiler.hpp"

#include <gtest/gtest.h>

#include <format>

namespace splitplan {
namespace {

/// Stage 1 reads stage 0, and the execution starts at 1,000 microseconds.
class StageTailTest : public testing::Test {
protected:
    StageTailTest() {
        proto::StagePlan plan;
        plan.add_stages();
        proto::Stage& consumer = *plan.add_stages();
        consumer.set_stage_id(1);
        consumer.add_inputs()->set_producer_stage_id(0);
        profiler_.StartExecution(plan, 1, GetTime(1000));
    }

    static QueryProfiler::Clock::time_point GetTime(uint64_t microseconds) {
        return QueryProfiler::Clock::time_point(std::chrono::microseconds(microseconds));
    }

    static proto::TaskProfile CreateTask(uint32_t attempt_id, const std::string& worker,
                                         uint64_t elapsed_microseconds) {
        proto::TaskProfile task;
        task.set_attempt_id(attempt_id);
        task.set_worker(worker);
        task.set_elapsed_microseconds(elapsed_microseconds);
        task.set_cpu_microseconds(10);
        return task;
    }

    void RunTask(const proto::TaskProfile& task, uint64_t dispatch_time, uint64_t arrival_time) {
        profiler_.RecordDispatch(task.stage_id(), task.attempt_id(), GetTime(dispatch_time));
        profiler_.RecordTask(task, GetTime(arrival_time));
    }

    proto::StageProfile BuildStage(int stage_id) { return profiler_.BuildProfile(GetTime(100'000)).stages(stage_id); }

    QueryProfiler profiler_{GetTime(0)};
};

TEST_F(StageTailTest, ResultsThatArriveTogetherKeepTheirFinishTimes) {
    for (uint32_t index = 20; index > 0; --index) {
        RunTask(CreateTask(index, std::format("worker-{}", index), 100ULL * index), 1000, 5000);
    }
    const proto::StageTail tail = BuildStage(0).tail();
    EXPECT_EQ(tail.worker_count(), 20);
    EXPECT_EQ(tail.half_microseconds(), 1000);
    EXPECT_EQ(tail.p90_microseconds(), 1800);
    EXPECT_EQ(tail.last_microseconds(), 2000);
    EXPECT_EQ(tail.last_worker(), "worker-20");
    EXPECT_EQ(tail.last_task().delivery_microseconds(), 2000);
}

TEST_F(StageTailTest, LastTaskOfLastWorkerAccountsForTheStage) {
    RunTask(CreateTask(0, "idle", 50), 1000, 1100);
    RunTask(CreateTask(1, "busy", 70), 1000, 1100);
    proto::TaskProfile retry = CreateTask(2, "busy", 900);
    retry.set_queueing_microseconds(500);
    retry.set_io_microseconds(200);
    retry.set_cpu_microseconds(120);
    RunTask(retry, 3000, 3940);
    const proto::StageTail tail = BuildStage(0).tail();
    EXPECT_EQ(tail.half_microseconds(), 50);
    EXPECT_EQ(tail.last_microseconds(), 2900);
    EXPECT_EQ(tail.last_worker_task_count(), 2);
    EXPECT_EQ(tail.last_worker_cpu_microseconds(), 130);
    EXPECT_EQ(tail.median_worker_cpu_microseconds(), 10);
    EXPECT_EQ(tail.last_task().dispatch_microseconds(), 2000);
    EXPECT_EQ(tail.last_task().queueing_microseconds(), 500);
    EXPECT_EQ(tail.last_task().io_microseconds(), 200);
    EXPECT_EQ(tail.last_task().cpu_microseconds(), 120);
    EXPECT_EQ(tail.last_task().suspension_microseconds(), 80);
    EXPECT_EQ(tail.last_task().delivery_microseconds(), 40);
}

TEST_F(StageTailTest, TaskThatPrecedesItsStageIsCutAtTheStart) {
    proto::TaskProfile merge = CreateTask(0, "relay", 800);
    merge.set_stage_id(1);
    merge.set_io_microseconds(700);
    RunTask(CreateTask(0, "producer", 900), 1000, 2000);
    profiler_.RecordTask(merge, GetTime(2100));
    const proto::StageTail tail = BuildStage(1).tail();
    EXPECT_EQ(tail.last_microseconds(), 100);
    EXPECT_EQ(tail.last_task().cpu_microseconds(), 10);
    EXPECT_EQ(tail.last_task().io_microseconds(), 90);
    EXPECT_EQ(tail.last_task().suspension_microseconds(), 0);
    EXPECT_EQ(tail.last_task().delivery_microseconds(), 0);
}

TEST_F(StageTailTest, StageWithoutResultsHasNoTail) {
    profiler_.RecordDispatch(0, 0, GetTime(1000));
    profiler_.RecordDispatch(7, 1, GetTime(1000));
    EXPECT_FALSE(BuildStage(0).has_tail());
}

}  // namespace
}  // namespace splitplan
