// What a coordinator or relay knows about one worker: whether it responds, and its load. See journal/scheduler-core.md.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <vector>

#include "base/mutex.hpp"
#include "catalog/membership.hpp"
#include "transport/block_checksum_cache.hpp"

namespace splitplan {

class WorkerClient;
class WorkerStatus;

using SchedulerClock = std::chrono::steady_clock;
using SchedulerTime = SchedulerClock::time_point;
using SchedulerDuration = SchedulerClock::duration;
using WorkerList = std::vector<std::shared_ptr<WorkerStatus>>;
/// Sends a probe if WorkerStatus::TryStartProbe allows it. Does not block.
using ProbeFunction = std::function<void(const std::shared_ptr<WorkerStatus>& worker)>;

/// A probe needs no CPU slot, so even a saturated worker almost always answers within this time.
inline constexpr std::chrono::milliseconds kDefaultProbeTimeout{150};
/// Among hundreds of workers, some probe is always later than that. See journal/large-cluster-stalls.md.
inline constexpr std::chrono::milliseconds kLargeClusterProbeTimeout{1000};
/// A timeout is at least this multiple of the delays that were measured recently.
inline constexpr int kTimeoutPerDelay = 3;
/// Added to a backlog before it is compared with another, so that a few calls more or less do not matter.
inline constexpr double kBacklogOffset = 4;

/// Follows the maximum of recent delays. The decay per sample makes it forget a delay after some tens of samples.
inline SchedulerDuration UpdatePeakDelay(SchedulerDuration peak_delay, SchedulerDuration delay) {
    return std::max(delay, peak_delay * 31 / 32);
}

/// Follows the median of recent durations. The bounded step keeps one outlier from moving it far.
inline SchedulerDuration UpdateTypicalDuration(SchedulerDuration typical_duration, SchedulerDuration duration) {
    return std::clamp(duration, typical_duration * 2 / 3, (typical_duration * 3 / 2) + std::chrono::milliseconds(1));
}

/// The part of the probe timeout that all workers share.
struct ProbeTimeouts {
    explicit ProbeTimeouts(SchedulerDuration timeout) : min_timeout(timeout) {}

    /// Returns how long a caller that has waited for `elapsed` can wait before it next checks for late attempts and for
    /// cancellation. It grows because waking the queued queries of a saturated cluster otherwise takes much of the CPU.
    [[nodiscard]] SchedulerDuration GetCheckInterval(SchedulerDuration elapsed) const;

    std::atomic<SchedulerDuration> min_timeout;
    /// Added while the delay is the caller's own or the whole cluster's, also to the probes that are in flight.
    std::atomic<SchedulerDuration> extension{};
};

/// A worker is unresponsive from the moment a call fails in transport or a probe is overdue until it responds. The
/// estimates affect only placement and hedging, never a result. Performs no I/O and reads no clock. Thread-safe.
class WorkerStatus {
public:
    /// `client` is null in a simulation.
    WorkerStatus(NodeDescription description, std::shared_ptr<const ProbeTimeouts> timeouts, SchedulerTime now,
                 std::shared_ptr<WorkerClient> client = nullptr);

    [[nodiscard]] const NodeDescription& GetDescription() const { return description_; }
    [[nodiscard]] uint64_t GetNameHash() const { return name_hash_; }
    [[nodiscard]] WorkerClient& GetClient() const { return *client_; }
    [[nodiscard]] ScannedRowGroups& GetScannedRowGroups() { return scanned_row_groups_; }

    /// Returns the time from which the worker is unresponsive unless it responds first. It can be in the past.
    [[nodiscard]] SchedulerTime GetResponseDeadline() const;
    [[nodiscard]] bool IsResponsive(SchedulerTime now) const { return now < GetResponseDeadline(); }
    /// Returns zero for a responsive worker.
    [[nodiscard]] SchedulerDuration GetUnresponsiveDuration(SchedulerTime now) const;
    /// Records a result that arrived `latency` after its call started.
    void RecordResponse(SchedulerDuration latency, SchedulerTime now);
    /// Records a call that failed or, if `is_stall`, a probe that is overdue at `relay`. If a relay made the
    /// observation, probes go through it, so that they need no new connection.
    void MarkUnresponsive(SchedulerTime now, const std::shared_ptr<WorkerStatus>& relay = nullptr,
                          bool is_stall = false);

