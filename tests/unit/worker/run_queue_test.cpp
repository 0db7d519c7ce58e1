#include <gmock/gmock.h>

#include <random>

#include "worker/cpu_scheduler.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Runs in virtual time, with one slot and 12 started tasks: 6 for short queries, 3 for large ones and 2 per query.
class RunQueueTest : public testing::Test {
protected:
    /// Adds one task. Queries of equal age and size run in the order of these calls.
    RunQueue::Group& AddQuery(const std::string& name, QueryProfile profile = {}, const std::string& user = "") {
        ScheduledTask& task = tasks_.emplace_back();
        RunQueue::Group& group = queue_.AddTask(user.empty() ? name : user, name, task, profile, now_);
        task_groups_[&task] = &group;
        return group;
    }

    /// Starts the next task, which stays blocked. Returns an empty name if none can start.
    std::string StartNextTask() {
        const ScheduledTask* task = queue_.PopTask(now_);
        if (task == nullptr) {
            return "";
        }
        queue_.StartTask(*task_groups_[task]);
        return task_groups_[task]->id->second;
    }

    std::vector<std::string> StartAllTasks() {
        std::vector<std::string> names;
        for (std::string name = StartNextTask(); !name.empty(); name = StartNextTask()) {
            names.push_back(name);
        }
        return names;
    }

    /// Runs one slice of a task that does not end.
    std::string RunNextSlice() {
        ScheduledTask* task = queue_.PopTask(now_);
        RunQueue::Group& group = *task_groups_[task];
        if (group.started_task_count == 0) {
            queue_.StartTask(group);
        }
        queue_.ChargeService(group, 2ms);
        RunQueue::RequeueTask(group, *task);
        return group.id->second;
    }

    /// Runs each task to its end, without charging it.
    std::vector<std::string> FinishAllTasks() {
        std::vector<std::string> names;
        while (const ScheduledTask* task = queue_.PopTask(now_)) {
            names.push_back(task_groups_[task]->id->second);
            queue_.StartTask(*task_groups_[task]);
            queue_.FinishTask(*task_groups_[task], now_);
        }
        return names;
    }

    /// Returns the share of the CPU time that each query attains beside a stream of queries of one slice, whose tasks
    /// never end and have slices of `slice`.
    std::map<std::string, double> MeasureShares(std::chrono::nanoseconds slice) {
        constexpr auto kDuration = 4s;
        std::map<std::string, double> shares;
        const RunQueue::Group* small_group = nullptr;
        for (const auto end_time = now_ + kDuration; now_ < end_time;) {
            small_group = small_group != nullptr ? small_group : &AddQuery(std::to_string(tasks_.size()));
            ScheduledTask* task = queue_.PopTask(now_);
            RunQueue::Group& group = *task_groups_[task];
            if (group.started_task_count == 0) {
                queue_.StartTask(group);
            }
            const std::chrono::nanoseconds duration = &group == small_group ? 1ms : slice;
            now_ += duration;
            queue_.ChargeShares(group, duration);
            if (&group == small_group) {
                queue_.FinishTask(group, now_);
                small_group = nullptr;
            } else {
                shares[group.id->second] += std::chrono::duration<double>(duration) / kDuration;
                RunQueue::RequeueTask(group, *task);
            }
        }
        return shares;
    }

    const SchedulerOptions options_{.max_started_task_count = 12};
    RunQueue queue_{options_};
    RunQueue::TimePoint now_{1h};
    std::deque<ScheduledTask> tasks_;
    std::map<const ScheduledTask*, RunQueue::Group*> task_groups_;
};

TEST_F(RunQueueTest, RunsTheShortestExpectedServiceFirst) {
    AddQuery("background", {.is_background = true});
    AddQuery("long", {.expected_service = 3s});
    AddQuery("urgent", {.is_background = true, .is_urgent = true});
    AddQuery("medium", {.expected_service = 400ms});
    AddQuery("slightly_late", {.expected_service = 150ms, .attained_service = 450ms});
    AddQuery("short", {.expected_service = 15ms});
    AddQuery("unknown");
    EXPECT_THAT(FinishAllTasks(),
                ElementsAre("unknown", "short", "slightly_late", "medium", "urgent", "long", "background"));
}

