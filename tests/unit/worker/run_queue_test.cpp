#include <gmock/gmock.h>

#include "worker/cpu_scheduler.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Runs in virtual time. The parameter scales every duration, which must not change any order.
class RunQueueTest : public testing::TestWithParam<int> {
protected:
    /// Establishes a threshold of twice `time_unit_`.
    RunQueueTest() { FinishQueries("typical", 3000, /*service=*/0.5); }

    /// `age` and `service` are multiples of `time_unit_`.
    RunQueue::Group& AddQuery(const std::string& name, int age = 0, double service = 0.5,
                              const std::string& user = "") {
        ScheduledTask& task = tasks_[name];
        names_[&task] = name;
        const auto attained_service = std::chrono::duration_cast<std::chrono::microseconds>(service * time_unit_);
        return queue_.AddTask(user.empty() ? name : user, name, task,
                              {.age = age * time_unit_, .attained_service = attained_service}, now_);
    }

    /// Adds `task_count` running tasks to a query, which must have the highest priority.
    RunQueue::Group& StartTasks(const std::string& name, int task_count, double service = 0.5) {
        RunQueue::Group* group = nullptr;
        for (int index = 0; index < task_count; ++index) {
            group = &AddQuery(name, /*age=*/0, service);
            EXPECT_EQ(PopQuery(), name);
            queue_.StartTask(*group);
        }
        return *group;
    }

    void FinishQueries(const std::string& name_prefix, int query_count, double service) {
        for (int index = 0; index < query_count; ++index) {
            queue_.FinishTask(StartTasks(name_prefix + std::to_string(index), 1, service), now_);
        }
        now_ += 1min;
    }

