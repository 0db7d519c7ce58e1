// The inner node of the dispatch and merge tree: a worker that calls its group on behalf of a coordinator.
#pragma once

#include <map>
#include <unordered_map>

#include "transport/worker_client.hpp"
#include "transport/worker_server.hpp"

namespace splitplan {

/// Forwards tasks and reports what happens to them. It never retries, hedges or commits one. One thread drives all its
/// calls, and no method blocks. Thread-safe.
class TaskRelay {
public:
    /// `local_address` is the WorkerService of this process, which runs the merge tasks.
    TaskRelay(ChannelPool& channels, std::string local_address,
              std::chrono::milliseconds probe_timeout = kLargeClusterProbeTimeout);
    ~TaskRelay();

    /// Serves `call` until every task has a result or the call is cancelled, and holds `inputs` for that time.
    void RelayTasks(WorkerServer::CallPointer call, proto::RunTasksRequest request,
                    std::shared_ptr<const void> inputs = nullptr);
    /// Sends `request` to its `forward_addresses`.
    void ForwardRelease(const proto::ReleaseQueriesRequest& request);
    /// Sends `request` to its `forward_address`.
    void ForwardWarmCache(proto::WarmCacheRequest request);
    /// Ends `call` with the outcome of a probe of `address`.
    void ForwardProbe(const WorkerServer::CallPointer& call, const std::string& address);

private:
    class Call;

    std::shared_ptr<WorkerStatus> GetPeer(const std::string& address);
    /// Makes the thread advance the call that has `call_index`, if it still exists.
    void WakeCall(uint64_t call_index);
    void DriveCalls(const std::stop_token& stop_token);

    ChannelPool& channels_;
    std::string local_address_;
    std::shared_ptr<const ProbeTimeouts> timeouts_;
    Mutex peers_mutex_;
    std::unordered_map<std::string, std::shared_ptr<WorkerStatus>> peers_ ABSL_GUARDED_BY(peers_mutex_);
    std::atomic<uint64_t> next_call_index_ = 0;
    std::mutex events_mutex_;
    std::condition_variable_any event_queued_;
    std::map<uint64_t, std::unique_ptr<Call>> new_calls_;  ///< By call index.
    std::vector<uint64_t> woken_call_indexes_;
    std::jthread thread_;
};

}  // namespace splitplan