TEST_F(RunQueueTest, OrdersSimilarQueriesByAgeWhateverTheArrivalOrder) {
    AddQuery("third", {.age = 10s, .expected_service = 1s});
    AddQuery("first", {.age = 100s, .expected_service = 1500ms});
    AddQuery("second", {.age = 50s, .expected_service = 1200ms});
    EXPECT_THAT(FinishAllTasks(), ElementsAre("first", "second", "third"));
}

TEST_F(RunQueueTest, QueryFarBeyondItsExpectationStillOvertakesADeferredBacklog) {
    AddQuery("backlog", {.age = 200s, .expected_service = 500ms, .is_deferred = true});
    AddQuery("overrunning", {.expected_service = 5ms, .attained_service = 300ms});
    EXPECT_THAT(FinishAllTasks(), ElementsAre("overrunning", "backlog"));
}

TEST_F(RunQueueTest, DeferralLetsASlightlySmallerQueryOvertakeABacklog) {
    AddQuery("deferred", {.age = 200s, .expected_service = 100ms, .is_deferred = true});
    AddQuery("old", {.age = 200s, .expected_service = 100ms});
    AddQuery("new", {.expected_service = 40ms});
    EXPECT_THAT(FinishAllTasks(), ElementsAre("old", "new", "deferred"));
}

TEST_F(RunQueueTest, AttainedServiceOverridesTheExpectation) {
    RunQueue::Group& group = AddQuery("on_this_worker", {.expected_service = 1ms});
    group.charged_lane = RunQueue::kOldestShortLane;  // Leaves no credit for a share.
    queue_.ChargeService(group, 400ms);
    AddQuery("on_other_workers", {.expected_service = 1ms, .attained_service = 3s});
    AddQuery("medium", {.expected_service = 100ms});
    EXPECT_THAT(FinishAllTasks(), ElementsAre("medium", "on_this_worker", "on_other_workers"));
}

TEST_F(RunQueueTest, KeepsAttainedServiceBetweenStages) {
    RunQueue::Group& group = AddQuery("large");
    StartNextTask();
    queue_.ChargeService(group, 1s);
    queue_.FinishTask(group, now_);
    now_ += 1s;
    AddQuery("large");
    AddQuery("medium", {.expected_service = 100ms});
    EXPECT_THAT(StartAllTasks(), ElementsAre("medium", "large"));
}

TEST_F(RunQueueTest, ChargesLoadsAndBlockedTime) {
    RunQueue::Group& loading_group = AddQuery("loading");
    loading_group.load_account->uncharged_microseconds = 500'000;
    queue_.ChargeService(loading_group, 0s);
    queue_.ChargeBlockedTime(AddQuery("blocked"), options_.max_started_task_count * 100ms);
    const RunQueue::Group& short_group = AddQuery("short", {.expected_service = 30ms});
    EXPECT_LT(short_group.load_account->rank, loading_group.load_account->rank);
    EXPECT_THAT(StartAllTasks(), ElementsAre("short", "blocked", "loading"));
}

TEST_F(RunQueueTest, DefersAQueryThatCannotMeetItsDeadline) {
    AddQuery("late", {.expected_service = 1s, .timeout = 45s});
    AddQuery("almost_finished", {.expected_service = 1500ms, .attained_service = 1400ms, .timeout = 45s});
    now_ += 43s;
    AddQuery("new", {.expected_service = 1s, .timeout = 45s});
    EXPECT_THAT(FinishAllTasks(), ElementsAre("almost_finished", "new", "late"));
}

TEST_F(RunQueueTest, BurstOfOneUserDoesNotDelayAnotherUser) {
    for (int index = 0; index < 300; ++index) {
        AddQuery(std::to_string(index), {.expected_service = 5ms}, "burst_user");
    }
    AddQuery("dashboard", {.expected_service = 100ms});
    EXPECT_EQ(StartNextTask(), "dashboard");
}

TEST_F(RunQueueTest, LongQueriesOfAUserDoNotDelayItsShortOne) {
    for (int index = 0; index < 100; ++index) {
        AddQuery(std::to_string(index), {.expected_service = 1s}, "busy_user");
    }
    AddQuery("short", {.expected_service = 15ms}, "busy_user");
    AddQuery("other", {.expected_service = 15ms});
    EXPECT_EQ(StartNextTask(), "short");
}

