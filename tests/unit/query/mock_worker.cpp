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
        if (!worker_.WaitUntilRunnable([&] { return context->IsCancelled(); })) {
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

proto::SecurityConfig MockWorker::MakeSecurityConfig() {
    proto::SecurityConfig security;
    security.set_cluster_secret("cluster-secret");
    return security;
}

MockWorker::MockWorker(ChannelPool& channels, TaskHook before_task, std::chrono::milliseconds probe_timeout)
    : WorkerServer(MakeSecurityConfig(), /*is_crash_restart=*/false),
      channels_(channels),
      before_task_(std::move(before_task)),
      address_(port_.GetAddress()),
      relay_(std::make_unique<TaskRelay>(channels, address_, probe_timeout)),
      exchange_(std::make_unique<Exchange>(*this)) {
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(port_.GetAddress(), grpc::InsecureServerCredentials())
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .RegisterService(this)
                  .RegisterService(exchange_.get())
                  .BuildAndStart();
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

void MockWorker::RunTasks(const CallPointer& call, proto::RunTasksRequest request) {
    ++call_count;
    threads_.SubmitJob([this, call, request = std::move(request)] {
        for (const proto::Task& task : request.tasks()) {
            ++task_count;
            proto::TaskResult result;
            result.set_task_index(task.task_index());
            result.set_attempt_id(task.attempt_id());
            try {
                before_task_(*this, request);
                RunTask(call->GetStopToken(), request, task, result);
            } catch (const Error& error) {
                result.set_error(error.what());
            }
            if (!WaitUntilRunnable([&] { return call->GetStopToken().stop_requested(); }) || fails_task_calls) {
                call->FinishCall(MakeBrokenConnectionStatus());
                return;
            }
            call->SendResults({&result, 1}, /*is_last=*/false);
        }
    });
}

void MockWorker::RelayTasks(const CallPointer& call, proto::RunTasksRequest request) {
    request.set_max_inline_bytes(0);  // The relay merges even the smallest outputs.
    RunWhenRunnable(call, [this, call, request] { relay_->RelayTasks(call, request); });
}

void MockWorker::WarmCache(const CallPointer& /*call*/, proto::WarmCacheRequest request) {
    for (const proto::Split& split : request.splits()) {
        warmed_row_group_count += split.row_group_count();
    }
}

void MockWorker::ReleaseQueries(const CallPointer& /*call*/, proto::ReleaseQueriesRequest request) {
    DiscardUnits();
    relay_->ForwardRelease(request);
}

void MockWorker::AnswerProbe(const CallPointer& call, const proto::ProbeWorkerRequest& request) {
    RunWhenRunnable(call, [this, call, request] {
        if (!request.forward_address().empty()) {
            relay_->ForwardProbe(call, request.forward_address());
        }
    });
}

void MockWorker::RunWhenRunnable(const CallPointer& call, std::function<void()> step) {
    threads_.SubmitJob([this, call, step = std::move(step)] {
        if (WaitUntilRunnable([&] { return call->GetStopToken().stop_requested(); })) {
            call->RunStep(step);
        } else {
            call->FinishCall(MakeBrokenConnectionStatus());
        }
    });
}

bool MockWorker::WaitUntilRunnable(const std::function<bool()>& is_cancelled) const {
    while (is_paused && !is_cancelled()) {
        std::this_thread::sleep_for(kPollInterval);
    }
    return !is_crashed && !is_cancelled();
}

void MockWorker::RunTask(const std::stop_token& stop_token, const proto::RunTasksRequest& request,
                         const proto::Task& task, proto::TaskResult& result) {
    std::vector<std::string> rows = ReadInputRows(stop_token, request, task, result);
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

std::vector<std::string> MockWorker::ReadInputRows(const std::stop_token& stop_token,
                                                   const proto::RunTasksRequest& request, const proto::Task& task,
                                                   proto::TaskResult& result) {
    proto::FetchBatchesRequest fetch_request;
    for (const auto* inputs : {&request.complete_inputs(), &task.partitioned_inputs()}) {
        for (const proto::TaskInput& input : *inputs) {
            fetch_request.mutable_units()->MergeFrom(input.units());
        }
    }
    UnitReader reader(channels_, fetch_request, stop_token);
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
