#include <gmock/gmock.h>

#include "worker/cpu_scheduler.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Runs in virtual time. The parameter scales every cost and duration, which must not change any order.
class RunQueueTest : public testing::TestWithParam<int> {
protected:
    /// Establishes a typical query: a cost of 1 and a service of `time_unit_`.
    RunQueueTest() {
        RunQueue::Group& group = AddQuery("typical");
        PopQuery();
        queue_.ChargeService(group, time_unit_);
        queue_.FinishTask(group, now_);
        now_ += 1s;
    }

    RunQueue::Group& AddQuery(const std::string& name, int age = 0, uint64_t cost = 1, const std::string& user = "") {
        ScheduledTask& task = tasks_[name];
        names_[&task] = name;
        return queue_.AddTask(
            user.empty() ? name : user, name, task,
            {.age = age * time_unit_, .attained_service = time_unit_ / 2, .estimated_cost = cost * GetParam()}, now_);
    }

    /// Returns an empty name if no query can run.
    std::string PopQuery(uint32_t started_task_count = 0) { return names_[queue_.PopTask(started_task_count, now_)]; }

    std::vector<std::string> PopAllQueries() {
        std::vector<std::string> names;
        for (std::string name = PopQuery(); !name.empty(); name = PopQuery()) {
            names.push_back(name);
        }
        return names;
    }

    /// Returns the share of the service that `group`, named "background", attains beside a stream of small queries.
    double MeasureBackgroundShare(RunQueue::Group& group, std::chrono::nanoseconds background_slice) {
        std::chrono::duration<double> background_service{0};
        constexpr int kQueryCount = 20'000;
        for (int index = 0; index < kQueryCount; ++index) {
            RunQueue::Group& small_group = AddQuery(std::to_string(index));
            while (PopQuery() == "background") {
                RunBackgroundSlice(group, background_slice);
                background_service += background_slice;
            }
            queue_.ChargeService(small_group, 1ms);
            queue_.FinishTask(small_group, now_);
        }
        return background_service / (background_service + (kQueryCount * 1ms));
    }

