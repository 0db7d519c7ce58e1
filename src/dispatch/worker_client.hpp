// A connection to a worker, and an estimate of whether it responds.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "catalog/membership.hpp"
#include "dispatch/block_checksum_cache.hpp"
#include "proto/task.grpc.pb.h"

namespace splitplan {

using SchedulerClock = std::chrono::steady_clock;

/// A probe is overdue after this delay.
inline constexpr std::chrono::milliseconds kDefaultProbeTimeout{150};
/// Among hundreds of workers, some probe is always late. See journal/large-cluster-stalls.md.
inline constexpr std::chrono::milliseconds kLargeClusterProbeTimeout{1000};
/// Short enough that the tasks of a paused worker are still hedged before its keepalive fails them.
inline constexpr std::chrono::seconds kProbeTimeoutExtension{4};

/// One worker. A worker is unresponsive from the moment a call fails in transport or a probe is overdue until it
/// responds. The estimate affects only placement and hedging, never a result. Thread-safe.
class WorkerClient : public std::enable_shared_from_this<WorkerClient> {
public:
    WorkerClient(NodeDescription description, ChannelPool& channels, std::chrono::milliseconds probe_timeout);

    [[nodiscard]] const NodeDescription& GetDescription() const { return description_; }
    [[nodiscard]] uint64_t GetNameHash() const { return name_hash_; }
    [[nodiscard]] proto::WorkerService::Stub& GetStub() const { return *stub_; }
    [[nodiscard]] ScannedRowGroups& GetScannedRowGroups() { return scanned_row_groups_; }
    [[nodiscard]] bool IsConnected() const;

    /// Returns zero for a responsive worker.
    [[nodiscard]] SchedulerClock::duration GetUnresponsiveDuration(SchedulerClock::time_point now) const;
    [[nodiscard]] bool IsResponsive(SchedulerClock::time_point now) const { return now < GetResponseDeadline(now); }
    /// Returns true if a probe is overdue without the extension, and no call has failed since the last response.
    [[nodiscard]] bool HasOverdueProbe(SchedulerClock::time_point now) const;
    /// Records a call that failed or, if `is_stall`, an overdue probe. If a `relay` made the observation, probes go
    /// through it, so that they need no new connection.
    void MarkUnresponsive(const std::shared_ptr<WorkerClient>& relay = nullptr, bool is_stall = false);
    void SetProbeTimeout(std::chrono::milliseconds probe_timeout);
    /// Adds kProbeTimeoutExtension until `end_time`, also to a probe that is already overdue.
    void ExtendProbeTimeout(SchedulerClock::time_point end_time) { extension_end_time_ = end_time; }

    /// Records a task result that arrived `latency` after its call started.
    void RecordResponse(SchedulerClock::duration latency);
    /// Records that the worker finished a task, whether it was called directly or by a relay.
    void RecordFinishedTask(uint32_t backlog, SchedulerClock::time_point now);
    /// Returns a moving average of the reported backlog. It decays while the worker finishes no task.
    [[nodiscard]] double EstimateBacklog(SchedulerClock::time_point now) const;
    [[nodiscard]] SchedulerClock::time_point GetLastTaskTime() const { return last_task_time_; }
    void SetCacheThrashing(bool is_thrashing) { is_cache_thrashing_ = is_thrashing; }
    [[nodiscard]] bool IsCacheThrashing() const { return is_cache_thrashing_; }
    /// Returns when the worker registered or last refused a probe. Its memory cache may have been empty then.
    [[nodiscard]] SchedulerClock::time_point GetJoinTime() const { return join_time_; }

    /// Starts a probe unless one is in flight or the worker responded recently. Does not block.
    void StartProbe(SchedulerClock::time_point now);
    /// Returns true if a call that started at `start_time` waits for an unresponsive worker. Probes the worker once the
    /// call has taken longer than usual.
    bool IsCallStalled(SchedulerClock::time_point start_time, SchedulerClock::time_point now);
    /// Does not block. After a failure, the units expire on the worker.
    void ReleaseQueries(proto::ReleaseQueriesRequest request);
    /// Does not block.
    void WarmCache(proto::WarmCacheRequest request);

private:
    [[nodiscard]] SchedulerClock::time_point GetResponseDeadline(SchedulerClock::time_point now) const;
    [[nodiscard]] SchedulerClock::duration GetProbeInterval() const;
    [[nodiscard]] SchedulerClock::duration GetProbeTimeout() const;
    /// Keeps this object alive until `on_done` returns.
    template <typename AsyncStub, typename Request, typename Response>
    void StartCall(
        void (AsyncStub::*method)(grpc::ClientContext*, const Request*, Response*, std::function<void(grpc::Status)>),
        Request request, std::function<void(bool is_ok)> on_done = [](bool) {});

    NodeDescription description_;
    uint64_t name_hash_;
    std::shared_ptr<grpc::Channel> channel_;
    std::unique_ptr<proto::WorkerService::Stub> stub_;
    ScannedRowGroups scanned_row_groups_;
    std::atomic<bool> is_cache_thrashing_ = false;
    std::atomic<SchedulerClock::time_point> extension_end_time_;
    std::mutex mutex_;  ///< Serializes updates of the following members.
    std::atomic<std::chrono::milliseconds> probe_timeout_;
    std::weak_ptr<WorkerClient> probing_relay_;
    std::atomic<SchedulerClock::time_point> last_task_time_;
    std::atomic<SchedulerClock::time_point> join_time_ = SchedulerClock::now();
    std::atomic<double> backlog_ = 0;
    SchedulerClock::duration max_probe_latency_{};  ///< Decays with each faster probe.
    /// Follows the latency of tasks by bounded steps. Probes of a busy worker are rarer, and have longer timeouts.
    std::atomic<SchedulerClock::duration> typical_latency_{std::chrono::milliseconds(10)};
    std::atomic<SchedulerClock::time_point> unresponsive_since_ = SchedulerClock::time_point::max();
    std::atomic<bool> has_failed_call_ = false;  ///< Since the last response.
    /// The maximum while a probe is in flight.
    std::atomic<SchedulerClock::time_point> next_probe_time_ = SchedulerClock::time_point::min();
};

}  // namespace splitplan
