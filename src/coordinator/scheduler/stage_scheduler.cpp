#include "coordinator/scheduler/stage_scheduler.hpp"

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "base/thread.hpp"
#include "bridge/unit_reader.hpp"
#include "coordinator/scheduler/merge_stages.hpp"
#include "coordinator/scheduler/retry_policy.hpp"
#include "coordinator/scheduler/scheduler_events.hpp"
#include "coordinator/scheduler/task_creation.hpp"
#include "coordinator/scheduler/task_requests.hpp"
#include "coordinator/scheduler/work_stealing.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{25};
constexpr std::chrono::seconds kWorkerRegistrationTimeout{10};
constexpr size_t kRunningTasksPerThread = 4;
/// Each running stage occupies a gRPC thread on its workers, and a UNION ALL can have over 1,000 independent stages.
constexpr size_t kMaxRunningStageCount = 32;
constexpr uint32_t kMaxRelayedFailureCount = 2;
constexpr size_t kRowLimitGrowthFactor = 3;

void RecordScannedRowGroups(const StageState& stage) {
    for (const TaskState& task : stage.tasks) {
        // Only an attempt on the preferred worker is merged.
        if (task.merged_task_index ||
            (task.has_started && task.output.size() == 1 && task.output[0].worker == task.preferred_worker)) {
            for (const RowGroupReference& row_group : task.row_groups) {
                task.preferred_worker->GetScannedRowGroups().AddRowGroup(row_group.placement_hash);
            }
        }
    }
}

}  // namespace

StageScheduler::StageScheduler(const ExecutableQuery& query, WorkerPool& worker_pool, BatchStorage& result_storage,
                               QueryListener& listener)
    : query_(query),
      worker_pool_(worker_pool),
      result_storage_(result_storage),
      listener_(listener),
      routes_(query, worker_pool.GetGrid(WaitForWorkers())),
      graph_(query.plan, ChooseHopPartitionCounts(query, routes_.GetGrid(), *WaitForWorkers()),
             {.abandon_attempt = [this](uint32_t attempt_id) { dispatcher_.AbandonAttempt(attempt_id); },
              .restart_result =
                  [this] {
                      delivered_task_count_ = 0;
                      listener_.RestartResult();
                  }}) {}

proto::QuerySummary StageScheduler::RunQuery() {
    const StageState& result_stage = graph_.GetStages().back();
    auto next_check_time = SchedulerClock::now() + GetCheckInterval({}, query_.plan.uses_relays());
    while (result_stage.tasks.empty() || delivered_task_count_ < result_stage.tasks.size()) {
        const auto now = SchedulerClock::now();
        const bool is_check_due = now >= next_check_time;
        if (is_check_due) {
            next_check_time = now + GetCheckInterval(now - start_time_, query_.plan.uses_relays());
            progress_ = GetProgress();
            listener_.ReportProgress(progress_);
            worker_pool_.ExtendProbeTimeoutsIfOverloaded(SchedulerClock::now());
            graph_.DiscardLostOutput([&](const StageState& stage, const AttemptPart& part) {
                return IsOutputUnreachable(stage, part, now);
            });
        }
        StartRunnableTasks(is_check_due);
        for (TaskOutcome& outcome : dispatcher_.WaitForOutcomes(next_check_time - SchedulerClock::now())) {
            HandleOutcome(outcome);
        }
        DeliverResults();
    }
    summary_.set_row_count(result_stage.committed_row_count);
    summary_.mutable_statistics()->set_task_count(GetProgress().completed_task_count);
    std::ranges::for_each(graph_.GetStages(), RecordScannedRowGroups);
    cached_stages_.StoreOutputs(graph_);
    return summary_;
}

