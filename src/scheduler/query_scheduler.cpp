#include "scheduler/query_scheduler.hpp"

#include <algorithm>

#include "scheduler/late_attempts.hpp"
#include "scheduler/merge_stages.hpp"
#include "scheduler/retry_policy.hpp"
#include "scheduler/stage_chains.hpp"

namespace splitplan {
namespace {

/// Enough to hide the round trip that refills the window. It is also the factor by which a stage under a LIMIT widens.
constexpr size_t kRunningTasksPerThread = 4;
/// Each running stage occupies a gRPC thread on its workers, and a UNION ALL can have over 1,000 independent stages.
constexpr size_t kMaxRunningStageCount = 32;

std::set<std::string> ListRetainingAddresses(const TaskState& task) {
    std::set<std::string> addresses;
    for (const AttemptPart& part : task.output) {
        if (part.has_retained_units) {
            addresses.insert(part.worker->GetDescription().address);
        }
    }
    return addresses;
}

std::shared_ptr<WorkerStatus> FindWorker(const WorkerList& workers, const std::string& address) {
    const auto worker =
        std::ranges::find(workers, address, [](const auto& item) { return item->GetDescription().address; });
    return worker == workers.end() ? nullptr : *worker;
}

/// Creating the tasks of a large scan as they are needed lets it start at once, and follow the workers' loads.
bool NeedsTasks(const StageState& stage) { return !stage.HasAllTasks() && stage.pending_task_indexes.empty(); }

}  // namespace

QueryScheduler::QueryScheduler(const ExecutableQuery& query, WorkerPool& worker_pool,
                               std::shared_ptr<const WorkerList> workers, SchedulerActions& actions, SchedulerTime now)
    : query_(query),
      worker_pool_(worker_pool),
      workers_(std::move(workers)),
      actions_(actions),
      start_time_(now),
      next_check_time_(now + worker_pool.GetProbeTimeouts().GetCheckInterval({})),
      routes_(query, worker_pool.GetGrid(workers_)),
      graph_(
          query.plan, ChooseHopPartitionCounts(query, routes_.GetGrid(), *workers_),
          {.abandon_attempt = std::bind_front(&SchedulerActions::AbandonAttempt, &actions), .restart_result = [this] {
               delivered_task_count_ = 0;
               actions_.RestartResult();
           }}) {}

void QueryScheduler::Advance(SchedulerTime now) {
    const bool is_check_due = now >= next_check_time_;
    if (is_check_due) {
        next_check_time_ = now + worker_pool_.GetProbeTimeouts().GetCheckInterval(now - start_time_);
        graph_.DiscardLostOutput([&](const StageState& stage, const AttemptPart& part) {
            return IsOutputLate(stage, part, probe_worker_, now);
        });
    }
    StartRunnableTasks(is_check_due, now);
    StartChains(now);
}

void QueryScheduler::StartRunnableTasks(bool should_hedge, SchedulerTime now) {
    const auto is_running = [](const StageState& stage) { return !stage.running_task_indexes.empty(); };
    size_t running_stage_count = std::ranges::count_if(graph_.GetStages(), is_running);
    for (StageState* stage : graph_.FindRunnableStages()) {
        if (!is_running(*stage) && ++running_stage_count > kMaxRunningStageCount) {
            continue;
        }
        if (NeedsTasks(*stage) && !PrepareStage(*stage, now)) {
            StartRunnableTasks(should_hedge, now);  // The stage's consumers can be runnable now.
            return;
        }
        auto tasks = should_hedge ? SelectLateTasks(*stage, now) : std::vector<TaskState*>();
        if (!tasks.empty() || !stage->pending_task_indexes.empty()) {
            const WorkerList workers =
                fetch_failures_.RemoveExcludedWorkers(SelectUsableWorkers(RefreshWorkers(), probe_worker_, now));
            std::ranges::copy(SelectPendingTasks(*stage, workers, now), std::back_inserter(tasks));
            StartAttempts(*stage, tasks, workers, now);
        }
    }
}

const WorkerList& QueryScheduler::RefreshWorkers() {
    if (auto workers = worker_pool_.ListCompatibleWorkers(); !workers->empty()) {
        workers_ = std::move(workers);
    }
    return *workers_;
}

bool QueryScheduler::PrepareStage(StageState& stage, SchedulerTime now) {
    stage.is_skipped = CanSkipStage(query_, graph_, routes_, *stage.stage, now);
    if (stage.is_skipped) {
        return false;
    }
    if (!stage.segment_cursor) {
        stage.segment_cursor.emplace(query_.stage_segments[stage.stage->stage_id()]);
    }
    stage.segment_batches.push_back(stage.segment_cursor->ReadBatch(query_.batch_segment_count));
    std::vector<RowGroupReference> row_groups = ListRowGroups(stage.segment_batches.back());
    std::vector<TaskState> cached_tasks = actions_.TakeCachedTasks(stage, row_groups);
    const StagePlacement placement{.query = query_,
                                   .graph = graph_,
                                   .stage = *stage.stage,
                                   .workers = RefreshWorkers(),
                                   .routes = routes_,
                                   .replica_groups = worker_pool_.GetReplicaGroups(),
                                   .now = now};
    TaskGraph::AddTasks(stage, CreateTasks(placement, std::move(row_groups), std::move(cached_tasks)));
    return !stage.IsComplete() && !stage.pending_task_indexes.empty();
}

std::vector<TaskState*> QueryScheduler::SelectLateTasks(StageState& stage, SchedulerTime now) {
    std::vector<TaskState*> tasks;
    for (const uint32_t task_index : stage.running_task_indexes) {
        TaskState& task = stage.tasks[task_index];
        if (auto cause = FindHedgeCause(stage, task, worker_pool_, probe_worker_, now)) {
            fetch_failures_.RecordTaskError(cause->worker);
            task.retry_cause = std::move(*cause);
            tasks.push_back(&task);
        }
    }
    return tasks;
}

std::vector<TaskState*> QueryScheduler::SelectPendingTasks(StageState& stage, const WorkerList& workers,
                                                           SchedulerTime now) {
    const size_t window_size = kRunningTasksPerThread * CountThreads(workers);
    if (2 * stage.running_task_indexes.size() > window_size) {
        return {};  // Refilling half a window at a time puts several tasks in each call.
    }
    // A stage with a row limit starts with one task and widens while the limit is not reached.
    const size_t max_running_count =
        stage.stage->has_row_limit()
            ? std::min(window_size, 1 + ((kRunningTasksPerThread - 1) * stage.CountCommittedTasks()))
            : window_size;
    // Backpressure: result tasks run at most one window ahead of the client.
    const size_t end_index =
        &stage == &graph_.GetStages().back() ? delivered_task_count_ + window_size : stage.tasks.size();
    std::vector<TaskState*> tasks;
    for (const uint32_t task_index : stage.pending_task_indexes) {
        if (task_index >= end_index || stage.running_task_indexes.size() + tasks.size() >= max_running_count) {
            break;
        }
        if (stage.tasks[task_index].earliest_start_time <= now) {
            tasks.push_back(&stage.tasks[task_index]);
        }
    }
    return tasks;
}

void QueryScheduler::StartAttempts(StageState& stage, const std::vector<TaskState*>& tasks, const WorkerList& workers,
                                   SchedulerTime now) {
    const bool can_start_chain = CanStartChain(query_, graph_, stage);
    std::vector<TaskAssignment> assignments;
    for (TaskState* task : tasks) {
        const WorkerList candidates = task->has_started ? ListCandidateWorkers(*task, workers, now) : WorkerList();
        if (task->has_started && candidates.empty()) {
            continue;
        }
        Attempt attempt{.start_time = now};
        for (auto& [worker, row_groups] : AssignAttempt(*task, task->has_started ? candidates : workers, routes_)) {
            worker->RecordStartedTask(now);
            const auto relay = CanUseRelay(*task) ? routes_.SelectRelay(worker, now) : worker;
            attempt.parts.push_back({.attempt_id = next_attempt_id_++,
                                     .worker = worker,
                                     .relay = fetch_failures_.IsExcluded(relay) ? worker : relay});
            assignments.push_back({.task = task,
                                   .part = attempt.parts.back(),
                                   .row_groups = std::move(row_groups),
                                   .is_retry = task->has_started});
        }
        if (task->has_started) {
            actions_.ReportRetry(stage, *task);
        }
        TaskGraph::AddAttempt(stage, *task, std::move(attempt));
    }
    if (can_start_chain && assignments.size() == 1) {
        chain_heads_.emplace(stage.stage->stage_id(), std::move(assignments[0]));
    } else if (!assignments.empty()) {
        actions_.StartTasks(stage, std::move(assignments));
    }
}

void QueryScheduler::StartChains(SchedulerTime now) {
    std::map<std::shared_ptr<WorkerStatus>, std::set<uint32_t>> head_ids_by_worker;
    for (const auto& [stage_id, assignment] : chain_heads_) {
        head_ids_by_worker[assignment.part.worker].insert(stage_id);
    }
    for (const auto& [worker, head_ids] : head_ids_by_worker) {
        std::vector<ChainedAssignment> chain;
        for (const uint32_t stage_id : FindStageChain(graph_, head_ids)) {
            chain.push_back(AssignChainedTask(graph_.GetStages()[stage_id], worker, now));
        }
        if (!chain.empty()) {
            actions_.StartChain(chain);
        }
    }
    for (auto& [stage_id, assignment] : std::exchange(chain_heads_, {})) {
        actions_.StartTasks(graph_.GetStages()[stage_id], {std::move(assignment)});
    }
}

ChainedAssignment QueryScheduler::AssignChainedTask(StageState& stage, const std::shared_ptr<WorkerStatus>& worker,
                                                    SchedulerTime now) {
    if (auto head = chain_heads_.extract(stage.stage->stage_id())) {
        return {.stage = &stage, .assignment = std::move(head.mapped())};
    }
    TaskGraph::AddTasks(stage, {TaskState{.preferred_worker = worker}});
    const AttemptPart part{.attempt_id = next_attempt_id_++, .worker = worker, .relay = worker};
    TaskGraph::AddAttempt(stage, stage.tasks[0], {.start_time = now, .parts = {part}});
    return {.stage = &stage, .assignment = {.task = stage.tasks.data(), .part = part}};
}

void QueryScheduler::HandleOutcome(TaskOutcome outcome, SchedulerTime now) {
    proto::TaskResult& result = outcome.result;
    StageState& stage = graph_.GetStages()[outcome.stage_id];
    const auto record_load = [&](const auto& report) {
        TaskState& task = stage.tasks.at(report.task_index());
        const AttemptPart* part = TaskGraph::FindRunningPart(task, report.attempt_id());
        if (part == nullptr) {
            return;
        }
        part->worker->RecordFinishedTask(report.backlog(), report.is_cache_thrashing(), now, part->is_late);
        if (!task.row_groups.empty()) {
            fetch_failures_.RecordFinishedScan(part->worker);
            scan_latencies_[outcome.stage_id].emplace_back(
                part->worker, report.latency_microseconds() > 0
                                  ? std::chrono::microseconds(report.latency_microseconds())
                                  : now - FindAttempt(task, report.attempt_id())->start_time);
        }
    };
    std::shared_ptr<WorkerStatus> last_worker = outcome.callee;
    if (!result.merged_attempts().empty()) {
        std::ranges::for_each(result.merged_attempts(), record_load);
        graph_.FinishMergedAttempts(stage, std::move(result), now);
    } else {
        TaskState& task = stage.tasks.at(result.task_index());
        const AttemptPart* part = TaskGraph::FindRunningPart(task, result.attempt_id());
        if (part == nullptr) {
            return;  // The outcome was already on its way when the attempt was abandoned.
        }
        const bool is_stall = result.worker_state() == proto::TaskResult::STALLED;
        if (result.worker_state() != proto::TaskResult::RESPONSIVE && !outcome.is_call_failure) {
            part->worker->MarkUnresponsive(now, part->relay, is_stall);
        }
        if (!result.error().empty()) {
            HandleFailure(stage, task, *part, outcome, now);
            return;
        }
        if (is_stall) {
            return;
        }
        record_load(result);
        last_worker = part->worker;
        graph_.FinishPart(stage, task, std::move(result), now);
    }
    if (stage.IsComplete()) {
        RecordScanLatencies(std::exchange(scan_latencies_[outcome.stage_id], {}));
        actions_.ReportCompleteStage(stage, *last_worker);
    }
}

void QueryScheduler::HandleFailure(StageState& stage, TaskState& task, const AttemptPart& part,
                                   const TaskOutcome& outcome, SchedulerTime now) {
    const auto failed_worker = outcome.is_call_failure ? part.relay : part.worker;
    failed_worker->GetScannedRowGroups().ClearRowGroups();
    const std::string& text = outcome.result.error();
    const Error error = Error::Parse(text).value_or(Error(ErrorCode::kInternal, "{}", text));
    const bool is_connection_lost = outcome.result.worker_state() == proto::TaskResult::DISCONNECTED;
    if (is_connection_lost && failed_worker == part.worker) {
        DiscountExternalLosses(task, RefreshWorkers(), probe_worker_, now);
        RecordWorkerCrash(stage, task, *FindAttempt(task, part.attempt_id), error, failed_worker->GetDescription().name,
                          workers_->size(), now);
    }
    std::set<std::string> lost_addresses = ListLostAddresses(graph_, outcome.result, RefreshWorkers());
    if (!RecordLostOutput(graph_, lost_addresses, error, now)) {
        if (!outcome.is_call_failure && outcome.result.worker_state() == proto::TaskResult::RESPONSIVE) {
            RecordReportedError(task, *FindAttempt(task, part.attempt_id), error, now);
        }
        fetch_failures_.RecordTaskError(part.worker);
        RecordTaskFailure(task, error, now);
    } else if (const auto producer = FindWorker(*workers_, outcome.result.lost_units(0).worker_address())) {
        fetch_failures_.RecordFailure(part.worker, producer, error, now);
    }
    task.retry_cause = {.name = error.GetCodeName(), .worker = failed_worker};
    if (outcome.result.worker_state() != proto::TaskResult::RESPONSIVE) {
        task.retry_cause.name = failed_worker == part.worker ? "WORKER_DISCONNECTED" : "RELAY_DISCONNECTED";
    }
    graph_.FailAttempt(stage, task, outcome.result.attempt_id());

    if (lost_addresses.empty()) {
        task.failed_workers.push_back(failed_worker);
    }
    if (is_connection_lost) {
        lost_addresses.insert(failed_worker->GetDescription().address);
    }
    DiscardOutputOfWorkers(lost_addresses);
}

void QueryScheduler::DiscardOutputOfWorkers(const std::set<std::string>& addresses) {
    graph_.DiscardLostOutput([&](const StageState& /*stage*/, const AttemptPart& part) {
        return addresses.contains(part.worker->GetDescription().address);
    });
}

const TaskState* QueryScheduler::GetNextResult() const {
    const auto& tasks = graph_.GetStages().back().tasks;
    const bool is_committed = delivered_task_count_ < tasks.size() && !tasks[delivered_task_count_].output.empty();
    return is_committed ? &tasks[delivered_task_count_] : nullptr;
}

bool QueryScheduler::IsNextResultLate(SchedulerTime now) const {
    return std::ranges::any_of(GetNextResult()->output, [&](const AttemptPart& part) {
        return part.has_retained_units && IsOutputLate(graph_.GetStages().back(), part, probe_worker_, now);
    });
}

void QueryScheduler::HandleDeliveredResult() {
    graph_.GetStages().back().tasks[delivered_task_count_++].output.clear();
}

void QueryScheduler::HandleLostResult(const Error& error, SchedulerTime now) {
    TaskState& task = graph_.GetStages().back().tasks[delivered_task_count_];
    RecordTaskFailure(task, error, now);
    DiscardOutputOfWorkers(ListRetainingAddresses(task));
}

bool QueryScheduler::IsFinished() const {
    const StageState& stage = graph_.GetStages().back();
    return stage.HasAllTasks() && delivered_task_count_ == stage.tasks.size();
}

}  // namespace splitplan
