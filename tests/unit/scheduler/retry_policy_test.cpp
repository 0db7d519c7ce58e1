#include "scheduler/retry_policy.hpp"

#include "scheduler/late_attempts.hpp"
#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

class CrashAttributionTest : public testing::Test {
public:
    CrashAttributionTest() {
        stage.tasks.resize(2);
        stage.running_task_indexes = {0, 1};
    }

    /// Waits for the task's backoff unless the attempt is a hedge.
    void StartAttempt() {
        now = task.running_attempts.empty() ? std::max(now, task.earliest_start_time) : now;
        task.running_attempts.push_back({.start_time = now});
    }

    void LoseOldestAttempt(SchedulerDuration delay = 1ms) {
        now += delay;
        const Error error(ErrorCode::kUnavailable, "connection reset");
        DiscountExternalLosses(task, workers, [](const auto&) {}, now);
        RecordWorkerCrash(stage, task, task.running_attempts.front(), error, std::to_string(loss_count++ % 3),
                          worker_count, now);
        RecordTaskFailure(task, error, now);
        task.running_attempts.erase(task.running_attempts.begin());
    }

    void CrashWorkersInTurn(int crash_count, SchedulerDuration run_time = 1ms) {
        for (int index = 0; index < crash_count; ++index) {
            StartAttempt();
            LoseOldestAttempt(run_time);
        }
    }

    void ExpectFailureAtCrash(int crash_count, SchedulerDuration run_time = 1ms) {
        CrashWorkersInTurn(crash_count - 1, run_time);
        EXPECT_THAT([&] { CrashWorkersInTurn(1, run_time); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
    }

    void RegisterWorkers(SchedulerTime clean_process_time) {
        for (int index = 0; index < 5; ++index) {
            workers.push_back(std::make_shared<WorkerStatus>(NodeDescription{.name = std::to_string(index)},
                                                             std::make_shared<ProbeTimeouts>(1s), now));
            workers.back()->RecordCleanProcess(clean_process_time);
        }
    }

    WorkerList workers;
    int loss_count = 0;
    StageState stage;
    TaskState task;
    size_t worker_count = 40;
    SchedulerTime now = SchedulerClock::now();
};

TEST_F(CrashAttributionTest, DelaysOnlyTheLastAttempt) {
    CrashWorkersInTurn(1);
    EXPECT_EQ(task.earliest_start_time, now);
    CrashWorkersInTurn(1);
    EXPECT_EQ(task.earliest_start_time, now + 2s);
    ExpectFailureAtCrash(1);
}

TEST_F(CrashAttributionTest, CountsConcurrentAttemptsOnce) {
    for (int index = 0; index < 3; ++index) {
        StartAttempt();
    }
    while (!task.running_attempts.empty()) {
        LoseOldestAttempt(3s);
    }
    ExpectFailureAtCrash(2);
}

TEST_F(CrashAttributionTest, WaitsForTheHedgeOfTheLastAttempt) {
    CrashWorkersInTurn(2);
    StartAttempt();
    StartAttempt();
    LoseOldestAttempt();
    EXPECT_THAT([&] { LoseOldestAttempt(); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
}

TEST_F(CrashAttributionTest, IgnoresDistantCrashesOfAProgressingScan) {
    task.row_groups.resize(1);
    stage.running_task_indexes = {0};
    CrashWorkersInTurn(5, 1min);
    ExpectFailureAtCrash(2);
}

TEST_F(CrashAttributionTest, CountsDistantCrashesOfAScanWithoutProgress) {
    task.row_groups.resize(1);
    ExpectFailureAtCrash(3, 1min);
}

TEST_F(CrashAttributionTest, CountsDistantCrashesOfAPartitionTask) {
    stage.running_task_indexes = {0};
    ExpectFailureAtCrash(3, 1min);
}

TEST_F(CrashAttributionTest, DiscountsDistantLossesOfWorkersThatDidNotCrash) {
    RegisterWorkers(SchedulerTime::max());
    CrashWorkersInTurn(2, 1min);
    EXPECT_EQ(ListCandidateWorkers(task, workers, now), workers);
    CrashWorkersInTurn(4, 1min);
    EXPECT_EQ(ListCandidateWorkers(task, workers, now), WorkerList(workers.begin(), workers.begin() + 3));
}

TEST_F(CrashAttributionTest, CountsDistantLossesOfWorkersWithoutALaterCleanProcess) {
    RegisterWorkers(now);
    ExpectFailureAtCrash(3, 1min);
}

TEST_F(CrashAttributionTest, CountsRecentLossesOfWorkersThatDidNotCrash) {
    RegisterWorkers(SchedulerTime::max());
    ExpectFailureAtCrash(3, 1s);
}

TEST_F(CrashAttributionTest, AllowsMoreCrashesInALargeCluster) {
    worker_count = 200;
    ExpectFailureAtCrash(6);
}

TEST(RetryBudgetTest, EndsATaskAfterTwoSlowFailuresButNotAfterQuickOnes) {
    TaskState task;
    const auto fail_attempt = [&](SchedulerDuration duration) {
        RecordReportedError(task, {}, Error(ErrorCode::kUnavailable, "no object store"), SchedulerTime(duration));
    };
    fail_attempt(10min);
    for (int index = 0; index < 5; ++index) {
        fail_attempt(100ms);
    }
    EXPECT_THAT([&] { fail_attempt(15s); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

TEST(RetryBudgetTest, HedgesTheLastAttemptOnTheWorkersWhosePartsHaveFinished) {
    const SchedulerTime start_time(1h);
    auto descriptions = std::make_shared<std::vector<NodeDescription>>(
        std::vector<NodeDescription>{{.name = "failed"}, {.name = "cut-off"}, {.name = "healthy"}});
    WorkerPool pool({.get_membership = [&] { return descriptions; }}, start_time);
    const WorkerList workers = *pool.ListRegisteredWorkers();
    StageState stage;
    stage.tasks.resize(1);
    stage.running_task_indexes = {0};
    TaskState& task = stage.tasks.front();
    task.row_groups.resize(2);
    task.failed_workers = {workers[0]};
    task.running_attempts = {{.start_time = start_time,
                              .parts = {{.worker = workers[1], .relay = workers[1]},
                                        {.worker = workers[2], .relay = workers[2], .is_finished = true}}}};
    const auto needs_hedge = [&](SchedulerDuration elapsed) {
        return FindHedgeCause(stage, task, pool, [](const auto&) {}, start_time + elapsed).has_value();
    };
    const Error error(ErrorCode::kUnavailable, "no object store");
    RecordReportedError(task, {}, error, SchedulerTime(100ms));
    EXPECT_FALSE(needs_hedge(2s));
    RecordReportedError(task, {}, error, SchedulerTime(24s));
    EXPECT_FALSE(needs_hedge(500ms));
    EXPECT_TRUE(needs_hedge(2s));
    EXPECT_EQ(ListCandidateWorkers(task, workers, start_time + 2s), WorkerList{workers[2]});
}

}  // namespace
}  // namespace splitplan
