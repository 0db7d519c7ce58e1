#include "worker/worker_service.hpp"

#include <absl/cleanup/cleanup.h>

#include "bridge/batch_stream.hpp"
#include "catalog/membership.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "scan/row_group_statistics.hpp"
#include "transport/task_calls.hpp"
#include "worker/input_fetch.hpp"
#include "worker/task_runner.hpp"

namespace splitplan {
namespace {

/// Results that finish within this time share one socket write. The last result of a call is never delayed.
constexpr std::chrono::milliseconds kResultBatchingDelay{3};
constexpr uint64_t kMaxForwardedInlineBytes = 16 << 10;

/// One RunTasks call. Tasks refer to it, so RunTasks returns only after each has queued its result.
class RunTasksCall {
public:
    RunTasksCall(WorkerResources& worker, const proto::RunTasksRequest& request, BlockChecksumCache& block_checksums)
        : stage_{.worker = worker,
                 .request = request,
                 .stop_token = stop_source_.get_token(),
                 .outputs = worker.units.OpenQuery(request.query_id())},
          tasks_(request.tasks()) {
        for (proto::Task& task : tasks_) {
            block_checksums.CompleteTask(task);
        }
    }

    void RunTasks(const std::atomic<uint32_t>& call_count, TaskResultWriter writer) {
        if (const auto failure = LoadCompleteInputs(stage_)) {
            for (const proto::Task& task : stage_.request.tasks()) {
                QueueResult(task, *failure);
            }
        } else {
            SubmitTasks();
        }
        for (int unsent_count = stage_.request.tasks_size(); unsent_count > 0;) {
            auto results = WaitForResults();
            for (proto::TaskResult& result : results) {
                result.set_backlog(call_count - 1);
            }
            unsent_count -= static_cast<int>(results.size());
            if (!writer.WriteResults(results, unsent_count == 0)) {
                CancelTasks();
            }
        }
    }

    void CancelTasks() {
        if (stop_source_.request_stop()) {
            stage_.worker.scheduler.PromoteCancelledTasks();
        }
    }

private:
    void SubmitTasks() {
        const proto::RunTasksRequest& request = stage_.request;
        std::vector<CpuScheduler::TaskFunction> functions;
        for (const proto::Task& task : tasks_) {
            functions.emplace_back([this, &task](ScheduledTask& scheduled_task) {
                proto::TaskResult result = RunTask(stage_, task, scheduled_task);
                if (result.error().empty() || !scheduled_task.TryRestart()) {
                    QueueResult(task, std::move(result));
                }
            });
        }
        stage_.worker.scheduler.SubmitTasks(
            request.user(), request.query_id(), std::move(functions), stage_.stop_token,
            {.age = std::chrono::milliseconds(request.query_age_milliseconds()),
             .attained_service = std::chrono::microseconds(request.query_service_microseconds())});
    }

    void QueueResult(const proto::Task& task, proto::TaskResult result) {
        result.set_task_index(task.task_index());
        result.set_attempt_id(task.attempt_id());
        const std::scoped_lock lock(mutex_);
        results_.push_back(std::move(result));
        ++finished_count_;
        if (results_.size() == 1 || AreAllTasksFinished()) {
            result_queued_.notify_one();
        }
    }

    std::vector<proto::TaskResult> WaitForResults() {
        std::unique_lock lock(mutex_);
        result_queued_.wait(lock, [this] { return !results_.empty(); });
        result_queued_.wait_for(lock, kResultBatchingDelay, [this] { return AreAllTasksFinished(); });
        return std::exchange(results_, {});
    }

    [[nodiscard]] bool AreAllTasksFinished() const { return finished_count_ == stage_.request.tasks_size(); }

