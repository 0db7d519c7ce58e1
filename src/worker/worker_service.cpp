#include "worker/worker_service.hpp"

#include "bridge/batch_stream.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "worker/task_runner.hpp"

namespace splitplan {
namespace {

/// gRPC's synchronous API does not notify a handler of cancellation.
constexpr std::chrono::milliseconds kCancellationPollInterval{250};
/// Results that finish within this time share one socket write. The last result of a call is never delayed.
constexpr std::chrono::milliseconds kResultBatchingDelay{3};

/// One RunTasks call. Tasks refer to it, so RunTasks returns only after each has queued its result.
class RunTasksCall {
public:
    RunTasksCall(WorkerResources& worker, const proto::RunTasksRequest& request)
        : stage_{.worker = worker,
                 .request = request,
                 .stop_token = stop_source_.get_token(),
                 .outputs = worker.units.OpenQuery(request.query_id())} {}

    void RunTasks(const grpc::ServerContext& context, grpc::ServerWriter<proto::TaskResult>& writer) {
        if (const auto failure = LoadCompleteInputs(stage_)) {
            for (const proto::Task& task : stage_.request.tasks()) {
                QueueResult(task, *failure);
            }
        } else {
            SubmitTasks();
        }
        for (int unsent_count = stage_.request.tasks_size(); unsent_count > 0;) {
            const auto results = WaitForResults();
            bool is_cancelled = results.empty() && context.IsCancelled();
            for (const proto::TaskResult& result : results) {
                if (--unsent_count == 0) {
                    writer.WriteLast(result, {});
                } else if (&result == &results.back()) {
                    is_cancelled = !writer.Write(result);
                } else {
                    writer.Write(result, grpc::WriteOptions().set_buffer_hint());
                }
            }
            if (is_cancelled && stop_source_.request_stop()) {
                stage_.worker.scheduler.PromoteCancelledTasks();
            }
        }
    }

private:
    void SubmitTasks() {
        const proto::RunTasksRequest& request = stage_.request;
        std::vector<CpuScheduler::TaskFunction> functions;
        for (const proto::Task& task : request.tasks()) {
            functions.emplace_back([this, &task](ScheduledTask& scheduled_task) {
                QueueResult(task, RunTask(stage_, task, scheduled_task));
            });
        }
        stage_.worker.scheduler.SubmitTasks(
            request.user(), request.query_id(), std::move(functions), stage_.stop_token,
            {.age = std::chrono::milliseconds(request.query_age_milliseconds()),
             .attained_service = std::chrono::microseconds(request.query_service_microseconds()),
             .estimated_cost = request.query_cost()});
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
        if (result_queued_.wait_for(lock, kCancellationPollInterval, [this] { return !results_.empty(); })) {
            result_queued_.wait_for(lock, kResultBatchingDelay, [this] { return AreAllTasksFinished(); });
        }
        return std::exchange(results_, {});
    }

    [[nodiscard]] bool AreAllTasksFinished() const { return finished_count_ == stage_.request.tasks_size(); }

    std::stop_source stop_source_;
    StageContext stage_;
    std::mutex mutex_;
    std::condition_variable result_queued_;
    std::vector<proto::TaskResult> results_;
    int finished_count_ = 0;
};

}  // namespace

grpc::Status WorkerService::RunTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                                     grpc::ServerWriter<proto::TaskResult>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        RunTasksCall(worker_, *request).RunTasks(*context, *writer);
    });
}

grpc::Status WorkerService::ReleaseQueries(grpc::ServerContext* context, const proto::ReleaseQueriesRequest* request,
                                           proto::ReleaseQueriesResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        for (const std::string& query_id : request->query_ids()) {
            worker_.units.ReleaseQuery(query_id);
        }
    });
}

grpc::Status WorkerService::WarmCache(grpc::ServerContext* context, const proto::WarmCacheRequest* request,
                                      proto::WarmCacheResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        const std::scoped_lock lock(warming_mutex_);
        for (const proto::Split& split : request->splits()) {
            for (uint32_t offset = 0; offset < split.row_group_count() && !context->IsCancelled(); ++offset) {
                for (const proto::ColumnSchema& column : request->columns()) {
                    worker_.column_cache.PrefetchColumn(split.segment(),
                                                        {.row_group_index = split.first_row_group() + offset,
                                                         .column_id = column.column_id(),
                                                         .type = duckdb::TransformStringToLogicalType(column.type())});
                }
            }
        }
    });
}

grpc::Status WorkerExchangeService::FetchBatches(grpc::ServerContext* context,
                                                 const proto::FetchBatchesRequest* request,
                                                 grpc::ServerWriter<proto::BatchList>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, worker_.config.security());
        BatchStreamWriter stream(*writer);
        if (request->has_upload()) {
            const auto batches = worker_.inputs.GetBatches(*request);
            for (uint64_t batch_index = 0; batch_index < batches->GetBatchCount(); ++batch_index) {
                stream.WriteBatch(batches->ReadBatch(batch_index));
            }
        }
        for (const proto::Unit& unit : request->units()) {
            const auto output = worker_.units.GetOutput(request->query_id(), request->user(), unit);
            for (const uint64_t batch_index : output->batch_indexes[unit.unit_id().partition_index()]) {
                stream.WriteBatch(output->batches.ReadBatch(batch_index));
            }
        }
        stream.FinishStream();
    });
}

}  // namespace splitplan
