// A worker on a loopback port that runs stages without DuckDB, for scheduler tests.
#pragma once

#include <grpcpp/server.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/thread_pool.hpp"
#include "proto/task.grpc.pb.h"
#include "rpc/channel.hpp"
#include "scheduler/worker_pool.hpp"
#include "transport/task_relay.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {

/// Returns a pool whose workers have clients.
std::unique_ptr<WorkerPool> CreateWorkerPool(std::function<WorkerPool::Membership()> get_membership,
                                             ChannelPool& channels,
                                             std::chrono::milliseconds probe_timeout = kDefaultProbeTimeout);

/// Each batch holds one string. A task outputs "OBJECT_KEY:INDEX" for each of its row groups, and the batches of its
/// input units. A nondeterministic stage partitions them differently in each attempt.
class MockWorker final : public WorkerServer {
public:
    /// The row count that each batch reports. It is high enough to prevent the coalescing of partitions.
    static constexpr uint64_t kRowsPerBatch = 100'000;

    /// Runs before each task. If it throws, the task fails with that error.
    using TaskHook = std::function<void(MockWorker& worker, const proto::RunTasksRequest& request)>;

    /// The channels of callers must have it.
    static proto::SecurityConfig MakeSecurityConfig();

    MockWorker(ChannelPool& channels, TaskHook before_task,
               std::chrono::milliseconds probe_timeout = kDefaultProbeTimeout);
    ~MockWorker() override;

    [[nodiscard]] const std::string& GetAddress() const { return address_; }
    size_t CountRetainedUnits();
    void DiscardUnits();
    /// The port stays reserved and refuses connections.
    void StopServer();

    std::atomic<bool> is_paused = false;         ///< Calls block until they are cancelled.
    std::atomic<bool> is_crashed = false;        ///< Calls end with the status of a broken connection.
    std::atomic<bool> fails_task_calls = false;  ///< Like is_crashed, but only for RunTasks.
    std::atomic<bool> inlines_scan_output = false;
    std::atomic<int> call_count = 0;
    std::atomic<int> task_count = 0;
    std::atomic<uint32_t> warmed_row_group_count = 0;

private:
    class Exchange;

    void RunTasks(const CallPointer& call, proto::RunTasksRequest request) override;
    void RelayTasks(const CallPointer& call, proto::RunTasksRequest request) override;
    void ReleaseQueries(const CallPointer& call, proto::ReleaseQueriesRequest request) override;
    void WarmCache(const CallPointer& call, proto::WarmCacheRequest request) override;
    void AnswerProbe(const CallPointer& call, const proto::ProbeWorkerRequest& request) override;

    /// Runs `step` on another thread once the worker is not paused, unless `call` must fail.
    void RunWhenRunnable(const CallPointer& call, std::function<void()> step);
    /// Returns false if the call must fail.
    bool WaitUntilRunnable(const std::function<bool()>& is_cancelled) const;
    void RunTask(const std::stop_token& stop_token, const proto::RunTasksRequest& request, const proto::Task& task,
                 proto::TaskResult& result);
    std::vector<std::string> ReadInputRows(const std::stop_token& stop_token, const proto::RunTasksRequest& request,
                                           const proto::Task& task, proto::TaskResult& result);

    ChannelPool& channels_;
    TaskHook before_task_;
    ReservedPort port_;
    std::string address_;
    std::mutex mutex_;
    std::map<std::pair<uint32_t, uint32_t>, std::vector<std::string>> units_;  ///< By attempt_id and partition_index.
    std::unique_ptr<TaskRelay> relay_;
    std::unique_ptr<grpc::Service> exchange_;
    ThreadPool threads_;
    std::unique_ptr<grpc::Server> server_;
};

}  // namespace splitplan