    std::stop_source stop_source_;
    StageContext stage_;
    google::protobuf::RepeatedPtrField<proto::Task> tasks_;
    std::mutex mutex_;
    std::condition_variable result_queued_;
    std::vector<proto::TaskResult> results_;
    int finished_count_ = 0;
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

bool IsSmallAndInline(const proto::TaskInput& input) {
    return !input.has_upload() && input.ByteSizeLong() <= kMaxForwardedInlineBytes &&
           std::ranges::all_of(input.units(), [](const proto::Unit& unit) { return unit.worker_address().empty(); });
}

std::shared_ptr<const BatchBuffer> LoadInputBatches(const StageContext& stage, const proto::TaskInput& input) {
    proto::TaskResult failure;
    return stage.worker.inputs.LoadBatches(stage.request.user(), input,
                                           [&] { return FetchCompleteInput(stage, input, failure); });
}

/// Caches the complete inputs of `request` on this worker, for as long as the result is held, and redirects them to it.
std::vector<std::shared_ptr<const BatchBuffer>> CacheRelayedInputs(WorkerResources& worker,
                                                                   const std::stop_token& stop_token,
                                                                   proto::RunTasksRequest& request) {
    const StageContext stage{.worker = worker, .request = request, .stop_token = stop_token};
    std::vector<std::shared_ptr<const BatchBuffer>> inputs;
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

}  // namespace

grpc::Status WorkerService::RunTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                                     grpc::ServerWriter<proto::TaskResult>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        AddStartCause(*context);
        CheckExchangeVersion("the coordinator", request->exchange_version());
        RunTasksCall call(worker_, *request, block_checksums_);
        const CancellationMonitor::Registration registration(worker_.cancellation_monitor, *context,
                                                             [&] { call.CancelTasks(); });
        ++task_call_count_;
        const absl::Cleanup end_call = [this] { --task_call_count_; };
        call.RunTasks(task_call_count_, TaskResultWriter(*writer));
    });
}

grpc::Status WorkerService::RelayTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                                       grpc::ServerWriter<proto::TaskResult>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        AddStartCause(*context);
        std::stop_source stop_source;
        const CancellationMonitor::Registration registration(worker_.cancellation_monitor, *context,
                                                             [&] { stop_source.request_stop(); });
        proto::RunTasksRequest forwarded_request = *request;
        const auto inputs = CacheRelayedInputs(worker_, stop_source.get_token(), forwarded_request);
        relay_.RelayTasks(std::move(forwarded_request), *context, *writer);
    });
}

grpc::Status WorkerService::ReleaseQueries(grpc::ServerContext* context, const proto::ReleaseQueriesRequest* request,
                                           proto::ReleaseQueriesResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        AddStartCause(*context);
        for (const std::string& query_id : request->query_ids()) {
            worker_.units.ReleaseQuery(query_id);
        }
        relay_.ForwardRelease(*request, *context);
    });
}

grpc::Status WorkerService::WarmCache(grpc::ServerContext* context, const proto::WarmCacheRequest* request,
                                      proto::WarmCacheResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        if (!request->forward_address().empty()) {
            relay_.ForwardWarmCache(*request);
            return;
        }
        // Loads into memory are few and asynchronous, so they need not wait for other calls.
        const auto lock =
            request->loads_into_memory() ? std::unique_lock<std::mutex>() : std::unique_lock(warming_mutex_);
        std::vector<ColumnChunkId> chunk_ids = {{.column_id = kStatisticsColumnId, .type = kStatisticsType}};
        for (const proto::ColumnSchema& column : request->columns()) {
            chunk_ids.push_back(
                {.column_id = column.column_id(), .type = duckdb::TransformStringToLogicalType(column.type())});
        }
        for (const proto::Split& split : request->splits()) {
            for (uint32_t offset = 0; offset < split.row_group_count() && !context->IsCancelled(); ++offset) {
                for (ColumnChunkId& chunk_id : chunk_ids) {
                    chunk_id.row_group_index = split.first_row_group() + offset;
                    if (request->loads_into_memory()) {
                        worker_.column_cache.RequestColumn(split.segment(), chunk_id);
                    } else {
                        worker_.column_cache.PrefetchColumn(split.segment(), chunk_id);
                    }
                }
            }
        }
    });
}

void WorkerService::AddStartCause(grpc::ServerContext& context) const {
    if (is_crash_restart_) {
        context.AddInitialMetadata(kCrashRestartMetadataKey, "1");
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
