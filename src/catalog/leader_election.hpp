// Elects one process for a named job.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "catalog/renewed_lease.hpp"

namespace splitplan {

/// A paused leader can briefly overlap with its successor, so only the writes of MakeLeaderTransaction are exclusive.
/// Thread-safe.
class LeaderElection {
public:
    LeaderElection(EtcdClient& client, const std::string& job_name) : client_(client), key_("leaders/" + job_name) {}

    /// Returns true if this process is, or has just become, the leader. It stays so until destruction or lease expiry.
    bool TryAcquireLeadership();
    /// Returns true if any process is the leader.
    bool HasLeader() { return client_.GetValue(key_).has_value(); }
    /// Returns a transaction that applies only while the leadership that TryAcquireLeadership last reported lasts.
    EtcdTransaction MakeLeaderTransaction();

private:
    EtcdClient& client_;
    std::string key_;
    std::mutex mutex_;
    std::unique_ptr<RenewedLease> lease_;
};

}  // namespace splitplan
