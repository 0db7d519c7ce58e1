#include "scheduler/late_attempts.hpp"

namespace splitplan {
namespace {

/// A hedge can itself meet a failing worker. Further ones would only add load.
constexpr size_t kMaxConcurrentAttempts = 3;
/// A hedge reads columns that may not be in memory, which takes about this long, so an earlier one gains nothing.
constexpr std::chrono::seconds kMinProgressTimeout{1};
constexpr std::string_view kStragglerCause = "STRAGGLER";

/// The tasks of a scan have similar sizes, whereas a slow partition is usually just large.
bool HasExpectedDuration(const StageState& stage, const TaskState& task) {
    return !task.row_groups.empty() && stage.CountExecutedTasks() >= stage.running_task_indexes.size();
}

void RecordLateParts(const StageState& stage, Attempt& attempt, WorkerPool& worker_pool, SchedulerTime now) {
    if (now - attempt.start_time < kDefaultProbeTimeout + (2 * stage.max_task_duration)) {
        return;
    }
    for (AttemptPart& part : attempt.parts) {
        if (!part.is_finished && !std::exchange(part.is_late, true) && part.worker->RecordLateTask()) {
            worker_pool.EjectWorker(*part.worker, now);
        }
    }
}

/// Returns the time since which a worker must have finished some task for `attempt` not to be late. A worker that
/// finishes other tasks has only queued this one, and a hedge would add load where the cluster is already saturated.
SchedulerTime GetMinProgressTime(const StageState& stage, const TaskState& task, const Attempt& attempt,
                                 SchedulerTime now) {
    const SchedulerTime progress_time = now - kMinProgressTimeout - (kTimeoutPerDelay * stage.max_task_duration);
    if (attempt.start_time >= progress_time) {
        return SchedulerTime::min();
    }
    // The retry budget has no time to try further workers in turn, so they are tried side by side.
    if (task.retry_budget.IsOnLastAttempt()) {
        return SchedulerTime::max();
    }
    return HasExpectedDuration(stage, task) ? progress_time : SchedulerTime::min();
}

std::optional<RetryCause> FindSilentWorker(const Attempt& attempt, SchedulerTime min_progress_time,
                                           const ProbeFunction& probe_worker, SchedulerTime now) {
    std::optional<RetryCause> straggler;
    for (const AttemptPart& part : attempt.parts) {
        if (part.is_finished) {
            continue;
        }
        // A relay probes the workers that it calls, and reports those that stall.
        if (part.relay->IsCallSlow(attempt.start_time, now)) {
            probe_worker(part.relay);
        }
        if (part.relay != part.worker && !part.relay->IsResponsive(now)) {
            return RetryCause{.name = "RELAY_STALLED", .worker = part.relay};
        }
        if (!part.worker->IsResponsive(now)) {
            return RetryCause{.name = "WORKER_STALLED", .worker = part.worker};
        }
        if (part.worker->IsEjected(now)) {
            return RetryCause{.name = "WORKER_SLOW", .worker = part.worker};
        }
        if (part.worker->GetLastTaskTime() < min_progress_time) {
            straggler = {.name = kStragglerCause, .worker = part.worker};
        }
    }
    return straggler;
}

}  // namespace

std::optional<RetryCause> FindHedgeCause(const StageState& stage, TaskState& task, WorkerPool& worker_pool,
                                         const ProbeFunction& probe_worker, SchedulerTime now) {
    if (task.running_attempts.size() >= kMaxConcurrentAttempts) {
        return std::nullopt;
    }
    // A repeated task is late because its columns are not in memory.
    if (HasExpectedDuration(stage, task) &&
        task.running_attempts.front().parts.front().worker == task.preferred_worker) {
        RecordLateParts(stage, task.running_attempts.front(), worker_pool, now);
    }
    std::optional<RetryCause> cause;
    for (const Attempt& attempt : task.running_attempts) {
        cause = FindSilentWorker(attempt, GetMinProgressTime(stage, task, attempt, now), probe_worker, now);
        if (!cause) {
            return std::nullopt;
        }
    }
    // A worker that answers probes is probably still working, so only a few such hedges can start.
    return cause->name != kStragglerCause || worker_pool.TryReserveHedge(now) ? cause : std::nullopt;
}

bool IsOutputLate(const StageState& stage, const AttemptPart& part, const ProbeFunction& probe_worker,
                  SchedulerTime now) {
    // The loss of any other worker is reported by the tasks that read its output.
    if (part.worker == part.relay || !part.worker->IsResponsive(now)) {
        probe_worker(part.worker);
    }
    return part.worker->GetUnresponsiveDuration(now) > stage.max_task_duration;
}

}  // namespace splitplan
