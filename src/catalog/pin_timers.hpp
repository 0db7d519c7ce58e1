// Ends the pins that are not renewed.
//
// etcd's lease timers cannot do that: each new leader restarts them, and a leader that resumes after a pause revokes
// leases that were renewed elsewhere. A pin's lease therefore only groups its keys. One of them is a timer with the
// remaining time, which a renewal resets and the coordinators count down.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/periodic_task.hpp"
#include "catalog/etcd_client.hpp"

namespace splitplan {

void PutPinTimer(EtcdTransaction& transaction, LeaseId lease_id, std::chrono::seconds ttl);

/// Returns false if the pin has ended.
bool RenewPin(EtcdClient& client, LeaseId lease_id, std::chrono::seconds ttl);

/// Counts all timers down in the background, only while the catalog answers. Any number of instances can run.
class PinCountdown {
public:
    PinCountdown(EtcdClient& client, std::chrono::seconds ttl);

private:
    using Clock = std::chrono::steady_clock;

    struct Timer {
        LeaseId lease_id = 0;
        std::string value;
        Clock::duration elapsed_time{};  ///< For which the timer has had `value`, at least.
    };

    void PollTimers();
    /// Stores the remaining time unless the value has changed, and ends the pin if no time remains.
    void AdvanceTimer(Timer& timer);

    EtcdClient& client_;
    /// Longer than the interval between renewals, so that only the timers of abandoned pins are written.
    std::chrono::milliseconds write_interval_;
    std::chrono::milliseconds poll_interval_;
    Clock::time_point poll_end_time_;
    std::map<LeaseId, Timer> timers_;
    PeriodicTask poll_task_;
};

}  // namespace splitplan