    /// Returns an empty name if no query can run.
    std::string PopQuery() { return names_[queue_.PopTask(now_)]; }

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
            queue_.StartTask(small_group);
            queue_.ChargeService(small_group, 1ms);
            queue_.FinishTask(small_group, now_);
        }
        return background_service / (background_service + (kQueryCount * 1ms));
    }

    RunQueue::Group& AddBackgroundQuery() { return AddQuery("background", /*age=*/10'000, /*service=*/1000); }

    void RunBackgroundSlice(RunQueue::Group& group, std::chrono::nanoseconds duration) {
        queue_.ChargeService(group, duration);
        queue_.RequeueTask(group, tasks_["background"]);
    }

    const std::chrono::microseconds time_unit_ = GetParam() * 100ms;
    RunQueue queue_{{.max_started_task_count = 8, .large_query_delay_factor = 20, .background_share = 0.05}};
    RunQueue::TimePoint now_;
    std::map<std::string, ScheduledTask> tasks_;
    std::map<const ScheduledTask*, std::string> names_;
};

INSTANTIATE_TEST_SUITE_P(Scales, RunQueueTest, testing::Values(1, 100, 10'000));

TEST_P(RunQueueTest, RunsQueriesOfSimilarSizeInArrivalOrder) {
    AddQuery("second", /*age=*/9, /*service=*/0.3);
    AddQuery("first", /*age=*/10, /*service=*/1.2);
    AddQuery("fourth", /*age=*/11, /*service=*/5);
    AddQuery("third", /*age=*/12, /*service=*/15);
    EXPECT_THAT(PopAllQueries(), ElementsAre("first", "second", "third", "fourth"));
}

TEST_P(RunQueueTest, DelaysLargeQueryByAtMostTheDelayFactor) {
    AddQuery("large", /*age=*/200, /*service=*/10);
    AddQuery("older", /*age=*/11);
    AddQuery("newer", /*age=*/9);
    EXPECT_THAT(PopAllQueries(), ElementsAre("older", "large", "newer"));
}

TEST_P(RunQueueTest, CountsLocalServiceAndThatOfOtherWorkers) {
    queue_.ChargeService(AddQuery("large here", /*age=*/60), 10 * time_unit_);
    AddQuery("large elsewhere", /*age=*/50);
    AddQuery("large elsewhere", /*age=*/50, /*service=*/10);
    AddQuery("small", /*age=*/10);
    EXPECT_THAT(PopAllQueries(), ElementsAre("small", "large here", "large elsewhere", "large elsewhere"));
}

TEST_P(RunQueueTest, LimitsTheEffectOfOneHugeQueryOnTheThreshold) {
    FinishQueries("huge", 1, /*service=*/10'000);
    AddQuery("large", /*age=*/100, /*service=*/10);
    AddQuery("small", /*age=*/10, /*service=*/1);
    EXPECT_THAT(PopAllQueries(), ElementsAre("small", "large"));
}

TEST_P(RunQueueTest, FrequentLargeQueriesDoNotMakeSmallerOnesTypical) {
    for (int round = 0; round < 300; ++round) {
        FinishQueries("small " + std::to_string(round), 9, /*service=*/0.5);
        FinishQueries("very large " + std::to_string(round), 1, /*service=*/50);
    }
    AddQuery("large", /*age=*/100, /*service=*/8);
    AddQuery("small", /*age=*/10);
    EXPECT_THAT(PopAllQueries(), ElementsAre("small", "large"));
}

TEST(RunQueueThresholdTest, FollowsCompletedQueriesButNotRunningOnes) {
    for (const bool completes_queries : {false, true}) {
        RunQueue queue({});
        RunQueue::TimePoint now;
        ScheduledTask task;
        const QueryProfile profile{.attained_service = 100ms};
        for (int index = 0; index < 60; ++index, now += 200ms) {
            RunQueue::Group& group = queue.AddTask("user", std::to_string(index), task, profile, now);
            if (completes_queries) {
                queue.PopTask(now);
                queue.StartTask(group);
                queue.FinishTask(group, now);
            }
        }
        EXPECT_EQ(queue.AddTask("user", "last", task, profile, now).size_class,
                  completes_queries ? RunQueue::SizeClass::kTypical : RunQueue::SizeClass::kLarge);
    }
}

TEST_P(RunQueueTest, DelaysLargeQueryFurtherAsItApproachesTheBackground) {
    AddQuery("very large", /*age=*/300, /*service=*/48);
    AddQuery("large", /*age=*/250, /*service=*/12);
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

TEST_P(RunQueueTest, GivesOldestLargeQueryItsShareBesideQueriesOfHigherPriority) {
    RunQueue::Group& oldest = StartTasks("oldest", 1, /*service=*/40);
    queue_.RequeueTask(oldest, tasks_["oldest"]);
    now_ += 1ms;
    RunQueue::Group& barely_large = StartTasks("barely large", 1, /*service=*/0.5);
    queue_.MarkGroupLarge(barely_large);
    queue_.RequeueTask(barely_large, tasks_["barely large"]);
    std::map<std::string, int> slice_counts;
    constexpr int kSliceCount = 1000;
    for (int index = 0; index < kSliceCount; ++index) {
        const std::string name = PopQuery();
        ++slice_counts[name];
        RunQueue::Group& group = name == "oldest" ? oldest : barely_large;
        queue_.ChargeService(group, 100us);
        queue_.RequeueTask(group, tasks_[name]);
    }
    EXPECT_NEAR(slice_counts["oldest"], kSliceCount * SchedulerOptions().large_share, 2);
}

TEST_P(RunQueueTest, RestoresPriorityOfUserWhoseOtherQueriesWereRemoved) {
    std::vector<RunQueue::Group*> groups;
    groups.reserve(100);
    for (int index = 0; index < 100; ++index) {
        groups.push_back(&AddQuery(std::to_string(index), /*age=*/0, /*service=*/1, "alice"));
    }
    AddQuery("alice", /*age=*/2);
    AddQuery("bob", /*age=*/1);
    queue_.RemoveTasksIf([&](ScheduledTask* task) { return names_[task] != "alice" && names_[task] != "bob"; });
    for (RunQueue::Group* group : groups) {
        queue_.StartTask(*group);
        queue_.FinishTask(*group, now_);
    }
    now_ += 1s;
    EXPECT_THAT(PopAllQueries(), ElementsAre("alice", "bob"));
}

TEST_P(RunQueueTest, DelaysUserWithMoreQueriesThanThereAreUsers) {
    for (int index = 0; index < 100; ++index) {
        AddQuery(std::to_string(index), /*age=*/40, /*service=*/0.5, "alice");
    }
    AddQuery("bob", /*age=*/1);
    EXPECT_EQ(PopQuery(), "bob");
}

TEST_P(RunQueueTest, ReservesHalfOfTheStartedTasksForTypicalQueries) {
    StartTasks("large", 4, /*service=*/10);
    AddQuery("large");
    EXPECT_EQ(PopQuery(), "");
    StartTasks("small", 4);
    AddQuery("small");
    EXPECT_EQ(PopQuery(), "");
    EXPECT_EQ(queue_.FindClassToEvict(0), std::nullopt);
}

TEST_P(RunQueueTest, StartsOneTaskOfEachQueryBesideTasksThatNeverEnd) {
    StartTasks("endless", 2, /*service=*/1000);
    StartTasks("background", 1, /*service=*/1000);
    AddQuery("background");
    EXPECT_EQ(PopQuery(), "");
}

TEST_P(RunQueueTest, StartsOneTaskOfBarelyLargeQueryBesideFullQuotas) {
    StartTasks("large", 4, /*service=*/10);
    StartTasks("background", 2, /*service=*/1000);
    AddQuery("other large", /*age=*/1000, /*service=*/10);
    queue_.MarkGroupLarge(AddQuery("waits for memory", /*age=*/1000, /*service=*/2.5));
    RunQueue::Group& group = StartTasks("barely large", 1, /*service=*/2.5);
    ASSERT_EQ(group.size_class, RunQueue::SizeClass::kLarge);
    AddQuery("next barely large", /*age=*/0, /*service=*/2.5);
    EXPECT_EQ(PopQuery(), "");
    StartTasks("small", 1);
    EXPECT_EQ(queue_.FindClassToEvict(0), std::nullopt);

    queue_.FinishTask(group, now_);
    RunQueue::Group& next_group = StartTasks("next barely large", 1, /*service=*/2.5);
    EXPECT_EQ(queue_.FindClassToEvict(0), std::nullopt);
    queue_.ChargeService(next_group, 10 * time_unit_);
    EXPECT_EQ(queue_.FindClassToEvict(0), RunQueue::SizeClass::kLarge);
}

TEST_P(RunQueueTest, ExemptTaskLeavesTheWholeQuotaToLargeQueries) {
    StartTasks("barely large", 1, /*service=*/2.5);
    StartTasks("large", 4, /*service=*/10);
    AddQuery("large");
    AddQuery("barely large");
    EXPECT_EQ(PopQuery(), "");
}

TEST_P(RunQueueTest, EvictsTasksThatAQueryStartedBeforeItBecameLarge) {
    RunQueue::Group& group = StartTasks("growing", 8);
    EXPECT_EQ(queue_.FindClassToEvict(0), std::nullopt);
    queue_.ChargeService(group, 10 * time_unit_);
    EXPECT_EQ(queue_.FindClassToEvict(0), RunQueue::SizeClass::kLarge);
    EXPECT_EQ(queue_.FindClassToEvict(/*exiting_task_count=*/1), std::nullopt);
    queue_.RestartTask(group, tasks_["growing"]);
    AddQuery("small");
    EXPECT_THAT(PopAllQueries(), ElementsAre("small"));
}

TEST_P(RunQueueTest, FinishesStartedTasksBeforeThoseOfAnOlderQueryOfTheSameSize) {
    RunQueue::Group& preempted = StartTasks("preempted", 1, /*service=*/10);
    RunQueue::Group& very_large = StartTasks("very large", 1, /*service=*/48);
    queue_.RequeueTask(preempted, tasks_["preempted"]);
    queue_.RequeueTask(very_large, tasks_["very large"]);
    AddQuery("older", /*age=*/100, /*service=*/10);
    AddQuery("small", /*age=*/10);
    EXPECT_THAT(PopAllQueries(), ElementsAre("small", "preempted", "older", "very large"));
}

TEST_P(RunQueueTest, StartsNewQueryAtOnceWhereTypicalQueriesTakeMinutes) {
    FinishQueries("finished", 3000, /*service=*/10'000);
    AddQuery("running", /*age=*/5000, /*service=*/5000);
    AddQuery("new", /*age=*/2);
    EXPECT_THAT(PopAllQueries(), ElementsAre("new", "running"));
}

}  // namespace
}  // namespace splitplan
