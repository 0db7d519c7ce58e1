#include "transport/worker_client.hpp"

namespace splitplan {
namespace {

// Long, so that a paused worker becomes responsive as soon as it resumes and answers the pending probe.
constexpr std::chrono::minutes kCallTimeout{5};

using CallbackStub = proto::WorkerService::StubInterface::async_interface;

/// Keeps `stub` alive until `on_done` returns.
template <typename Request, typename Response>
void StartCall(const std::shared_ptr<proto::WorkerService::Stub>& stub,
               void (CallbackStub::*method)(grpc::ClientContext*, const Request*, Response*,
                                            std::function<void(grpc::Status)>),
               Request request, WorkerClient::CallHandler on_done) {
    struct Call {
        grpc::ClientContext context;
        Request request;
        Response response;
    };
    const auto call = std::make_shared<Call>();
    call->request = std::move(request);
    call->context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
    (stub->async()->*method)(&call->context, &call->request, &call->response,
                             [call, stub, on_done = std::move(on_done)](const grpc::Status& status) {
                                 on_done(status.ok(), call->context);
                             });
}

}  // namespace

WorkerClient::WorkerClient(ChannelPool& channels, const std::string& address)
    : channel_(channels.GetChannel(address)), stub_(proto::WorkerService::NewStub(channel_)) {}

bool WorkerClient::IsConnected() const { return channel_->GetState(false) == GRPC_CHANNEL_READY; }

void WorkerClient::ReleaseQueries(proto::ReleaseQueriesRequest request, CallHandler on_done) {
    StartCall(stub_, &CallbackStub::ReleaseQueries, std::move(request), std::move(on_done));
}

void WorkerClient::WarmCache(proto::WarmCacheRequest request, std::function<void(bool is_ok)> on_done) {
    StartCall(stub_, &CallbackStub::WarmCache, std::move(request),
              [on_done = std::move(on_done)](bool is_ok, const grpc::ClientContext&) { on_done(is_ok); });
}

void RecordStartCause(const grpc::ClientContext& context, SchedulerTime start_time, WorkerStatus& worker) {
    if (!context.GetServerInitialMetadata().contains(kCrashRestartMetadataKey)) {
        worker.RecordCleanProcess(start_time);
    }
}

void ProbeWorker(const std::shared_ptr<WorkerStatus>& worker) {
    const auto now = SchedulerClock::now();
    if (!worker->TryStartProbe(worker->GetClient().IsConnected(), now)) {
        return;
    }
    // A release of no queries needs no CPU slot, so a busy worker answers it at once.
    proto::ReleaseQueriesRequest request;
    auto callee = worker->GetProbingRelay();
    if (callee && callee != worker && callee->IsResponsive(now)) {
        request.set_probed_address(worker->GetDescription().address);
    } else {
        callee = worker;
    }
    callee->GetClient().ReleaseQueries(
        std::move(request), [worker, callee, now](bool is_ok, const grpc::ClientContext& context) {
            if (is_ok) {
                RecordStartCause(context, now, *callee);
            }
            worker->FinishProbe(is_ok, callee->GetClient().IsConnected(), SchedulerClock::now());
        });
}

}  // namespace splitplan
