#include "query/query_executor.hpp"

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "base/fast_path_metrics.hpp"
#include "base/thread.hpp"
#include "bridge/unit_reader.hpp"
#include "query/scheduler_events.hpp"
#include "query/task_requests.hpp"
#include "scheduler/merge_stages.hpp"
#include "scheduler/query_cost.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kWorkerRegistrationTimeout{10};

std::shared_ptr<const WorkerList> WaitForWorkers(WorkerPool& worker_pool, QueryListener& listener) {
    const auto deadline = SchedulerClock::now() + kWorkerRegistrationTimeout;
    auto workers = worker_pool.ListCompatibleWorkers();
    while (workers->empty()) {
        if (SchedulerClock::now() >= deadline) {
            throw Error(ErrorCode::kUnavailable, "no worker registered within timeout={}; start a worker",
                        kWorkerRegistrationTimeout);
        }
        listener.ReportProgress({});
        std::this_thread::sleep_for(worker_pool.GetProbeTimeouts().GetCheckInterval({}));
        workers = worker_pool.ListCompatibleWorkers();
    }
    return workers;
}

}  // namespace

QueryExecutor::QueryExecutor(const ExecutableQuery& query, WorkerPool& worker_pool, ChannelPool& channels,
                             BatchStorage& result_storage, QueryListener& listener, RowCountObserver observe_row_count)
    : query_(query),
      worker_pool_(worker_pool),
      channels_(channels),
      result_storage_(result_storage),
      listener_(listener),
      observe_row_count_(std::move(observe_row_count)),
      scheduler_([&] {
          auto workers = WaitForWorkers(worker_pool, listener);
          return QueryScheduler(query, worker_pool, std::move(workers), *this, SchedulerClock::now());
      }()),
      dispatcher_(
          query.request_prototype.query_id(),
          [this](const auto& worker) { return scheduler_.GetRoutes().SelectRelay(worker, SchedulerClock::now()); },
          query.task_deadline) {}

proto::QuerySummary QueryExecutor::RunQuery() {
    for (bool has_started = false; !scheduler_.IsFinished();) {
        const auto now = SchedulerClock::now();
        if (now >= scheduler_.GetNextCheckTime()) {
            listener_.ReportProgress(GetProgress());
        }
        scheduler_.Advance(now);
        if (!std::exchange(has_started, true)) {
            listener_.ReportStartedTasks([this] { dispatcher_.CancelCalls(); });
        }
        const bool has_result = scheduler_.GetNextResult() != nullptr;
        HandleOutcomes(has_result ? SchedulerDuration() : scheduler_.GetNextCheckTime() - SchedulerClock::now());
        if (const TaskState* task = scheduler_.GetNextResult()) {
            DeliverResult(*task);
        }
    }
    const auto& stages = scheduler_.GetGraph().GetStages();
    summary_.set_row_count(stages.back().committed_row_count);
    summary_.mutable_statistics()->set_task_count(GetProgress().completed_task_count);
    for (const SegmentList& batch : stages | std::views::transform(&StageState::segment_batches) | std::views::join) {
        summary_.mutable_statistics()->set_segments_scanned(summary_.statistics().segments_scanned() + batch.size());
    }
    std::ranges::for_each(stages, RecordScannedRowGroups);
    cached_stages_.StoreOutputs(scheduler_.GetGraph());
    return summary_;
}

QueryProgress QueryExecutor::GetProgress() const {
    QueryProgress progress{.cpu_microseconds = summary_.statistics().cpu_microseconds()};
    for (const StageState& stage : scheduler_.GetGraph().GetStages()) {
        progress.task_count += stage.EstimateTaskCount() - stage.cached_task_count;
        progress.completed_task_count += stage.CountExecutedTasks();
    }
    return progress;
}

proto::RunTasksRequest QueryExecutor::BuildRequest(const StageState& stage) const {
    proto::RunTasksRequest request = BuildStageRequest(query_, scheduler_.GetGraph(), stage);
    *request.mutable_priority() =
        BuildQueryPriority(query_, summary_.statistics(), CountThreads(scheduler_.GetWorkers()), SchedulerClock::now());
    return request;
}

proto::Task QueryExecutor::PrepareTask(const StageState& stage, const TaskAssignment& assignment) {
    const AttemptPart& part = assignment.part;
    if (part.relay == part.worker && !part.worker->GetClient().IsConnected()) {
        part.worker->GetScannedRowGroups().ClearRowGroups();  // The worker may have restarted.
    }
    listener_.RecordDispatch(stage.stage->stage_id(), part.attempt_id);
    return BuildTask(scheduler_.GetGraph(), *stage.stage, assignment);
}

