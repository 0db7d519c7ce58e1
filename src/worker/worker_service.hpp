// The gRPC services that a worker offers to other cluster nodes.
#pragma once

#include "proto/task.grpc.pb.h"
#include "transport/task_relay.hpp"
#include "worker/worker_resources.hpp"

namespace splitplan {

/// Runs tasks for coordinators. Cancelling a RunTasks call cancels its tasks. Thread-safe.
class WorkerService final : public proto::WorkerService::Service {
public:
    explicit WorkerService(WorkerResources& worker, bool is_crash_restart = false)
        : worker_(worker),
          is_crash_restart_(is_crash_restart),
          relay_(worker.channels, worker.config.internal_address()) {}

    grpc::Status RunTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                          grpc::ServerWriter<proto::TaskResult>* writer) override;
    grpc::Status RelayTasks(grpc::ServerContext* context, const proto::RunTasksRequest* request,
                            grpc::ServerWriter<proto::TaskResult>* writer) override;
    grpc::Status ReleaseQueries(grpc::ServerContext* context, const proto::ReleaseQueriesRequest* request,
                                proto::ReleaseQueriesResponse* response) override;
    grpc::Status WarmCache(grpc::ServerContext* context, const proto::WarmCacheRequest* request,
                           proto::WarmCacheResponse* response) override;

private:
    void AddStartCause(grpc::ServerContext& context) const;

    WorkerResources& worker_;
    bool is_crash_restart_;
    TaskRelay relay_;
    BlockChecksumCache block_checksums_{worker_.config.worker().memory_limit_bytes()};
    std::atomic<uint32_t> task_call_count_ = 0;
    std::mutex warming_mutex_;  ///< Limits cache warming to one core.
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
