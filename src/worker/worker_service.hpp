// The gRPC services that a worker offers to other cluster nodes.
#pragma once

#include "base/thread_pool.hpp"
#include "proto/task.grpc.pb.h"
#include "transport/task_relay.hpp"
#include "worker/worker_resources.hpp"

namespace splitplan {

/// Runs tasks for coordinators. A call has a thread only while it fetches an input or warms the cache. Thread-safe.
class WorkerService final : public WorkerServer {
public:
    explicit WorkerService(WorkerResources& worker, bool is_crash_restart = false)
        : WorkerServer(worker.config.security(), is_crash_restart),
          worker_(worker),
          relay_(worker.channels, worker.config.internal_address()) {}

private:
    void RunTasks(const CallPointer& call, proto::RunTasksRequest request) override;
    void RelayTasks(const CallPointer& call, proto::RunTasksRequest request) override;
    void ReleaseQueries(const CallPointer& call, proto::ReleaseQueriesRequest request) override;
    void WarmCache(const CallPointer& call, proto::WarmCacheRequest request) override;
    void AnswerProbe(const CallPointer& call, const proto::ProbeWorkerRequest& request) override;

    WorkerResources& worker_;
    TaskRelay relay_;
    BlockChecksumCache block_checksums_{worker_.config.worker().memory_limit_bytes()};
    std::atomic<uint32_t> task_call_count_ = 0;
    ThreadPool blocking_threads_;
    ThreadPool warming_thread_{/*max_thread_count=*/1};  ///< Limits the warming of the disk cache to one core.
};

/// Serves the worker's retained units and cached uploads. Thread-safe.
class WorkerExchangeService final : public proto::ExchangeService::Service {
public:
    explicit WorkerExchangeService(WorkerResources& worker) : worker_(worker) {}

    grpc::Status FetchBatches(grpc::ServerContext* context, const proto::FetchBatchesRequest* request,
                              grpc::ServerWriter<proto::BatchList>* writer) override;

private:
    WorkerResources& worker_;
};

}  // namespace splitplan
