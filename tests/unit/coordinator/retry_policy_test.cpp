#include "coordinator/scheduler/retry_policy.hpp"

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

void CrashTwice(size_t row_group_count, size_t committed_task_count, SchedulerClock::duration interval,
                size_t worker_count = 40) {
    StageState stage;
    stage.tasks.resize(1 + committed_task_count);
    stage.running_task_indexes = {0};
    TaskState& task = stage.tasks.front();
    task.row_groups.resize(row_group_count);
    const Error error(ErrorCode::kUnavailable, "connection reset");
    RecordTaskFailure(stage, task, error, /*is_connection_lost=*/true, worker_count);
    task.earliest_start_time = SchedulerClock::now() - interval;
    RecordTaskFailure(stage, task, error, /*is_connection_lost=*/true, worker_count);
}

TEST(RetryPolicyTest, RetriesOnlyAProgressingScanAfterTwoDistantCrashes) {
    EXPECT_NO_THROW(CrashTwice(1, 1, 1min));
    EXPECT_THAT([] { CrashTwice(1, 1, 0s); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
    EXPECT_THAT([] { CrashTwice(1, 0, 1min); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
    EXPECT_THAT([] { CrashTwice(0, 1, 1min); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
}

TEST(RetryPolicyTest, RetriesAfterTwoCrashesInALargeCluster) { EXPECT_NO_THROW(CrashTwice(0, 0, 0s, 200)); }

}  // namespace
}  // namespace splitplan
