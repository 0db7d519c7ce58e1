// A coordinator's connections to the workers, and its estimate of which ones respond.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "catalog/membership.hpp"
#include "proto/task.grpc.pb.h"

namespace splitplan {

using SchedulerClock = std::chrono::steady_clock;

/// A probe is overdue after this delay.
inline constexpr std::chrono::milliseconds kDefaultProbeTimeout{150};

/// One worker. A worker is unresponsive from the moment a call fails in transport or a probe is overdue until a probe
/// succeeds. The estimate affects only placement and hedging, never a result. Thread-safe.
class WorkerClient : public std::enable_shared_from_this<WorkerClient> {
public:
    WorkerClient(NodeDescription description, ChannelPool& channels, std::chrono::milliseconds probe_timeout);

    [[nodiscard]] const NodeDescription& GetDescription() const { return description_; }
    [[nodiscard]] uint64_t GetNameHash() const { return name_hash_; }
    [[nodiscard]] proto::WorkerService::Stub& GetStub() const { return *stub_; }
    [[nodiscard]] bool IsConnected() const;

    /// Returns zero for a responsive worker.
    [[nodiscard]] SchedulerClock::duration GetUnresponsiveDuration(SchedulerClock::time_point now) const;
    [[nodiscard]] bool IsResponsive(SchedulerClock::time_point now) const { return now < unresponsive_since_.load(); }
    void MarkUnresponsive();

    /// Starts a probe unless one is in flight or started recently. Does not block.
    void StartProbe(SchedulerClock::time_point now);
    /// Asks the worker to discard the units of `query_id`. Does not block.
    void ReleaseQuery(const std::string& query_id);
    /// Does not block.
    void WarmCache(proto::WarmCacheRequest request);

private:
    void SetUnresponsiveNoLaterThan(SchedulerClock::time_point time);
    /// Keeps this object alive until `on_done` returns.
    template <typename AsyncStub, typename Request, typename Response>
    void StartCall(
        void (AsyncStub::*method)(grpc::ClientContext*, const Request*, Response*, std::function<void(grpc::Status)>),
        Request request, std::function<void(bool is_ok)> on_done = [](bool) {});

    NodeDescription description_;
    std::chrono::milliseconds probe_timeout_;
    uint64_t name_hash_;
    std::shared_ptr<grpc::Channel> channel_;
    std::unique_ptr<proto::WorkerService::Stub> stub_;
    std::atomic<SchedulerClock::time_point> unresponsive_since_ = SchedulerClock::time_point::max();
    std::atomic<SchedulerClock::time_point> next_probe_time_ = SchedulerClock::time_point::min();
};

using WorkerList = std::vector<std::shared_ptr<WorkerClient>>;

uint32_t CountThreads(const WorkerList& workers);
std::vector<uint64_t> ListNameHashes(const WorkerList& workers);
/// Returns the responsive workers, or all of them if none is responsive. Probes the others.
WorkerList SelectUsableWorkers(const WorkerList& workers);

/// Maintains one WorkerClient per registered worker. Thread-safe.
class WorkerPool {
public:
    using Membership = std::shared_ptr<const std::vector<NodeDescription>>;

    WorkerPool(std::function<Membership()> get_membership, ChannelPool& channels,
               std::chrono::milliseconds probe_timeout = kDefaultProbeTimeout);

    std::shared_ptr<const WorkerList> ListRegisteredWorkers();
    [[nodiscard]] ChannelPool& GetChannels() const { return channels_; }

private:
    std::function<Membership()> get_membership_;
    ChannelPool& channels_;
    std::chrono::milliseconds probe_timeout_;
    std::mutex mutex_;
    Membership membership_;
    std::shared_ptr<const WorkerList> workers_ = std::make_shared<WorkerList>();
};

}  // namespace splitplan