TEST_F(RunQueueTest, RestoresTheRankOfAUserWhoseOtherQueriesEnded) {
    std::vector<RunQueue::Group*> burst_groups(100);
    for (size_t index = 0; index < burst_groups.size(); ++index) {
        burst_groups[index] = &AddQuery(std::to_string(index), {}, "burst_user");
    }
    AddQuery("remaining", {}, "burst_user");
    AddQuery("other");
    queue_.RemoveTasksIf([&](ScheduledTask* task) { return std::ranges::count(burst_groups, task_groups_[task]) > 0; });
    for (RunQueue::Group* group : burst_groups) {
        queue_.StartTask(*group);
        queue_.FinishTask(*group, now_);
    }
    now_ += 1s;
    EXPECT_THAT(StartAllTasks(), ElementsAre("remaining", "other"));
}

class RunQueueShareTest : public RunQueueTest, public testing::WithParamInterface<std::chrono::microseconds> {};

INSTANTIATE_TEST_SUITE_P(Slices, RunQueueShareTest, testing::Values(100us, 2ms, 20ms));

TEST_P(RunQueueShareTest, GivesTheOldestQueryOfEachRangeOfSizesItsShare) {
    AddQuery("oldest_long", {.expected_service = 2s});
    AddQuery("next_long", {.expected_service = 1s});
    AddQuery("endless", {.attained_service = 1h});
    AddQuery("background", {.is_background = true});
    auto shares = MeasureShares(GetParam());
    EXPECT_NEAR(shares["oldest_long"], options_.oldest_share, 0.015);
    EXPECT_EQ(shares["next_long"], 0);
    EXPECT_NEAR(shares["endless"], 0.9 * options_.oldest_share, 0.015);
    EXPECT_NEAR(shares["background"], 0.81 * options_.maintenance_share, 0.015);
}

TEST_F(RunQueueTest, GivesMaintenanceItsShareBesideOnlyLongQueries) {
    AddQuery("long", {.expected_service = 2s});
    AddQuery("background", {.is_background = true});
    int slice_count = 0;
    for (int index = 0; index < 1000; ++index) {
        slice_count += RunNextSlice() == "background" ? 1 : 0;
    }
    EXPECT_NEAR(slice_count, 1000 * options_.maintenance_share, 5);
}

TEST_F(RunQueueTest, BacklogOfSmallDeferredQueriesGetsASmallerShare) {
    AddQuery("oldest", {.expected_service = 200ms, .is_deferred = true});
    EXPECT_NEAR(MeasureShares(2ms)["oldest"], options_.oldest_share, 0.005);
    for (int index = 0; index < 20; ++index) {
        AddQuery("backlog" + std::to_string(index), {.expected_service = 200ms, .is_deferred = true});
    }
    EXPECT_NEAR(MeasureShares(2ms)["oldest"], options_.oldest_share / 5, 0.005);
}

TEST_P(RunQueueShareTest, GivesAnUrgentBuildHalfOfTheTime) {
    AddQuery("long", {.expected_service = 2s});
    AddQuery("urgent", {.is_background = true, .is_urgent = true});
    EXPECT_NEAR(MeasureShares(GetParam())["urgent"], 0.54, 0.02);
}

TEST_P(RunQueueShareTest, GivesRoutineQueriesTheFairShareOfTheirUsers) {
    AddQuery("unusual", {.age = 10s, .expected_service = 300ms, .routine_service = 100ms});
    AddQuery("routine", {.age = 5s, .expected_service = 300ms, .routine_service = 600ms});
    AddQuery("next_routine", {.expected_service = 300ms, .routine_service = 600ms});
    auto shares = MeasureShares(GetParam());
    EXPECT_NEAR(shares["unusual"], options_.oldest_share, 0.015);
    EXPECT_NEAR(shares["routine"], 0.9 * 2 / 4, 0.02);  // The stream of small queries is the fourth user.
    EXPECT_EQ(shares["next_routine"], 0);
}

TEST_P(RunQueueShareTest, IdleTimeDoesNotCountTowardsAShare) {
    queue_.ChargeShares(AddQuery("long", {.expected_service = 2s}), 1h);
    EXPECT_NEAR(MeasureShares(GetParam())["long"], options_.oldest_share, 0.02);
}

