#include "unit/query/mock_worker.hpp"

#include <grpcpp/server_builder.h>

#include <thread>

#include "base/error.hpp"
#include "bridge/unit_checksum.hpp"
#include "bridge/unit_reader.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kPollInterval{1};

grpc::Status MakeBrokenConnectionStatus() { return {grpc::StatusCode::UNAVAILABLE, "Socket closed"}; }

}  // namespace

class MockWorker::Exchange final : public proto::ExchangeService::Service {
public:
    explicit Exchange(MockWorker& worker) : worker_(worker) {}

    grpc::Status FetchBatches(grpc::ServerContext* context, const proto::FetchBatchesRequest* request,
                              grpc::ServerWriter<proto::BatchList>* writer) override {
        if (!worker_.WaitUntilRunnable(*context)) {
            return MakeBrokenConnectionStatus();
        }
        return HandleCall([&] {
            proto::BatchList message;
            for (const proto::Unit& unit : request->units()) {
                const std::scoped_lock lock(worker_.mutex_);
                const auto& rows = worker_.units_.at({unit.attempt_id(), unit.unit_id().partition_index()});
                message.mutable_batches()->Add(rows.begin(), rows.end());
            }
            writer->Write(message);
        });
    }

private:
    MockWorker& worker_;
};

MockWorker::MockWorker(ChannelPool& channels, TaskHook before_task, std::chrono::milliseconds probe_timeout)
    : channels_(channels), before_task_(std::move(before_task)), exchange_(std::make_unique<Exchange>(*this)) {
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(port_.GetAddress(), grpc::InsecureServerCredentials())
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .RegisterService(this)
                  .RegisterService(exchange_.get())
                  .BuildAndStart();
    const std::scoped_lock lock(mutex_);
    address_ = port_.GetAddress();
    relay_ = std::make_unique<TaskRelay>(channels, address_, probe_timeout);
}

MockWorker::~MockWorker() { StopServer(); }

void MockWorker::StopServer() { server_->Shutdown(std::chrono::system_clock::now()); }

size_t MockWorker::CountRetainedUnits() {
    const std::scoped_lock lock(mutex_);
    return units_.size();
}

void MockWorker::DiscardUnits() {
    const std::scoped_lock lock(mutex_);
    units_.clear();
}

grpc::Status MockWorker::RunTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                                  grpc::ServerWriter<proto::TaskResult>* writer) {
    ++call_count;
    for (const proto::Task& task : request->tasks()) {
        ++task_count;
        proto::TaskResult result;
        result.set_task_index(task.task_index());
        result.set_attempt_id(task.attempt_id());
        try {
            before_task_(*this, *request);
            RunTask(*context, *request, task, result);
        } catch (const Error& error) {
            result.set_error(error.what());
        }
        if (!WaitUntilRunnable(*context) || fails_task_calls) {
            return MakeBrokenConnectionStatus();
        }
        writer->Write(result);
    }
    return grpc::Status::OK;
}

grpc::Status MockWorker::RelayTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                                    grpc::ServerWriter<proto::TaskResult>* writer) {
    if (!WaitUntilRunnable(*context)) {
        return MakeBrokenConnectionStatus();
    }
    proto::RunTasksRequest forwarded_request = *request;
    forwarded_request.set_max_inline_bytes(0);  // The relay merges even the smallest outputs.
    relay_->RelayTasks(std::move(forwarded_request), *context, *writer);
    return grpc::Status::OK;
}

grpc::Status MockWorker::WarmCache(grpc::ServerContext* /*context*/, const proto::WarmCacheRequest* request,
                                   proto::WarmCacheResponse* /*response*/) {
    for (const proto::Split& split : request->splits()) {
        warmed_row_group_count += split.row_group_count();
    }
    return grpc::Status::OK;
}

