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
    /// `max_core_count` is the number of cores that a CPU quota lets the process use.
    explicit StarvationMonitor(uint32_t max_core_count = UINT32_MAX);

    /// Returns the mean of the recent samples without the largest, so that a single pause does not count.
    [[nodiscard]] std::chrono::microseconds GetSchedulingDelay() const { return delay_; }
    /// Returns the share that the monitor last measured, or 1.
    [[nodiscard]] double GetCoreShare() const { return core_share_; }
    /// Spins for 50 ms. Returns the share of a core that the calling thread got, or the share of its cores that the
    /// whole process got if that is larger, so that the process's own load does not lower the result.
    [[nodiscard]] double MeasureCoreShare() const;
    /// Returns true if the share is small and the delay is many times `peer_delay`.
    [[nodiscard]] bool IsStarved(std::chrono::microseconds peer_delay = {}) const;

private:
    void RecordSample();

    uint32_t max_core_count_;
    std::deque<std::chrono::microseconds> samples_;
    std::atomic<std::chrono::microseconds> delay_{};
    std::chrono::steady_clock::time_point next_share_time_;
    std::atomic<double> core_share_ = 1;
    PeriodicTask task_;
};

}  // namespace splitplan
