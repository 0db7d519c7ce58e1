// The connection to a worker, and the calls whose results no task waits for.
#pragma once

#include "proto/task.grpc.pb.h"
#include "rpc/channel.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {

/// A worker that has restarted itself after a crash adds this key to the initial metadata of its responses.
inline constexpr const char* kCrashRestartMetadataKey = "splitplan-crash-restart";

/// No method blocks. Thread-safe.
class WorkerClient {
public:
    WorkerClient(ChannelPool& channels, const std::string& address);

    [[nodiscard]] proto::WorkerService::Stub& GetStub() const { return *stub_; }
    [[nodiscard]] bool IsConnected() const;

    using CallHandler = std::function<void(bool is_ok, const grpc::ClientContext& context)>;

    /// After a failure, the units expire on the worker.
    void ReleaseQueries(
        proto::ReleaseQueriesRequest request, CallHandler on_done = [](bool, const grpc::ClientContext&) {});
    void WarmCache(proto::WarmCacheRequest request, std::function<void(bool is_ok)> on_done = [](bool) {});

private:
    std::shared_ptr<grpc::Channel> channel_;
    std::shared_ptr<proto::WorkerService::Stub> stub_;
};

/// Passes to `worker` what the response in `context`, to a call that began at `start_time`, says about its last exit.
void RecordStartCause(const grpc::ClientContext& context, SchedulerTime start_time, WorkerStatus& worker);

/// The ProbeFunction of a worker that has a client.
void ProbeWorker(const std::shared_ptr<WorkerStatus>& worker);

}  // namespace splitplan
