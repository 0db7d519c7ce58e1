// The connection to a worker, and the calls whose results no task waits for.
#pragma once

#include "dispatch/worker_status.hpp"
#include "proto/task.grpc.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// No method blocks. Thread-safe.
class WorkerClient {
public:
    WorkerClient(ChannelPool& channels, const std::string& address);

    [[nodiscard]] proto::WorkerService::Stub& GetStub() const { return *stub_; }
    [[nodiscard]] bool IsConnected() const;

    /// After a failure, the units expire on the worker.
    void ReleaseQueries(proto::ReleaseQueriesRequest request, std::function<void(bool is_ok)> on_done = [](bool) {});
    void WarmCache(proto::WarmCacheRequest request, std::function<void(bool is_ok)> on_done = [](bool) {});

private:
    std::shared_ptr<grpc::Channel> channel_;
    std::shared_ptr<proto::WorkerService::Stub> stub_;
};

/// The ProbeFunction of a worker that has a client.
void ProbeWorker(const std::shared_ptr<WorkerStatus>& worker);

}  // namespace splitplan