std::shared_ptr<const WorkerList> StageScheduler::WaitForWorkers() {
    const auto deadline = SchedulerClock::now() + kWorkerRegistrationTimeout;
    auto workers = worker_pool_.ListCompatibleWorkers();
    while (workers->empty()) {
        if (SchedulerClock::now() >= deadline) {
            throw Error(ErrorCode::kUnavailable, "no worker registered within timeout={}; start a worker",
                        kWorkerRegistrationTimeout);
        }
        listener_.ReportProgress(progress_);
        std::this_thread::sleep_for(kCheckInterval);
        workers = worker_pool_.ListCompatibleWorkers();
    }
    return workers;
}

QueryProgress StageScheduler::GetProgress() const {
    QueryProgress progress{.cpu_microseconds = summary_.statistics().cpu_microseconds()};
    for (const StageState& stage : graph_.GetStages()) {
        progress.task_count += stage.tasks.size() - stage.cached_task_count;
        progress.completed_task_count += stage.CountExecutedTasks();
    }
    return progress;
}

void StageScheduler::StartRunnableTasks(bool should_hedge) {
    const auto is_running = [](const StageState& stage) { return !stage.running_task_indexes.empty(); };
    size_t running_stage_count = std::ranges::count_if(graph_.GetStages(), is_running);
    for (StageState* stage : graph_.FindRunnableStages()) {
        if (!should_hedge && !stage->tasks.empty() && stage->pending_task_indexes.empty()) {
            continue;
        }
        if (!is_running(*stage) && ++running_stage_count > kMaxRunningStageCount) {
            continue;
        }
        if (stage->tasks.empty() && !PrepareStage(*stage)) {
            StartRunnableTasks(should_hedge);  // The stage's consumers can be runnable now.
            return;
        }
        const auto now = SchedulerClock::now();
        std::vector<TaskState*> tasks;
        for (const uint32_t task_index : stage->running_task_indexes) {
            TaskState& task = stage->tasks[task_index];
            if (auto cause = should_hedge ? FindHedgeCause(*stage, task, worker_pool_, now) : std::nullopt) {
                task.retry_cause = std::move(*cause);
                tasks.push_back(&task);
            }
        }
        if (!tasks.empty() || !stage->pending_task_indexes.empty()) {
            const WorkerList workers = SelectUsableWorkers(*WaitForWorkers());
            std::ranges::copy(SelectPendingTasks(*stage, workers), std::back_inserter(tasks));
            StartAttempts(*stage, tasks, workers);
        }
    }
}

bool StageScheduler::PrepareStage(StageState& stage) {
    stage.is_skipped = CanSkipStage(query_, graph_, routes_, *stage.stage);
    if (stage.is_skipped) {
        return false;
    }
    TaskGraph::SetTasks(stage, CreateTasks(query_, graph_, *stage.stage, *WaitForWorkers(), routes_, cached_stages_));
    return !stage.IsComplete();
}

