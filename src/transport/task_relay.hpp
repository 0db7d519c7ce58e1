// The inner node of the dispatch and merge tree: a worker that calls its group on behalf of a coordinator.
#pragma once

#include <unordered_map>

#include "transport/worker_client.hpp"

namespace splitplan {

/// Forwards tasks and reports what happens to them. It never retries, hedges or commits one. Thread-safe.
class TaskRelay {
public:
    /// `local_address` is the WorkerService of this process, which runs the merge tasks.
    TaskRelay(ChannelPool& channels, std::string local_address,
              std::chrono::milliseconds probe_timeout = kLargeClusterProbeTimeout);

    /// Serves a RelayTasks call. Returns once every task has a result or the call is cancelled.
    void RelayTasks(proto::RunTasksRequest request, const grpc::ServerContext& context,
                    grpc::ServerWriter<proto::TaskResult>& writer);
    /// Sends `request` to its `forward_addresses`. Blocks only for a `probed_address`, and throws if that worker is
    /// unreachable.
    void ForwardRelease(const proto::ReleaseQueriesRequest& request, const grpc::ServerContext& context);
    /// Sends `request` to its `forward_address`. Does not block.
    void ForwardWarmCache(proto::WarmCacheRequest request);

private:
    class Call;

    std::shared_ptr<WorkerStatus> GetPeer(const std::string& address);

    ChannelPool& channels_;
    std::string local_address_;
    std::shared_ptr<const ProbeTimeouts> timeouts_;
    Mutex mutex_;
    std::unordered_map<std::string, std::shared_ptr<WorkerStatus>> peers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