    RunQueue::Group& AddBackgroundQuery() {
        RunQueue::Group& group = AddQuery("background", /*age=*/10'000);
        queue_.ChargeService(group, 1000 * time_unit_);
        return group;
    }

    void RunBackgroundSlice(RunQueue::Group& group, std::chrono::nanoseconds duration) {
        queue_.ChargeService(group, duration);
        queue_.RequeueTask(group, tasks_["background"]);
    }

    const std::chrono::microseconds time_unit_ = GetParam() * 20ms;
    RunQueue queue_{{.max_started_task_count = 4, .large_query_delay_factor = 20, .background_share = 0.05}};
    RunQueue::TimePoint now_;
    std::map<std::string, ScheduledTask> tasks_;
    std::map<const ScheduledTask*, std::string> names_;
};

INSTANTIATE_TEST_SUITE_P(Scales, RunQueueTest, testing::Values(1, 100, 10'000));

TEST_P(RunQueueTest, RunsQueriesOfSimilarSizeInArrivalOrder) {
    AddQuery("second", /*age=*/9, /*cost=*/1);
    AddQuery("first", /*age=*/10, /*cost=*/2);
    AddQuery("fourth", /*age=*/11, /*cost=*/5);
    AddQuery("third", /*age=*/12, /*cost=*/500);
    EXPECT_THAT(PopAllQueries(), ElementsAre("first", "second", "third", "fourth"));
}

TEST_P(RunQueueTest, DelaysLargeQueryByAtMostTheDelayFactor) {
    AddQuery("large", /*age=*/200, /*cost=*/100);
    AddQuery("older", /*age=*/11);
    AddQuery("newer", /*age=*/9);
    EXPECT_THAT(PopAllQueries(), ElementsAre("older", "large", "newer"));
}

TEST_P(RunQueueTest, CorrectsLowEstimateByAttainedService) {
    queue_.ChargeService(AddQuery("underestimated", /*age=*/50), 50 * time_unit_);
    AddQuery("small", /*age=*/10);
    EXPECT_THAT(PopAllQueries(), ElementsAre("small", "underestimated"));
}

TEST_P(RunQueueTest, DelaysLargeQueryFurtherAsItApproachesTheBackground) {
    queue_.ChargeService(AddQuery("very large", /*age=*/300, /*cost=*/100), 48 * time_unit_);
    queue_.ChargeService(AddQuery("large", /*age=*/250, /*cost=*/100), 12 * time_unit_);
    AddQuery("small", /*age=*/10);
    EXPECT_THAT(PopAllQueries(), ElementsAre("large", "small", "very large"));
}

TEST_P(RunQueueTest, GivesBackgroundQueryWithShortSlicesItsShareOfTime) {
    EXPECT_NEAR(MeasureBackgroundShare(AddBackgroundQuery(), 100us), 0.05, 0.003);
}

TEST_P(RunQueueTest, LimitsBackgroundQueryWithLongSlicesToItsShareOfTime) {
    EXPECT_NEAR(MeasureBackgroundShare(AddBackgroundQuery(), 40ms), 0.05, 0.003);
}

TEST_P(RunQueueTest, DoesNotCountIdleTimeTowardsTheBackgroundShare) {
    RunQueue::Group& group = AddBackgroundQuery();
    for (int index = 0; index < 10'000; ++index) {
        ASSERT_EQ(PopQuery(), "background");
        RunBackgroundSlice(group, 10ms);
    }
    EXPECT_NEAR(MeasureBackgroundShare(group, 10ms), 0.05, 0.003);
}

TEST_P(RunQueueTest, RestoresPriorityOfUserWhoseOtherQueriesWereRemoved) {
    std::vector<RunQueue::Group*> groups;
    groups.reserve(100);
    for (int index = 0; index < 100; ++index) {
        groups.push_back(&AddQuery(std::to_string(index), /*age=*/0, /*cost=*/1, "alice"));
    }
    AddQuery("alice", /*age=*/2);
    AddQuery("bob", /*age=*/1);
    queue_.RemoveTasksIf([&](ScheduledTask* task) { return names_[task] != "alice" && names_[task] != "bob"; });
    for (RunQueue::Group* group : groups) {
        queue_.FinishTask(*group, now_);
    }
    now_ += 1s;
    EXPECT_THAT(PopAllQueries(), ElementsAre("alice", "bob"));
}

TEST_P(RunQueueTest, DelaysUserWithMoreQueriesThanThereAreUsers) {
    for (int index = 0; index < 100; ++index) {
        AddQuery(std::to_string(index), /*age=*/40, /*cost=*/1, "alice");
    }
    AddQuery("bob", /*age=*/1);
    EXPECT_EQ(PopQuery(), "bob");
}

TEST_P(RunQueueTest, ReservesStartedTaskSlotsForSmallQueries) {
    AddQuery("large", /*age=*/1000, /*cost=*/100);
    EXPECT_EQ(PopQuery(2), "");
    AddQuery("small");
    EXPECT_EQ(PopQuery(4), "");
    EXPECT_EQ(PopQuery(3), "small");
    EXPECT_EQ(PopQuery(1), "large");
}

TEST_P(RunQueueTest, StartsNewQueryAtOnceWhereTypicalQueriesTakeMinutes) {
    RunQueue::Group& finished_group = AddQuery("finished");
    PopQuery();
    queue_.ChargeService(finished_group, 10'000 * time_unit_);
    queue_.FinishTask(finished_group, now_);
    now_ += 1s;
    queue_.ChargeService(AddQuery("running", /*age=*/5000), 5000 * time_unit_);
    AddQuery("new", /*age=*/1);
    EXPECT_THAT(PopAllQueries(), ElementsAre("new", "running"));
}

}  // namespace
}  // namespace splitplan
