// Scoped ownership of a catalog lease.
#pragma once

#include <chrono>

#include "base/periodic_task.hpp"
#include "catalog/etcd_client.hpp"

namespace splitplan {

/// Grants a lease, renews it in the background and revokes it on destruction. Thread-safe.
class RenewedLease {
public:
    RenewedLease(EtcdClient& client, std::chrono::seconds ttl);
    ~RenewedLease();

    [[nodiscard]] LeaseId GetId() const { return lease_id_; }
    /// Returns true once a renewal has found that the lease ended.
    [[nodiscard]] bool HasExpired() const { return has_expired_; }

private:
    EtcdClient& client_;
    LeaseId lease_id_;
    std::atomic<bool> has_expired_ = false;
    PeriodicTask renewal_;
};

}  // namespace splitplan
