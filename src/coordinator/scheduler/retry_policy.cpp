#include "coordinator/scheduler/retry_policy.hpp"

#include <algorithm>

namespace splitplan {
namespace {

// The backoff before the last attempt is 6.3 s and the total is 12 s, which outlasts a worker's restart.
constexpr uint32_t kMaxFailureCount = 9;
constexpr std::chrono::milliseconds kBackoffUnit{50};
constexpr uint32_t kMaxInternalErrorCount = 2;
constexpr uint32_t kMaxCrashCount = 3;
/// The connections of workers that fail together close within this time.
constexpr std::chrono::seconds kCorrelatedFailureWindow{2};
/// When many workers of a large cluster fail together, some tasks meet several of them by chance.
constexpr size_t kWorkersPerFurtherCrash = 64;
constexpr std::chrono::seconds kUnrelatedCrashInterval{10};

constexpr size_t kMaxConcurrentAttempts = 3;
constexpr std::chrono::seconds kStragglerDelay{1};
constexpr int kStragglerDurationFactor = 4;

// Only scans qualify: their tasks have similar sizes, whereas a slow partition is usually just large. A task on a
// worker that finishes other tasks is only queued, and a hedge would add load where the cluster is already saturated.
bool IsStraggler(const StageState& stage, const TaskState& task, SchedulerClock::time_point now) {
    const auto threshold_time = now - kStragglerDelay - (kStragglerDurationFactor * stage.max_task_duration);
    const Attempt& attempt = task.running_attempts.front();
    return !task.row_groups.empty() && task.running_attempts.size() == 1 &&
           stage.CountExecutedTasks() >= stage.running_task_indexes.size() && attempt.start_time < threshold_time &&
           std::ranges::any_of(
               attempt.parts,
               [&](const AttemptPart& part) {
                   return !part.is_finished && part.worker->GetLastTaskTime() < threshold_time;
               });
}

std::optional<RetryCause> FindStall(const Attempt& attempt, SchedulerClock::time_point now) {
    for (const AttemptPart& part : attempt.parts) {
        // A relay probes the workers that it calls, and reports those that stall.
        if (!part.is_finished && part.relay->IsCallStalled(attempt.start_time, now) && part.relay != part.worker) {
            return RetryCause{.name = "RELAY_STALLED", .worker = part.relay};
        }
        if (!part.is_finished && !part.worker->IsResponsive(now)) {
            return RetryCause{.name = "WORKER_STALLED", .worker = part.worker};
        }
    }
    return std::nullopt;
}

// The tasks of a long scan are in flight for many seconds, so they meet failures that they did not cause. A committed
// task of similar size shows that the plan can run. See journal/fault-harness.md.
bool IsPreviousCrashUnrelated(const StageState& stage, const TaskState& task, SchedulerClock::time_point now) {
    return !task.row_groups.empty() && stage.CountExecutedTasks() > 0 &&
           now - task.earliest_start_time > kUnrelatedCrashInterval;
}

}  // namespace

void RecordWorkerCrash(const StageState& stage, TaskState& task, const Attempt& attempt, const Error& error,
                       size_t worker_count, SchedulerClock::time_point now) {
    if (attempt.start_time < task.crash_window_end_time) {
        return;
    }
    if (IsPreviousCrashUnrelated(stage, task, now)) {
        task.crash_count = 0;
    }
    const size_t max_crash_count =
        std::min<size_t>(kMaxCrashCount + (worker_count / kWorkersPerFurtherCrash), kMaxFailureCount);
    // The worker may have been silent since an earlier failure, so a running hedge gets the chance to finish.
    if (++task.crash_count >= max_crash_count + (task.running_attempts.size() > 1 ? 1 : 0)) {
        throw Error(ErrorCode::kWorkersCrashed,
                    "{} workers failed in turn while running task_index={}, so the query may be the cause; check the "
                    "worker logs before running it again. The last failure: {}",
                    task.crash_count, task.task_index, error.GetMessage());
    }
    // Only the last attempt waits, so that a single failure adds no delay.
    if (task.crash_count < max_crash_count) {
        task.crash_window_end_time = task.crash_count + 1 == max_crash_count ? now + kCorrelatedFailureWindow : now;
    }
}

void RecordTaskFailure(TaskState& task, const Error& error, SchedulerClock::time_point now) {
    // An internal error invalidates the worker's DuckDB instance.
    const bool is_internal = error.GetCode() == ErrorCode::kInternal;
    if (is_internal && ++task.crash_count >= kMaxInternalErrorCount) {
        throw Error(error);
    }
    // A worker reports CANCELLED for the tasks that it ends when it shuts down.
    const bool can_retry = is_internal || error.IsRetryable() || error.GetCode() == ErrorCode::kCancelled;
    if (!can_retry || ++task.failure_count >= kMaxFailureCount) {
        throw Error(error);
    }
    task.earliest_start_time =
        std::max(task.crash_window_end_time, now + (kBackoffUnit * ((1U << (task.failure_count - 1)) - 1)));
}

WorkerList ListCandidateWorkers(const TaskState& task, WorkerList workers) {
    for (const Attempt& attempt : task.running_attempts) {
        // A divided attempt can occupy every worker. Its stalled parts are on unresponsive ones, which `workers` omits.
        const AttemptPart& part = attempt.parts.front();
        const bool has_stalled_relay = part.relay != part.worker && !part.relay->IsResponsive(SchedulerClock::now());
        if (attempt.parts.size() == 1 && !has_stalled_relay) {
            std::erase(workers, part.worker);
        }
    }
    const auto has_failed = [&](const auto& worker) { return std::ranges::count(task.failed_workers, worker) > 0; };
    if (!task.running_attempts.empty() || !std::ranges::all_of(workers, has_failed)) {
        std::erase_if(workers, has_failed);
    }
    return workers;
}

std::optional<RetryCause> FindHedgeCause(const StageState& stage, const TaskState& task, WorkerPool& worker_pool,
                                         SchedulerClock::time_point now) {
    if (task.running_attempts.size() >= kMaxConcurrentAttempts) {
        return std::nullopt;
    }
    std::optional<RetryCause> cause;
    for (const Attempt& attempt : task.running_attempts) {
        cause = FindStall(attempt, now);
        if (!cause) {
            break;
        }
    }
    if (!cause && IsStraggler(stage, task, now) && worker_pool.TryReserveHedge(now)) {
        cause = {.name = "STRAGGLER", .worker = task.running_attempts.front().parts.front().worker};
    }
    return cause;
}

bool IsOutputUnreachable(const StageState& stage, const AttemptPart& part, SchedulerClock::time_point now) {
    // The loss of any other worker is reported by the tasks that read its output.
    if (part.worker == part.relay || !part.worker->IsResponsive(now)) {
        part.worker->StartProbe(now);
    }
    return part.worker->GetUnresponsiveDuration(now) > stage.max_task_duration;
}

}  // namespace splitplan
