#include "scheduler/retry_policy.hpp"

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

// The backoff before the last attempt is 6.3 s and the total is 12 s, which outlasts a worker's restart.
constexpr uint32_t kMaxFailureCount = 9;
constexpr std::chrono::milliseconds kBackoffUnit{50};
/// One internal error or failure behind a relay can be chance. The second is attributed to the plan or the relay.
constexpr uint32_t kMaxFailuresOfOneKind = 2;
/// Two workers can fail in turn by chance, and a plan that crashes them must not visit the rest.
constexpr uint32_t kMaxCrashCount = 3;
/// The connections of workers that fail together close within this time.
constexpr std::chrono::seconds kCorrelatedFailureWindow{2};
/// When many workers of a large cluster fail together, some tasks meet several of them by chance.
constexpr size_t kWorkersPerFurtherCrash = 64;
/// A plan that crashes a worker does so sooner than this; see IsPreviousCrashUnrelated.
constexpr std::chrono::seconds kUnrelatedCrashInterval{10};

SchedulerDuration GetBackoff(uint32_t failure_count) { return kBackoffUnit * ((1U << (failure_count - 1)) - 1); }

// The tasks of a long scan are in flight for many seconds, so they meet failures that they did not cause. A committed
// task of similar size shows that the plan can run. See journal/fault-harness.md.
bool IsPreviousCrashUnrelated(const StageState& stage, const TaskState& task, SchedulerTime now) {
    return !task.row_groups.empty() && stage.CountExecutedTasks() > 0 &&
           now - task.earliest_start_time > kUnrelatedCrashInterval;
}

}  // namespace

void DiscountExternalLosses(TaskState& task, const WorkerList& workers, const ProbeFunction& probe_worker,
                            SchedulerTime now) {
    for (WorkerLoss& loss : task.worker_losses) {
        const auto worker =
            std::ranges::find(workers, loss.worker_name, [](const auto& item) { return item->GetDescription().name; });
        if (loss.is_discounted || worker == workers.end()) {
            continue;
        }
        // The interval and `prefers_lost_workers` contain a task that causes a kill, as by the kernel's OOM killer.
        if (now - loss.time > kUnrelatedCrashInterval && (*worker)->HasCleanProcessSince(loss.time)) {
            loss.is_discounted = true;
            --task.crash_count;
        } else {
            probe_worker(*worker);
        }
    }
}

void RecordWorkerCrash(const StageState& stage, TaskState& task, const Attempt& attempt, const Error& error,
                       const std::string& worker_name, size_t worker_count, SchedulerTime now) {
    if (attempt.start_time < task.crash_window_end_time) {
        return;
    }
    if (IsPreviousCrashUnrelated(stage, task, now)) {
        task.crash_count = 0;
        task.worker_losses.clear();
    }
    const size_t max_crash_count =
        std::min<size_t>(kMaxCrashCount + (worker_count / kWorkersPerFurtherCrash), kMaxFailureCount);
    task.worker_losses.push_back({.worker_name = worker_name, .time = now});
    task.prefers_lost_workers = task.worker_losses.size() >= max_crash_count;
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

void RecordReportedError(TaskState& task, const Attempt& attempt, const Error& error, SchedulerTime now) {
    if (error.GetCode() == ErrorCode::kUnavailable &&
        !task.retry_budget.ChargeFailedAttempt(now - attempt.start_time)) {
        throw Error(error);
    }
}

void RecordTaskFailure(TaskState& task, const Error& error, SchedulerTime now) {
    // An internal error invalidates the worker's DuckDB instance.
    const bool is_internal = error.GetCode() == ErrorCode::kInternal;
    if (is_internal && ++task.crash_count >= kMaxFailuresOfOneKind) {
        throw Error(error);
    }
    // A worker reports CANCELLED for the tasks that it ends when it shuts down.
    const bool can_retry = is_internal || error.IsRetryable() || error.GetCode() == ErrorCode::kCancelled;
    if (!can_retry || ++task.failure_count >= kMaxFailureCount) {
        throw Error(error);
    }
    task.earliest_start_time = std::max(task.crash_window_end_time, now + GetBackoff(task.failure_count));
}

std::set<std::string> ListLostAddresses(TaskGraph& graph, const proto::TaskResult& result, const WorkerList& workers) {
    std::set<std::string> addresses;
    for (const proto::Unit& unit : result.lost_units()) {
        addresses.insert(unit.worker_address());
    }
    if (addresses.empty()) {
        return addresses;
    }
    const std::set registered_workers(workers.begin(), workers.end());
    for (const StageState& stage : graph.GetStages()) {
        for (const AttemptPart& part : stage.tasks | std::views::transform(&TaskState::output) | std::views::join) {
            if (part.has_retained_units &&
                (!registered_workers.contains(part.worker) || part.worker->GetJoinTime() > part.end_time)) {
                addresses.insert(part.worker->GetDescription().address);
            }
        }
    }
    return addresses;
}

bool RecordLostOutput(TaskGraph& graph, const std::set<std::string>& addresses, const Error& error, SchedulerTime now) {
    if (addresses.empty()) {
        return false;
    }
    const auto is_lost = [&](const AttemptPart& part) {
        return part.has_retained_units && addresses.contains(part.worker->GetDescription().address);
    };
    bool has_lost_output = false;
    for (StageState& stage : graph.GetStages()) {
        for (TaskState& task : stage.tasks) {
            if (std::ranges::any_of(task.output, is_lost)) {
                has_lost_output = true;
                if (++task.lost_output_count >= kMaxFailureCount) {
                    throw Error(error);
                }
                task.earliest_start_time = now + GetBackoff(task.lost_output_count);
            }
        }
    }
    return has_lost_output;
}

WorkerList ListCandidateWorkers(const TaskState& task, WorkerList workers, SchedulerTime now) {
    for (const Attempt& attempt : task.running_attempts) {
        // A divided attempt can occupy every worker. Its stalled parts are on unresponsive ones, which `workers` omits.
        const AttemptPart& part = attempt.parts.front();
        const bool has_stalled_relay = part.relay != part.worker && !part.relay->IsResponsive(now);
        if (attempt.parts.size() == 1 && !has_stalled_relay) {
            std::erase(workers, part.worker);
        }
        // A worker that cannot reach the object store is responsive, so only its unfinished part identifies it.
        for (const AttemptPart& other_part : attempt.parts) {
            if (!other_part.is_finished && task.retry_budget.IsOnLastAttempt()) {
                std::erase(workers, other_part.worker);
            }
        }
    }
    const auto was_lost = [&](const auto& worker) {
        return std::ranges::count(task.worker_losses, worker->GetDescription().name, &WorkerLoss::worker_name) > 0;
    };
    if (task.prefers_lost_workers && std::ranges::any_of(workers, was_lost)) {
        std::erase_if(workers, std::not_fn(was_lost));
        return workers;
    }
    const auto has_failed = [&](const auto& worker) { return std::ranges::count(task.failed_workers, worker) > 0; };
    if (!task.running_attempts.empty() || !std::ranges::all_of(workers, has_failed)) {
        std::erase_if(workers, has_failed);
    }
    return workers;
}

bool CanUseRelay(const TaskState& task) { return task.failure_count < kMaxFailuresOfOneKind; }

}  // namespace splitplan