std::vector<TaskState*> StageScheduler::SelectPendingTasks(StageState& stage, const WorkerList& workers) {
    if (&stage != &graph_.GetStages().back() && UsesWorkStealing(*stage.stage)) {
        return SelectTasksWithStealing(stage, workers);
    }
    const size_t window_size = kRunningTasksPerThread * CountThreads(workers);
    if (2 * stage.running_task_indexes.size() > window_size) {
        return {};  // Refilling half a window at a time puts several tasks in each call.
    }
    // A stage with a row limit starts with one task and widens while the limit is not reached.
    const size_t max_running_count =
        stage.stage->has_row_limit() ? std::min(window_size, 1 + (kRowLimitGrowthFactor * stage.CountCommittedTasks()))
                                     : window_size;
    // Backpressure: result tasks run at most one window ahead of the client.
    const size_t end_index =
        &stage == &graph_.GetStages().back() ? delivered_task_count_ + window_size : stage.tasks.size();
    const auto now = SchedulerClock::now();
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

void StageScheduler::StartAttempts(StageState& stage, const std::vector<TaskState*>& tasks, const WorkerList& workers) {
    std::vector<TaskDispatch> dispatches;
    proto::ExecutionStatistics& statistics = *summary_.mutable_statistics();
    for (TaskState* task : tasks) {
        const WorkerList candidates = task->has_started ? ListCandidateWorkers(*task, workers) : WorkerList();
        if (task->has_started && candidates.empty()) {
            continue;
        }
        Attempt attempt{.start_time = SchedulerClock::now()};
        for (const auto& [worker, row_groups] :
             AssignAttempt(*task, task->has_started ? candidates : workers, routes_.GetGrid())) {
            const uint32_t attempt_id = next_attempt_id_++;
            // Repeated failures can be caused by the relay.
            const auto relay = task->failure_count < kMaxRelayedFailureCount ? routes_.SelectRelay(worker) : worker;
            if (relay == worker && !worker->IsConnected()) {
                worker->GetScannedRowGroups().ClearRowGroups();  // The worker may have restarted.
            }
            attempt.parts.push_back({.attempt_id = attempt_id, .worker = worker, .relay = relay});
            dispatches.push_back({.task = BuildTask(graph_, *stage.stage, *task, attempt_id, row_groups, *worker),
                                  .worker = worker,
                                  .relay = relay,
                                  .is_mergeable = !task->has_started && worker == task->preferred_worker});
        }
        if (task->has_started) {
            statistics.set_retry_count(statistics.retry_count() + 1);
            ReportRetry(query_.request_prototype.query_id(), stage, *task);
        }
        TaskGraph::AddAttempt(stage, *task, std::move(attempt));
    }
    if (dispatches.empty()) {
        return;
    }
    proto::RunTasksRequest request = BuildStageRequest(query_, graph_, stage);
    request.set_query_age_milliseconds((SchedulerClock::now() - start_time_) / std::chrono::milliseconds(1));
    request.set_query_service_microseconds(statistics.cpu_microseconds() / CountThreads(workers));
    dispatcher_.StartTasks(std::move(request), std::move(dispatches));
}

void StageScheduler::HandleOutcome(TaskOutcome& outcome) {
    proto::TaskResult& result = outcome.result;
    AddStatistics(result.statistics(), *summary_.mutable_statistics());
    for (const proto::TaskProfile& profile : result.profiles()) {
        listener_.RecordTask(profile);
    }
    StageState& stage = graph_.GetStages()[outcome.stage_id];
    if (!result.merged_attempts().empty()) {
        graph_.FinishMergedAttempts(stage, std::move(result));
        ReportSlowStage(query_.request_prototype.query_id(), stage, *outcome.callee);
        return;
    }
    TaskState& task = stage.tasks.at(result.task_index());
    const AttemptPart* part = TaskGraph::FindRunningPart(task, result.attempt_id());
    if (part == nullptr) {
        return;  // An earlier outcome of the same batch abandoned the attempt.
    }
    if (result.worker_state() != proto::TaskResult::RESPONSIVE && !outcome.is_call_failure) {
        part->worker->MarkUnresponsive(part->relay, result.worker_state() == proto::TaskResult::STALLED);
    }
    if (!result.error().empty()) {
        HandleFailure(stage, task, *part, outcome);
    } else if (result.worker_state() != proto::TaskResult::STALLED) {
        const auto worker = part->worker;
        graph_.FinishPart(stage, task, std::move(result));
        ReportSlowStage(query_.request_prototype.query_id(), stage, *worker);
    }
}

void StageScheduler::HandleFailure(StageState& stage, TaskState& task, const AttemptPart& part,
                                   const TaskOutcome& outcome) {
    const auto failed_worker = outcome.is_call_failure ? part.relay : part.worker;
    failed_worker->GetScannedRowGroups().ClearRowGroups();
    const std::string& text = outcome.result.error();
    const Error error = Error::Parse(text).value_or(Error(ErrorCode::kInternal, "{}", text));
    const bool is_connection_lost = outcome.result.worker_state() == proto::TaskResult::DISCONNECTED;
    const auto now = SchedulerClock::now();
    if (is_connection_lost && failed_worker == part.worker) {
        RecordWorkerCrash(stage, task, *FindAttempt(task, part.attempt_id), error,
                          worker_pool_.ListRegisteredWorkers()->size(), now);
    }
    RecordTaskFailure(task, error, now);
    task.retry_cause = {.name = error.GetCodeName(), .worker = failed_worker};
    if (outcome.result.worker_state() != proto::TaskResult::RESPONSIVE) {
        task.retry_cause.name = failed_worker == part.worker ? "WORKER_DISCONNECTED" : "RELAY_DISCONNECTED";
    }
    graph_.FailAttempt(stage, task, outcome.result.attempt_id());

    // A worker that has lost one unit has almost certainly lost all; discarding them together saves repeated failures.
    std::set<std::string> lost_addresses;
    for (const proto::Unit& unit : outcome.result.lost_units()) {
        lost_addresses.insert(unit.worker_address());
    }
    if (lost_addresses.empty()) {
        task.failed_workers.push_back(failed_worker);
    }
    if (is_connection_lost) {
        lost_addresses.insert(failed_worker->GetDescription().address);
    }
    DiscardOutputOfWorkers(lost_addresses);
}

void StageScheduler::DiscardOutputOfWorkers(const std::set<std::string>& addresses) {
    graph_.DiscardLostOutput([&](const StageState& /*stage*/, const AttemptPart& part) {
        return addresses.contains(part.worker->GetDescription().address);
    });
}

void StageScheduler::DeliverResults() {
    StageState& stage = graph_.GetStages().back();
    while (delivered_task_count_ < stage.tasks.size() && !stage.tasks[delivered_task_count_].output.empty()) {
        TaskState& task = stage.tasks[delivered_task_count_];
        BatchBuffer batches(result_storage_);
        if (!TryFetchOutput(stage, task, batches)) {
            return;
        }
        task.output.clear();
        ++delivered_task_count_;
        listener_.AppendResult(batches);
        StartRunnableTasks(/*should_hedge=*/false);
    }
}

bool StageScheduler::TryFetchOutput(const StageState& stage, TaskState& task, BatchBuffer& batches) {
    proto::FetchBatchesRequest request;
    request.set_query_id(query_.request_prototype.query_id());
    request.set_user(query_.request_prototype.user());
    std::set<std::string> addresses;
    uint64_t byte_count = 0;
    for (const AttemptPart& part : task.output) {
        request.mutable_units()->MergeFrom(part.units);
        byte_count += part.units[0].byte_count();
        if (part.has_retained_units) {
            addresses.insert(part.worker->GetDescription().address);
        }
    }
    listener_.CheckResultSize(byte_count);
    const auto read_units = [&](const std::stop_token& stop_token) {
        UnitReader reader(worker_pool_.GetChannels(), std::move(request), stop_token);
        while (auto batch = reader.ReadBatch()) {
            batches.AppendBatch(std::move(*batch));
        }
    };
    if (addresses.empty()) {
        read_units({});
        return true;
    }
    try {
        // A second thread reads, so that this one can observe a cancellation or a paused worker.
        std::packaged_task<void(const std::stop_token&)> fetch(read_units);
        std::future<void> completion = fetch.get_future();
        const std::jthread thread = StartThread(std::move(fetch));
        while (completion.wait_for(kCheckInterval) != std::future_status::ready) {
            listener_.ReportProgress(progress_);
            if (std::ranges::any_of(task.output, [&](const AttemptPart& part) {
                    return part.has_retained_units && IsOutputUnreachable(stage, part, SchedulerClock::now());
                })) {
                throw Error(ErrorCode::kUnitLost, "the worker that retains task_index={} of the result is unresponsive",
                            task.task_index);
            }
        }
        completion.get();
        return true;
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kUnitLost) {
            throw;
        }
        RecordTaskFailure(task, error, SchedulerClock::now());
    }
    DiscardOutputOfWorkers(addresses);
    return false;
}

}  // namespace splitplan