    /// Returns true if a call that started at `start_time` has taken long enough to probe the worker.
    [[nodiscard]] bool IsCallSlow(SchedulerTime start_time, SchedulerTime now) const;
    /// Returns true if a call has failed or a probe is overdue, without the extension, since the last response.
    [[nodiscard]] bool IsSuspected(SchedulerTime now) const { return now >= unextended_deadline_.load(); }
    /// Returns false if a probe is in flight or the worker responded recently. Otherwise FinishProbe must follow.
    [[nodiscard]] bool TryStartProbe(bool is_connected, SchedulerTime now);
    /// Returns the relay through which to probe the worker, or nullptr.
    [[nodiscard]] std::shared_ptr<WorkerStatus> GetProbingRelay() const;
    void FinishProbe(bool is_ok, bool is_callee_connected, SchedulerTime now);
    /// Returns the age of the probe in flight, or zero if there is none or the worker is known to have failed.
    [[nodiscard]] SchedulerDuration GetProbeAge(SchedulerTime now) const;

    /// Records that a process which did not start after a crash has answered a call that began at `start_time`.
    void RecordCleanProcess(SchedulerTime start_time) { clean_process_time_ = start_time; }
    /// Returns true if such a process has answered since `time`, so that no crash caused a failure at that time.
    [[nodiscard]] bool HasCleanProcessSince(SchedulerTime time) const { return clean_process_time_.load() > time; }

    /// Records the load that a task's result reports, whether the worker was called directly or by a relay.
    void RecordFinishedTask(uint32_t backlog, bool is_cache_thrashing, SchedulerTime now, bool is_late = false);
    void RecordStartedTask(SchedulerTime now);
    /// Records that a task took `ratio` times as long as the mean of its scan.
    void RecordRelativeLatency(double ratio);
    /// Returns a moving average of the reported backlog. It decays while the worker gets no task, and grows while it
    /// has tasks and finishes none, because a worker that is stuck reports nothing. It is also scaled by the relative
    /// latency, because a host that stalls often is slow even with a short queue.
    [[nodiscard]] double EstimateBacklog(SchedulerTime now) const;
    /// Records a task that takes far longer than its stage's others. Returns true if most recent tasks did.
    bool RecordLateTask();
    [[nodiscard]] double GetLateTaskShare() const;
    /// An ejected worker gets no new tasks and its running ones are hedged, but its outputs are still read.
    void EjectUntil(SchedulerTime time);
    [[nodiscard]] bool IsEjected(SchedulerTime now) const { return now < ejection_end_time_.load(); }
    [[nodiscard]] bool IsUsable(SchedulerTime now) const { return IsResponsive(now) && !IsEjected(now); }
    [[nodiscard]] SchedulerTime GetLastTaskTime() const { return last_task_time_; }
    [[nodiscard]] bool IsCacheThrashing() const { return is_cache_thrashing_; }
    /// Returns when the worker registered or last refused a probe. Its memory cache may have been empty then.
    [[nodiscard]] SchedulerTime GetJoinTime() const { return join_time_; }

private:
    static constexpr auto kNever = SchedulerTime::max();

    [[nodiscard]] SchedulerDuration GetProbeInterval() const;
    [[nodiscard]] SchedulerDuration GetProbeTimeout(bool is_connected) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

    NodeDescription description_;
    uint64_t name_hash_;
    std::shared_ptr<const ProbeTimeouts> timeouts_;
    std::shared_ptr<WorkerClient> client_;
    ScannedRowGroups scanned_row_groups_{description_.memory_limit_bytes};

    /// Also serializes the updates of the atomic members, which placement reads for every worker without a lock.
    mutable Mutex mutex_;
    std::weak_ptr<WorkerStatus> probing_relay_ ABSL_GUARDED_BY(mutex_);
    SchedulerDuration peak_probe_latency_ ABSL_GUARDED_BY(mutex_){};
    SchedulerTime next_probe_time_ ABSL_GUARDED_BY(mutex_) = SchedulerTime::min();
    std::atomic<SchedulerTime> probe_start_time_ = kNever;  ///< Of the probe in flight.
    std::atomic<SchedulerTime> unextended_deadline_ = kNever;
    std::atomic<bool> has_failed_call_ = false;  ///< Since the last response.
    /// Of tasks. Probes of a busy worker are rarer, and have longer timeouts.
    std::atomic<SchedulerDuration> typical_latency_{};
    std::atomic<SchedulerTime> join_time_;
    std::atomic<SchedulerTime> clean_process_time_ = SchedulerTime::min();
    std::atomic<SchedulerTime> last_task_time_;
    std::atomic<SchedulerTime> silence_start_time_ = kNever;  ///< The start of the first task since the last result.
    double late_task_share_ ABSL_GUARDED_BY(mutex_) = 0;
    std::atomic<SchedulerTime> ejection_end_time_ = SchedulerTime::min();
    std::atomic<double> backlog_ = 0;
    std::atomic<double> relative_latency_ = 1;
    std::atomic<bool> is_cache_thrashing_ = false;
};

}  // namespace splitplan