void QueryExecutor::StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) {
    std::map<const UploadParts*, std::vector<TaskDispatch>> dispatches_by_parts;
    for (const TaskAssignment& assignment : assignments) {
        const AttemptPart& part = assignment.part;
        auto& dispatches = dispatches_by_parts[upload_partitioner_.FindParts(stage, assignment.task->task_index)];
        dispatches.push_back(
            {.task = PrepareTask(stage, assignment),
             .worker = part.worker,
             .relay = part.relay,
             .is_mergeable = !assignment.is_retry && part.worker == assignment.task->preferred_worker});
    }
    for (auto& [parts, dispatches] : dispatches_by_parts) {
        proto::RunTasksRequest request = BuildRequest(stage);
        for (proto::TaskInput& input : *request.mutable_complete_inputs()) {
            if (parts != nullptr && parts->contains(input.input_id())) {
                *input.mutable_upload() = parts->at(input.input_id()).description;
            }
        }
        dispatcher_.StartTasks(std::move(request), FindRelayMergeStage(query_.plan, *stage.stage),
                               std::move(dispatches));
    }
}

void QueryExecutor::StartChain(std::span<const ChainedAssignment> chain) {
    CountFastPathUse("chain_stages");
    std::vector<proto::RunTasksRequest> requests;
    for (const auto& [stage, assignment] : chain) {
        *requests.emplace_back(BuildRequest(*stage)).add_tasks() = PrepareTask(*stage, assignment);
    }
    dispatcher_.StartChain(chain[0].assignment.part.worker, std::move(requests));
}

void QueryExecutor::RestartResult() { listener_.RestartResult(); }

std::vector<TaskState> QueryExecutor::TakeCachedTasks(const StageState& stage,
                                                      std::vector<RowGroupReference>& row_groups) {
    return cached_stages_.TakeCachedTasks(stage, row_groups);
}

void QueryExecutor::ReportRetry(const StageState& stage, const TaskState& task) {
    summary_.mutable_statistics()->set_retry_count(summary_.statistics().retry_count() + 1);
    LogRetry(query_.request_prototype.query_id(), stage, task);
}

void QueryExecutor::ReportCompleteStage(const StageState& stage, const WorkerStatus& last_worker) {
    LogSlowStage(query_.request_prototype.query_id(), stage, last_worker);
    if (const proto::ExpectedRowCount& expected = stage.stage->expected_row_count();
        observe_row_count_ && stage.stage->has_expected_row_count() &&
        (stage.committed_row_count < expected.minimum() || stage.committed_row_count > expected.maximum())) {
        observe_row_count_(expected, stage.committed_row_count);
    }
}

void QueryExecutor::HandleOutcomes(SchedulerDuration timeout) {
    for (TaskOutcome& outcome : dispatcher_.WaitForOutcomes(timeout)) {
        AddStatistics(outcome.result.statistics(), *summary_.mutable_statistics());
        for (const proto::TaskProfile& profile : outcome.result.profiles()) {
            listener_.RecordTask(profile);
        }
        scheduler_.HandleOutcome(std::move(outcome), SchedulerClock::now());
    }
}

void QueryExecutor::DeliverResult(const TaskState& task) {
    BatchBuffer batches(result_storage_);
    try {
        FetchOutput(task, batches);
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kUnitLost) {
            throw;
        }
        scheduler_.HandleLostResult(error, SchedulerClock::now());
        return;
    }
    scheduler_.HandleDeliveredResult();
    listener_.AppendResult(batches);
}

void QueryExecutor::FetchOutput(const TaskState& task, BatchBuffer& batches) {
    proto::FetchBatchesRequest request;
    request.set_query_id(query_.request_prototype.query_id());
    request.set_user(query_.request_prototype.user());
    uint64_t byte_count = 0;
    for (const AttemptPart& part : task.output) {
        request.mutable_units()->MergeFrom(part.units);
        byte_count += part.units[0].byte_count();
    }
    listener_.CheckResultSize(byte_count);
    const auto read_units = [&](const std::stop_token& stop_token) {
        UnitReader reader(channels_, std::move(request), stop_token);
        while (auto batch = reader.ReadBatch()) {
            batches.AppendBatch(std::move(*batch));
        }
    };
    if (std::ranges::none_of(task.output, &AttemptPart::has_retained_units)) {
        read_units({});
        return;
    }
    // A second thread reads, so that this one can observe a cancellation or a paused worker.
    std::packaged_task<void(const std::stop_token&)> fetch(read_units);
    std::future<void> completion = fetch.get_future();
    const std::jthread thread = StartThread(std::move(fetch));
    while (completion.wait_for(worker_pool_.GetProbeTimeouts().GetCheckInterval({})) != std::future_status::ready) {
        listener_.ReportProgress(GetProgress());
        if (scheduler_.IsNextResultLate(SchedulerClock::now())) {
            throw Error(ErrorCode::kUnitLost, "the worker that retains task_index={} of the result is unresponsive",
                        task.task_index);
        }
    }
    completion.get();
}

}  // namespace splitplan
