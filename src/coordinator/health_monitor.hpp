// Decides whether a coordinator's clients would be better served by a peer. See journal/coordinator-health.md.
#pragma once

#include <atomic>
#include <deque>

#include "base/periodic_task.hpp"
#include "catalog/membership.hpp"
#include "proto/health.grpc.pb.h"

namespace splitplan {

/// One thing that a coordinator needs. ReportHealth can run on any thread, beside the other methods.
class HealthCheck {
public:
    using Duration = std::chrono::steady_clock::duration;

    struct Options {
        std::string name;
        std::string fault_description;
        /// Without it, no call succeeds. Its fault then also outlasts the peer's health, and any peer can confirm it.
        bool is_essential = false;
        std::chrono::milliseconds round_interval{};
        std::chrono::milliseconds peer_timeout{};
        int round_count = 1;        ///< This many consecutive rounds must confirm a fault.
        Duration recovery_delay{};  ///< A fault lasts at least this long after its last confirmation.
    };

    explicit HealthCheck(Options options) : options_(std::move(options)) {}
    virtual ~HealthCheck() = default;

    [[nodiscard]] const Options& GetOptions() const { return options_; }
    /// Returns true if this node seems to fail the check. Is cheap while it passes.
    virtual bool SuspectFault() = 0;
    /// Runs the check for a peer. Throws if this node fails it.
    virtual proto::HealthReport ReportHealth() = 0;
    /// Returns true if this node fails the check by the standard of a peer that has just passed it.
    virtual bool ConfirmFault(const proto::HealthReport& peer_report, Duration peer_latency) = 0;

private:
    Options options_;
};

/// Applies one rule to every check: this node has a fault only while it fails a check that a peer passes. An outage or
/// an overload of the whole cluster therefore moves no client. Each check has its own thread. Thread-safe.
class HealthMonitor final : public proto::HealthService::Service {
public:
    using PeerLister = std::function<std::vector<NodeDescription>()>;

    /// `list_peers` omits this node. The earlier of `checks` take precedence.
    HealthMonitor(proto::SecurityConfig security, ChannelPool& channels, PeerLister list_peers,
                  std::vector<std::unique_ptr<HealthCheck>> checks);

    /// Returns the options of the first check that has a fault, or nullptr. Does not block.
    [[nodiscard]] const HealthCheck::Options* FindFault() const;

    grpc::Status CheckHealth(grpc::ServerContext* context, const proto::CheckHealthRequest* request,
                             proto::HealthReport* response) override;

private:
    struct CheckState {
        std::unique_ptr<HealthCheck> check;
        size_t peer_index = 0;  ///< Advances when the peer fails the check.
        int confirmed_round_count = 0;
        std::chrono::steady_clock::time_point recovery_time;
        std::atomic<bool> has_fault = false;
    };

    void RunRound(CheckState& state);
    bool CompareWithPeer(CheckState& state);

    const proto::SecurityConfig security_;
    ChannelPool& channels_;
    const PeerLister list_peers_;
    std::deque<CheckState> states_;
    std::deque<PeriodicTask> round_tasks_;
};

}  // namespace splitplan