TEST_F(RunQueueTest, OccasionalShortQueryPrecedesTheShareOfLargerOnes) {
    AddQuery("running", {.expected_service = 300ms, .routine_service = 600ms});
    AddQuery("waiting", {.expected_service = 300ms, .routine_service = 600ms});
    for (int index = 0; index < 140; ++index) {
        ASSERT_EQ(RunNextSlice(), "running");
    }
    AddQuery("short", {.expected_service = 30ms});
    int slice_count = 0;
    for (int index = 0; index < 15; ++index) {
        slice_count += RunNextSlice() == "short" ? 1 : 0;
    }
    EXPECT_GE(slice_count, 13);  // The oldest query keeps its share.
}

TEST_F(RunQueueTest, ResumesAStartedTaskBeforeStartingOneBehindAMemoryWait) {
    RunQueue::Group& holder = AddQuery("holder", {.expected_service = 900ms});
    ScheduledTask* holder_task = queue_.PopTask(now_);
    queue_.StartTask(holder);
    RunQueue::Group& waiter = AddQuery("waiter", {.expected_service = 20ms});
    ASSERT_EQ(StartNextTask(), "waiter");
    waiter.memory_wait_count = 1;
    RunQueue::RequeueTask(holder, *holder_task);
    AddQuery("unstarted", {.expected_service = 100ms});
    EXPECT_EQ(queue_.PopTask(now_), holder_task);
    EXPECT_EQ(StartNextTask(), "unstarted");
}

TEST_F(RunQueueTest, StartsAFewLongQueriesAtATime) {
    for (const char* name : {"first", "second", "third"}) {
        for (int index = 0; index < 4; ++index) {
            AddQuery(name, {.expected_service = 2s});
        }
    }
    EXPECT_THAT(StartAllTasks(), ElementsAre("first", "first", "second"));
    EXPECT_EQ(queue_.FindMinSizeToEvict(), std::nullopt);
    AddQuery("short");
    AddQuery("longer", {.expected_service = 20s});
    EXPECT_THAT(StartAllTasks(), ElementsAre("short", "longer"));
}

TEST_F(RunQueueTest, EvictsOnlyForAFarSmallerQueryThatCannotStart) {
    std::vector<RunQueue::Group*> groups(options_.max_started_task_count);
    for (size_t index = 0; index < groups.size(); ++index) {
        groups[index] = &AddQuery(std::to_string(index));
    }
    EXPECT_EQ(StartAllTasks().size(), groups.size());
    AddQuery("medium", {.expected_service = 100ms});
    EXPECT_EQ(queue_.FindMinSizeToEvict(), std::nullopt);
    for (RunQueue::Group* group : groups) {
        queue_.ChargeService(*group, 100ms);
    }
    EXPECT_EQ(queue_.FindMinSizeToEvict(), std::nullopt);
    for (RunQueue::Group* group : groups) {
        queue_.ChargeService(*group, 500ms);
    }
    EXPECT_EQ(StartNextTask(), "");
    EXPECT_EQ(queue_.FindMinSizeToEvict(), 400ms);
}

TEST_F(RunQueueTest, FinishesEveryTaskOfRandomQueriesWithinTheStartedLimit) {
    std::mt19937 random(1);
    std::map<ScheduledTask*, uint32_t> remaining_slice_counts;
    size_t finished_count = 0;
    constexpr size_t kTaskCount = 3000;
    while (finished_count < kTaskCount) {
        if (tasks_.size() < kTaskCount && (random() % 4 == 0 || finished_count == tasks_.size())) {
            const uint32_t query_index = (tasks_.size() / 3) + (random() % 20);
            AddQuery(std::to_string(query_index),
                     {.expected_service = (1 << (random() % 24)) * 1us, .is_background = random() % 20 == 0},
                     std::to_string(query_index % 5));
        }
        ScheduledTask* task = queue_.PopTask(now_ += 5ms);
        ASSERT_NE(task, nullptr);
        RunQueue::Group& group = *task_groups_[task];
        if (remaining_slice_counts.try_emplace(task, 1 + (random() % 10)).second) {
            queue_.StartTask(group);
        }
        ASSERT_LE(remaining_slice_counts.size(), options_.max_started_task_count);
        queue_.ChargeService(group, 5ms);
        if (--remaining_slice_counts[task] > 0) {
            RunQueue::RequeueTask(group, *task);
        } else {
            remaining_slice_counts.erase(task);
            queue_.FinishTask(group, now_);
            ++finished_count;
        }
    }
    EXPECT_EQ(queue_.PopTask(now_), nullptr);
}

}  // namespace
}  // namespace splitplan
