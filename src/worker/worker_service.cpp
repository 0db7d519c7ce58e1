#include "worker/worker_service.hpp"

#include "bridge/batch_stream.hpp"
#include "catalog/membership.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "scan/row_group_statistics.hpp"
#include "worker/input_fetch.hpp"
#include "worker/stage_chain.hpp"
#include "worker/task_runner.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxForwardedInlineBytes = 16 << 10;

/// While it is held, the inputs stay in the cache.
using CachedInputs = std::vector<std::shared_ptr<const BatchBuffer>>;

bool IsInline(const proto::TaskInput& input) {
    return !input.has_upload() &&
           std::ranges::all_of(input.units(), [](const proto::Unit& unit) { return unit.worker_address().empty(); });
}

bool IsSmallAndInline(const proto::TaskInput& input) {
    return IsInline(input) && input.ByteSizeLong() <= kMaxForwardedInlineBytes;
}

/// Returns the complete inputs of `request` for which `is_skipped` is false, or nullopt unless all of those are cached.
std::optional<CachedInputs> FindCachedInputs(InputCache& cache, const proto::RunTasksRequest& request,
                                             bool (*is_skipped)(const proto::TaskInput&)) {
    CachedInputs inputs;
    for (const proto::TaskInput& input : request.complete_inputs()) {
        if (!is_skipped(input) && !inputs.emplace_back(cache.FindBatches(request.user(), input))) {
            return std::nullopt;
        }
    }
    return inputs;
}

/// One request of a RUN_TASKS call, which its queued and running tasks own.
class StageRun : public std::enable_shared_from_this<StageRun> {
public:
    /// Receives the result of each task, on the task's thread.
    using ResultHandler = std::function<void(proto::TaskResult result)>;

    StageRun(WorkerResources& worker, WorkerServer::CallPointer call, proto::RunTasksRequest request,
             ResultHandler handle_result)
        : call_(std::move(call)),
          request_(std::move(request)),
          handle_result_(std::move(handle_result)),
          stage_{.worker = worker,
                 .request = request_,
                 .stop_token = call_->GetStopToken(),
                 .outputs = worker.units.OpenQuery(request_.query_id())},
          on_cancelled_(stage_.stop_token, [&worker] { worker.scheduler.PromoteCancelledTasks(); }) {}

    /// Does not block. A task that waited for a remote input would keep another from starting, so a thread of
    /// `fetch_threads` loads such inputs first. The first task that runs loads any others.
    void StartTasks(ThreadPool& fetch_threads) {
        cached_inputs_ = FindCachedInputs(stage_.worker.inputs, request_, IsInline);
        if (cached_inputs_) {
            SubmitTasks();
            return;
        }
        fetch_threads.SubmitJob([this, self = shared_from_this()] {
            if (TryLoadInputs()) {
                call_->RunStep([this] { SubmitTasks(); });
                return;
            }
            for (const proto::Task& task : request_.tasks()) {
                SendResult(task, *input_failure_);
            }
        });
    }

private:
    bool TryLoadInputs() {
        const std::scoped_lock lock(inputs_mutex_);
        if (!std::exchange(has_loaded_inputs_, true)) {
            input_failure_ = LoadCompleteInputs(stage_);
        }
        return !input_failure_;
    }

    void SubmitTasks() {
        std::vector<CpuScheduler::TaskFunction> functions;
        for (const proto::Task& task : request_.tasks()) {
            functions.emplace_back([this, self = shared_from_this(), &task](ScheduledTask& scheduled_task) {
                proto::TaskResult result = TryLoadInputs() ? RunTask(stage_, task, scheduled_task) : *input_failure_;
                if (result.error().empty() || !scheduled_task.TryRestart()) {
                    SendResult(task, std::move(result));
                }
            });
        }
        stage_.worker.scheduler.SubmitTasks(stage_.request, std::move(functions), stage_.stop_token);
        if (stage_.stop_token.stop_requested()) {
            stage_.worker.scheduler.PromoteCancelledTasks();  // `on_cancelled_` can have run before the submission.
        }
    }

    void SendResult(const proto::Task& task, proto::TaskResult result) {
        result.set_task_index(task.task_index());
        result.set_attempt_id(task.attempt_id());
        handle_result_(std::move(result));
    }

    WorkerServer::CallPointer call_;
    const proto::RunTasksRequest request_;
    ResultHandler handle_result_;
    StageContext stage_;
    std::optional<CachedInputs> cached_inputs_;
    std::mutex inputs_mutex_;
    bool has_loaded_inputs_ = false;
    std::optional<proto::TaskResult> input_failure_;  ///< Constant once the inputs are loaded.
    std::stop_callback<std::function<void()>> on_cancelled_;
};

