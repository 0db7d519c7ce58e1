#include "ingest/client_lease.hpp"

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr int kRenewalsPerLease = 5;
constexpr std::chrono::seconds kLeaseCallTimeout(20);

std::chrono::milliseconds GetRenewalInterval(const proto::WriteLease& lease) {
    return std::chrono::milliseconds(std::chrono::seconds(lease.lease_ttl_seconds())) / kRenewalsPerLease;
}

/// Failover has already given up after these errors, so the cluster could not end the lease either.
bool IsOutcomeUnknown(const Error& error) {
    return error.GetCode() == ErrorCode::kUnavailable || error.GetCode() == ErrorCode::kCommitResultUnknown;
}

}  // namespace

ClientLease::ClientLease(ClusterConnection& connection, proto::WriteLease lease)
    : connection_(connection), lease_(std::move(lease)), renewal_("lease renewal", GetRenewalInterval(lease_), [this] {
          try {
              CallCoordinator(connection_, &WriteStub::RenewWrite, lease_, GetRenewalInterval(lease_));
          } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
              // A commit ends the lease, and any call that needs an expired one reports that. The host program of the
              // extension has no log.
          }
      }) {}

ClientLease::ClientLease(ClusterConnection& connection)
    : ClientLease(connection, CallCoordinator(connection, &WriteStub::BeginCommand, {}, kLeaseCallTimeout)) {}

void ClientLease::EndOnRefusal(const std::function<void()>& send) {
    try {
        send();
    } catch (const Error& refusal) {
        if (IsOutcomeUnknown(refusal)) {
            throw;
        }
        EndLease();
        if (has_abandoned_attempt_) {
            try {
                send();  // Without the lease, it can only find the commit of its batch id.
                return;
            } catch (const Error& error) {
                if (IsOutcomeUnknown(error)) {
                    throw;
                }
            }
        }
        throw;
    }
}

void ClientLease::EndLease() {
    try {
        CallCoordinator(connection_, &WriteStub::EndWrite, lease_, kLeaseCallTimeout);
    } catch (const Error& error) {
        if (has_abandoned_attempt_) {
            throw Error(ErrorCode::kUnavailable,
                        "lease_id={} could not be ended, so an earlier attempt can take effect within {} s: {}",
                        lease_.lease_id(), lease_.lease_ttl_seconds(), error.GetMessage());
        }
    }
}

}  // namespace splitplan
