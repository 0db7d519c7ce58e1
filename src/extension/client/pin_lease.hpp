// Keeps a retained pin alive.
#pragma once

#include <memory>
#include <thread>

#include "extension/client/forked_process.hpp"
#include "extension/client/remote_session.hpp"

namespace splitplan {

/// Renews a pin in the background and releases it on destruction. If the cluster is unreachable, the lease expires and
/// the next call that carries the pin reports it.
class PinLease {
public:
    PinLease(std::shared_ptr<RemoteSession> session, proto::Pin pin);
    PinLease(const PinLease&) = delete;
    PinLease& operator=(const PinLease&) = delete;
    ~PinLease();

    [[nodiscard]] const proto::Pin& GetPin() const { return pin_; }
    /// A stop request releases the pin early. It is valid on any thread, also after the destruction of the lease.
    std::stop_source GetReleaseSource() { return thread_.get_stop_source(); }

private:
    void RenewUntilStopped(const std::stop_token& stop_token);
    /// Fails over until a coordinator answers, or until an attempt fails after `stop_token` was triggered. Returns
    /// false if no coordinator answered.
    bool UpdatePins(const proto::UpdatePinsRequest& request, const std::stop_token& stop_token);

    std::shared_ptr<RemoteSession> session_;
    proto::Pin pin_;
    OwningProcess process_;
    std::jthread thread_;
};

}  // namespace splitplan
