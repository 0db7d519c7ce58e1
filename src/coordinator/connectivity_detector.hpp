// Distinguishes a coordinator's own loss of the workers or the object store from an outage that affects every
// coordinator.
#pragma once

#include <atomic>
#include <optional>

#include "base/mutex.hpp"
#include "base/periodic_task.hpp"
#include "catalog/membership.hpp"
#include "proto/connectivity.grpc.pb.h"

namespace splitplan {

/// Tests whether any host of one role accepts TCP connections. The kernels complete them, so the result does not depend
/// on the load of either process. Thread-safe.
class RoleProbe {
public:
    /// Tries the preferred one of `addresses`, and after a failed call a few others too. Returns true for no addresses.
    bool ProbeAddresses(std::vector<std::string> addresses);
    /// Returns the address that accepted the last ProbeAddresses, if it accepts another connection.
    [[nodiscard]] std::optional<std::string> ConfirmAddress() const;
    void SetPreferredAddress(const std::string& address);

private:
    mutable Mutex mutex_;
    std::string preferred_address_ ABSL_GUARDED_BY(mutex_);
    bool is_reachable_ ABSL_GUARDED_BY(mutex_) = false;
};

/// Compares this coordinator's connectivity with that of its peers, and serves their comparisons. Performs no I/O
/// without a peer or a health port. Thread-safe.
class ConnectivityDetector final : public proto::ConnectivityService::Service {
public:
    ConnectivityDetector(const proto::NodeConfig& config, ChannelPool& channels, const NodeDirectory& workers,
                         const NodeDirectory& coordinators);

    /// Returns true if, several times in a row, this node reached no host of a role and a peer then reached both roles.
    [[nodiscard]] bool IsPartitioned() const;
    void SetServing(bool is_serving) { is_serving_ = is_serving; }

    grpc::Status ProbeConnectivity(grpc::ServerContext* context, const proto::ProbeConnectivityRequest* request,
                                   proto::ProbeConnectivityResponse* response) override;

private:
    /// Returns true if this node fails to reach a role and a peer does not.
    bool CompareConnectivity();

    const proto::NodeConfig& config_;
    ChannelPool& channels_;
    const NodeDirectory& workers_;
    const NodeDirectory& coordinators_;
    RoleProbe worker_probe_;
    RoleProbe object_store_probe_;
    size_t peer_index_ = 0;
    std::atomic<bool> is_serving_ = false;
    std::atomic<uint64_t> failed_round_count_ = 0;  ///< Consecutive.
    PeriodicTask comparison_task_;
};

}  // namespace splitplan