grpc::Status MockWorker::ReleaseQueries(grpc::ServerContext* context, const proto::ReleaseQueriesRequest* request,
                                        proto::ReleaseQueriesResponse* /*response*/) {
    if (!request->query_ids().empty()) {
        DiscardUnits();
    }
    const grpc::Status status = HandleCall([&] { relay_->ForwardRelease(*request, *context); });
    return WaitUntilRunnable(*context) ? status : MakeBrokenConnectionStatus();
}

bool MockWorker::WaitUntilRunnable(const grpc::ServerContext& context) const {
    while (is_paused && !context.IsCancelled()) {
        std::this_thread::sleep_for(kPollInterval);
    }
    return !is_crashed && !context.IsCancelled();
}

void MockWorker::RunTask(const grpc::ServerContext& context, const proto::RunTasksRequest& request,
                         const proto::Task& task, proto::TaskResult& result) {
    std::vector<std::string> rows = ReadInputRows(context, request, task, result);
    for (const proto::Split& split : task.splits()) {
        for (uint32_t offset = 0; offset < split.row_group_count(); ++offset) {
            rows.push_back(std::format("{}:{}", split.segment().object_key(), split.first_row_group() + offset));
        }
    }
    const bool is_inline = inlines_scan_output && !task.splits().empty();
    const std::scoped_lock lock(mutex_);
    for (uint32_t partition_index = 0; partition_index < request.output_partition_count(); ++partition_index) {
        proto::Unit& unit = *result.add_units();
        unit.mutable_unit_id()->set_partition_index(partition_index);
        unit.set_attempt_id(task.attempt_id());
        unit.set_worker_address(is_inline ? "" : address_);
    }
    const uint64_t seed = request.stage().is_deterministic() ? 0 : task.attempt_id() + 1;
    for (const std::string& row : rows) {
        const auto partition_index = static_cast<int>(ComputeChecksum(row, seed) % request.output_partition_count());
        proto::Unit& unit = *result.mutable_units(partition_index);
        unit.set_row_count(unit.row_count() + kRowsPerBatch);
        AddBatchToChecksum(unit, row);
        if (is_inline) {
            unit.add_inline_batches(row);
        } else {
            units_[{task.attempt_id(), partition_index}].push_back(row);
        }
    }
}

std::vector<std::string> MockWorker::ReadInputRows(const grpc::ServerContext& context,
                                                   const proto::RunTasksRequest& request, const proto::Task& task,
                                                   proto::TaskResult& result) {
    proto::FetchBatchesRequest fetch_request;
    for (const auto* inputs : {&request.complete_inputs(), &task.partitioned_inputs()}) {
        for (const proto::TaskInput& input : *inputs) {
            fetch_request.mutable_units()->MergeFrom(input.units());
        }
    }
    std::stop_source cancellation;
    const std::jthread cancellation_watcher([&](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested() && !context.IsCancelled()) {
            std::this_thread::sleep_for(kPollInterval);
        }
        cancellation.request_stop();
    });
    UnitReader reader(channels_, fetch_request, cancellation.get_token());
    std::vector<std::string> rows;
    try {
        while (const auto row = reader.ReadBatch()) {
            rows.push_back(*row);
        }
    } catch (const Error&) {
        std::ranges::copy(reader.ListLostUnits(), RepeatedPtrFieldBackInserter(result.mutable_lost_units()));
        throw;
    }
    return rows;
}

std::unique_ptr<WorkerPool> CreateWorkerPool(std::function<WorkerPool::Membership()> get_membership,
                                             ChannelPool& channels, std::chrono::milliseconds probe_timeout) {
    const auto create_client = [&](const std::string& address) {
        return std::make_shared<WorkerClient>(channels, address);
    };
    return std::make_unique<WorkerPool>(WorkerPool::Options{.get_membership = std::move(get_membership),
                                                            .create_client = create_client,
                                                            .probe_timeout = probe_timeout},
                                        SchedulerClock::now());
}

}  // namespace splitplan
