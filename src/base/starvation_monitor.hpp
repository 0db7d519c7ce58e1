// Measures whether this process waits for a core, so that it can hand its work to a peer that does not.
#pragma once

#include <atomic>
#include <deque>

#include "base/periodic_task.hpp"

namespace splitplan {

/// Samples how late a sleeping thread runs. While that is significant, it also measures the share of a core that a busy
/// thread gets, because a shared machine can wake threads late and still run them at most of its speed. See
/// journal/slow-hosts.md. Thread-safe.
class StarvationMonitor {
public:
    StarvationMonitor();

    /// Returns the mean of the recent samples without the largest, so that a single pause does not count.
    [[nodiscard]] std::chrono::microseconds GetSchedulingDelay() const { return delay_; }
    /// Returns true if the share is small and the delay is many times `peer_delay`.
    [[nodiscard]] bool IsStarved(std::chrono::microseconds peer_delay = {}) const;

private:
    void RecordSample();

    std::deque<std::chrono::microseconds> samples_;
    std::atomic<std::chrono::microseconds> delay_{};
    std::chrono::steady_clock::time_point next_share_time_;
    std::atomic<bool> has_small_share_ = false;
    PeriodicTask task_;
};

}  // namespace splitplan