/// One RUN_TASKS call, which its StageRuns own.
class RunTasksCall : public std::enable_shared_from_this<RunTasksCall> {
public:
    RunTasksCall(WorkerResources& worker, ThreadPool& fetch_threads, WorkerServer::CallPointer call,
                 std::atomic<uint32_t>& call_count)
        : worker_(worker), fetch_threads_(fetch_threads), call_(std::move(call)), call_count_(call_count) {
        ++call_count_;
    }
    RunTasksCall(const RunTasksCall&) = delete;
    RunTasksCall& operator=(const RunTasksCall&) = delete;
    ~RunTasksCall() { --call_count_; }

    void StartRequest(proto::RunTasksRequest request) {
        if (request.chained_requests().empty()) {
            remaining_task_count_ = request.tasks_size();
            StartStage(std::move(request));
            return;
        }
        for (proto::RunTasksRequest& head : chain_.emplace(std::move(request)).TakeRunnableRequests()) {
            StartStage(std::move(head));
        }
    }

private:
    void StartStage(proto::RunTasksRequest request) {
        auto handle_result =
            std::bind_front(&RunTasksCall::HandleResult, shared_from_this(), request.stage().stage_id());
        std::make_shared<StageRun>(worker_, call_, std::move(request), std::move(handle_result))
            ->StartTasks(fetch_threads_);
    }

    void HandleResult(uint32_t stage_id, proto::TaskResult result) {
        result.set_backlog(call_count_ - 1);
        std::unique_lock lock(mutex_);  // No result may follow the last.
        if (!chain_) {
            call_->SendResults({&result, 1}, --remaining_task_count_ == 0);
            return;
        }
        chain_->AddResult(stage_id, std::move(result));
        std::vector<proto::RunTasksRequest> requests = chain_->TakeRunnableRequests();
        if (const auto results = chain_->TakeResults(); !results.empty()) {
            call_->SendResults(results, /*is_last=*/true);
        }
        lock.unlock();
        for (proto::RunTasksRequest& request : requests) {
            call_->RunStep([&] { StartStage(std::move(request)); });
        }
    }

    WorkerResources& worker_;
    ThreadPool& fetch_threads_;
    WorkerServer::CallPointer call_;
    std::atomic<uint32_t>& call_count_;
    std::mutex mutex_;
    int remaining_task_count_ = 0;  ///< Unused for a chain.
    std::optional<StageChain> chain_;
};

/// Makes the recipients of `input` fetch it from `relay_address`, which must hold it.
void RedirectInput(const std::string& relay_address, proto::TaskInput& input) {
    if (input.has_upload()) {
        const std::string origin_address = *input.upload_addresses().rbegin();
        input.clear_upload_addresses();
        input.add_upload_addresses(relay_address);
        input.add_upload_addresses(origin_address);
    }
    for (proto::Unit& unit : *input.mutable_units()) {
        unit.clear_inline_batches();
        unit.set_worker_address(relay_address);
        unit.set_is_relayed(true);
    }
}

std::shared_ptr<const BatchBuffer> LoadInputBatches(const StageContext& stage, const proto::TaskInput& input) {
    proto::TaskResult failure;
    return stage.worker.inputs.LoadBatches(stage.request.user(), input,
                                           [&] { return FetchCompleteInput(stage, input, failure); });
}

/// Caches the complete inputs of `request` on this worker, for as long as the result is held, and redirects them to it.
CachedInputs CacheRelayedInputs(WorkerResources& worker, const std::stop_token& stop_token,
                                proto::RunTasksRequest& request) {
    const StageContext stage{.worker = worker, .request = request, .stop_token = stop_token};
    CachedInputs inputs;
    for (proto::TaskInput& input : *request.mutable_complete_inputs()) {
        if (IsSmallAndInline(input)) {
            continue;
        }
        try {
            inputs.push_back(LoadInputBatches(stage, input));
        } catch (const Error&) {
            break;  // The tasks fetch the input from its origin, and report which units are lost.
        }
        RedirectInput(worker.config.internal_address(), input);
    }
    return inputs;
}

/// Returns the upload of `request`, which this worker fetches if its own tasks have not arrived yet.
std::shared_ptr<const BatchBuffer> LoadRequestedUpload(WorkerResources& worker, const grpc::ServerContext& context,
                                                       const proto::FetchBatchesRequest& request) {
    std::stop_source stop_source;
    const CancellationMonitor::Registration registration(worker.cancellation_monitor, context,
                                                         [&] { stop_source.request_stop(); });
    proto::RunTasksRequest stage_request;
    stage_request.set_query_id(request.query_id());
    stage_request.set_user(request.user());
    proto::TaskInput input;
    *input.mutable_upload() = request.upload();
    *input.mutable_upload_addresses() = request.upload_addresses();
    return LoadInputBatches({.worker = worker, .request = stage_request, .stop_token = stop_source.get_token()}, input);
}

