#include "transport/worker_status.hpp"

#include <algorithm>
#include <cmath>

#include "base/digest.hpp"

namespace splitplan {
namespace {

/// Longer latencies are not counted, because they say nothing about the next probe. It is also the probe timeout
/// without a connection, which must allow for a TLS handshake with a busy worker.
constexpr SchedulerDuration kMaxLatency = std::chrono::seconds(2);
/// Waiting for the next check, and then for the next probe, adds a third of the probe timeout to a stall's detection.
constexpr int kChecksPerTimeout = 6;
/// Bounds the time in which a query notices a cancellation.
constexpr SchedulerDuration kMaxCheckInterval = std::chrono::milliseconds(250);
/// With a longer average, the same workers answer last in most queries. See journal/split-placement.md.
constexpr std::chrono::duration<double> kBacklogSmoothingTime{0.25};
/// A silence of this length doubles the estimated backlog. A relay holds results back for about as long.
constexpr std::chrono::duration<double> kSilenceUnit{0.3};
/// A longer silence is forgotten, because the tasks may have been abandoned.
constexpr SchedulerDuration kMaxSilence = std::chrono::seconds(3);
/// The weight of one task in the moving average of relative latencies.
constexpr double kLatencyWeight = 0.125;
/// The weight of one task in the moving average of late tasks.
constexpr double kLateTaskWeight = 0.0625;

}  // namespace

SchedulerDuration ProbeTimeouts::GetCheckInterval(SchedulerDuration elapsed) const {
    return std::min(std::max(elapsed, min_timeout.load()) / kChecksPerTimeout, kMaxCheckInterval);
}

WorkerStatus::WorkerStatus(NodeDescription description, std::shared_ptr<const ProbeTimeouts> timeouts,
                           SchedulerTime now, std::shared_ptr<WorkerClient> client)
    : description_(std::move(description)),
      name_hash_(ComputeChecksum(description_.name)),
      timeouts_(std::move(timeouts)),
      client_(std::move(client)),
      join_time_(now) {
    description_.thread_count = std::max(description_.thread_count, 1U);
}

SchedulerTime WorkerStatus::GetResponseDeadline() const {
    const SchedulerTime deadline = unextended_deadline_;
    return deadline == kNever || has_failed_call_ ? deadline : deadline + timeouts_->extension.load();
}

SchedulerDuration WorkerStatus::GetUnresponsiveDuration(SchedulerTime now) const {
    return now - std::min(now, GetResponseDeadline());
}

void WorkerStatus::RecordResponse(SchedulerDuration latency, SchedulerTime now) {
    const MutexLock lock(mutex_);
    typical_latency_ = UpdateTypicalDuration(typical_latency_, std::min(latency, kMaxLatency));
    has_failed_call_ = false;
    unextended_deadline_ = probe_start_time_.load() == kNever ? kNever : now + GetProbeTimeout(/*is_connected=*/true);
    next_probe_time_ = now + GetProbeInterval();
}

void WorkerStatus::MarkUnresponsive(SchedulerTime now, const std::shared_ptr<WorkerStatus>& relay, bool is_stall) {
    scanned_row_groups_.ClearRowGroups();  // The worker may be restarting.
    const MutexLock lock(mutex_);
    unextended_deadline_ = std::min(unextended_deadline_.load(), now);
    has_failed_call_ = has_failed_call_ || !is_stall;
    probing_relay_ = relay;
}

bool WorkerStatus::IsCallSlow(SchedulerTime start_time, SchedulerTime now) const {
    return now - start_time >= std::max(2 * typical_latency_.load(), timeouts_->GetCheckInterval({})) ||
           !IsResponsive(now);
}

bool WorkerStatus::TryStartProbe(bool is_connected, SchedulerTime now) {
    const MutexLock lock(mutex_);
    if (now < next_probe_time_ || probe_start_time_.load() != kNever) {
        return false;
    }
    probe_start_time_ = now;
    unextended_deadline_ = std::min(unextended_deadline_.load(), now + GetProbeTimeout(is_connected));
    return true;
}

std::shared_ptr<WorkerStatus> WorkerStatus::GetProbingRelay() const {
    const MutexLock lock(mutex_);
    return probing_relay_.lock();
}

void WorkerStatus::FinishProbe(bool is_ok, bool is_callee_connected, SchedulerTime now) {
    const MutexLock lock(mutex_);
    const SchedulerDuration latency = now - probe_start_time_.exchange(kNever);
    if (is_ok || !is_callee_connected) {
        probing_relay_.reset();
    }
    if (is_ok && latency < kMaxLatency / 2) {
        peak_probe_latency_ = UpdatePeakDelay(peak_probe_latency_, latency);
    }
    if (!is_ok) {
        join_time_ = now;
    }
    has_failed_call_ = !is_ok;
    unextended_deadline_ = is_ok ? kNever : std::min(unextended_deadline_.load(), now);
    next_probe_time_ = now + (is_ok ? GetProbeInterval() : 2 * timeouts_->GetCheckInterval({}));
}

SchedulerDuration WorkerStatus::GetProbeAge(SchedulerTime now) const {
    return has_failed_call_ ? SchedulerDuration() : now - std::min(now, probe_start_time_.load());
}

void WorkerStatus::RecordFinishedTask(uint32_t backlog, bool is_cache_thrashing, SchedulerTime now, bool is_late) {
    const MutexLock lock(mutex_);
    const auto interval = now - std::min(now, last_task_time_.exchange(now));
    backlog_ = std::lerp(backlog, backlog_.load(), std::exp(-interval / kBacklogSmoothingTime));
    silence_start_time_ = kNever;
    is_cache_thrashing_ = is_cache_thrashing;
    late_task_share_ *= is_late ? 1 : 1 - kLateTaskWeight;
}

bool WorkerStatus::RecordLateTask() {
    const MutexLock lock(mutex_);
    late_task_share_ = std::lerp(late_task_share_, 1.0, kLateTaskWeight);
    return late_task_share_ > 0.5;
}

double WorkerStatus::GetLateTaskShare() const {
    const MutexLock lock(mutex_);
    return late_task_share_;
}

void WorkerStatus::EjectUntil(SchedulerTime time) { ejection_end_time_ = time; }

void WorkerStatus::RecordStartedTask(SchedulerTime now) {
    if (const SchedulerTime time = silence_start_time_; time == kNever || now - time > kMaxSilence) {
        silence_start_time_ = now;
    }
}

void WorkerStatus::RecordRelativeLatency(double ratio) {
    relative_latency_ = std::lerp(relative_latency_.load(), ratio, kLatencyWeight);
}

double WorkerStatus::EstimateBacklog(SchedulerTime now) const {
    const SchedulerDuration silence = now - std::min(now, silence_start_time_.load());
    const double growth = silence > kMaxSilence ? 0 : std::pow(silence / kSilenceUnit, 2);
    const double excess = std::pow(std::max(1.0, relative_latency_.load()), 2) - 1;
    const double backlog = backlog_;
    // An idle worker keeps its row groups, because a cache miss on another would take longer.
    const double offset = kBacklogOffset * std::min(1.0, backlog);
    return (backlog + (excess * (backlog + offset))) * (1 + growth) /
           std::max(1.0, std::chrono::duration<double>(now - last_task_time_.load()) / kMaxLatency);
}

SchedulerDuration WorkerStatus::GetProbeInterval() const {
    return 2 * std::max(typical_latency_.load(), timeouts_->GetCheckInterval({}));
}

SchedulerDuration WorkerStatus::GetProbeTimeout(bool is_connected) const {
    return std::max({timeouts_->min_timeout.load(), kTimeoutPerDelay * peak_probe_latency_,
                     is_connected ? typical_latency_.load() : kMaxLatency});
}

}  // namespace splitplan