void WriteCompleteInput(const std::shared_ptr<const BatchBuffer>& batches, BatchStreamWriter& stream) {
    for (uint64_t batch_index = 0; batch_index < batches->GetBatchCount(); ++batch_index) {
        stream.WriteBatch(batches->ReadBatch(batch_index));
    }
}

void WriteUnits(UnitStore& units, const proto::FetchBatchesRequest& request, BatchStreamWriter& stream) {
    for (const proto::Unit& unit : request.units()) {
        const auto output = units.GetOutput(request.query_id(), request.user(), unit);
        for (const uint64_t batch_index : output->batch_indexes[unit.unit_id().partition_index()]) {
            stream.WriteBatch(output->batches.ReadBatch(batch_index));
        }
    }
}

void WarmColumns(ColumnCache& cache, const proto::WarmCacheRequest& request, const std::stop_token& stop_token) {
    std::vector<ColumnChunkId> chunk_ids = {{.column_id = kStatisticsColumnId, .type = kStatisticsType}};
    for (const proto::ColumnSchema& column : request.columns()) {
        chunk_ids.push_back(
            {.column_id = column.column_id(), .type = duckdb::TransformStringToLogicalType(column.type())});
    }
    for (const proto::Split& split : request.splits()) {
        for (uint32_t offset = 0; offset < split.row_group_count() && !stop_token.stop_requested(); ++offset) {
            for (ColumnChunkId& chunk_id : chunk_ids) {
                chunk_id.row_group_index = split.first_row_group() + offset;
                if (request.loads_into_memory()) {
                    cache.RequestColumn(split.segment(), chunk_id);
                } else {
                    cache.PrefetchColumn(split.segment(), chunk_id, /*is_spare_copy=*/!request.is_first_copy());
                }
            }
        }
    }
}

}  // namespace

void WorkerService::RunTasks(const CallPointer& call, proto::RunTasksRequest request) {
    CheckExchangeVersion("the coordinator", request.exchange_version());
    const auto complete_tasks = [this](proto::RunTasksRequest& stage_request) {
        for (proto::Task& task : *stage_request.mutable_tasks()) {
            block_checksums_.CompleteTask(task);
        }
    };
    complete_tasks(request);
    std::ranges::for_each(*request.mutable_chained_requests(), complete_tasks);
    std::make_shared<RunTasksCall>(worker_, blocking_threads_, call, task_call_count_)
        ->StartRequest(std::move(request));
}

void WorkerService::RelayTasks(const CallPointer& call, proto::RunTasksRequest request) {
    const auto cached_inputs = FindCachedInputs(worker_.inputs, request, IsSmallAndInline);
    auto relay_tasks = [this, call, request = std::move(request)]() mutable {
        call->RunStep([&] {
            auto inputs = std::make_shared<CachedInputs>(CacheRelayedInputs(worker_, call->GetStopToken(), request));
            relay_.RelayTasks(call, std::move(request), std::move(inputs));
        });
    };
    if (cached_inputs) {
        relay_tasks();
    } else {
        blocking_threads_.SubmitJob(std::move(relay_tasks));
    }
}

void WorkerService::ReleaseQueries(const CallPointer& call, proto::ReleaseQueriesRequest request) {
    relay_.ForwardRelease(request);
    // Freeing large outputs and their spill files would delay the stream's other calls.
    blocking_threads_.SubmitJob([this, call, request = std::move(request)] {
        for (const std::string& query_id : request.query_ids()) {
            worker_.units.ReleaseQuery(query_id);
        }
    });
}

void WorkerService::WarmCache(const CallPointer& call, proto::WarmCacheRequest request) {
    if (!request.forward_address().empty()) {
        relay_.ForwardWarmCache(std::move(request));
        return;
    }
    // Loads into memory are few and asynchronous, so they need not wait for other calls.
    ThreadPool& threads = request.loads_into_memory() ? blocking_threads_ : warming_thread_;
    threads.SubmitJob([this, call, request = std::move(request)] {
        call->RunStep([&] { WarmColumns(worker_.column_cache, request, call->GetStopToken()); });
    });
}

void WorkerService::AnswerProbe(const CallPointer& call, const proto::ProbeWorkerRequest& request) {
    if (!request.forward_address().empty()) {
        relay_.ForwardProbe(call, request.forward_address());
    }
}

grpc::Status WorkerExchangeService::FetchBatches(grpc::ServerContext* context,
                                                 const proto::FetchBatchesRequest* request,
                                                 grpc::ServerWriter<proto::BatchList>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        BatchStreamWriter stream(*writer);
        if (!request->upload_addresses().empty()) {
            WriteCompleteInput(LoadRequestedUpload(worker_, *context, *request), stream);
        } else if (request->has_upload() || (!request->units().empty() && request->units(0).is_relayed())) {
            WriteCompleteInput(worker_.inputs.GetBatches(*request), stream);
        } else {
            WriteUnits(worker_.units, *request, stream);
        }
        stream.FinishStream();
    });
}

}  // namespace splitplan
