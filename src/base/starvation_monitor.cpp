#include "base/starvation_monitor.hpp"

#include <algorithm>
#include <numeric>

#include "base/thread.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kSampleInterval = 10ms;
constexpr int kSampleCount = 24;
/// A short query wakes some tens of threads in turn, so this delay about doubles its latency.
constexpr auto kMinSignificantDelay = 3ms;
constexpr int kMinDelayRatio = 8;
/// Several time slices, even among many competing threads.
constexpr auto kShareDuration = 50ms;
constexpr auto kShareInterval = 500ms;
constexpr double kMinShare = 0.25;

double MeasureCoreShare() {
    const auto start_time = std::chrono::steady_clock::now();
    const auto start_cpu_time = GetThreadCpuTime();
    std::chrono::duration<double> elapsed{};
    while (elapsed < kShareDuration) {
        elapsed = std::chrono::steady_clock::now() - start_time;
    }
    return (GetThreadCpuTime() - start_cpu_time) / elapsed;
}

}  // namespace

StarvationMonitor::StarvationMonitor()
    : samples_(kSampleCount), task_("starvation monitor", {}, [this] { RecordSample(); }) {}

bool StarvationMonitor::IsStarved(std::chrono::microseconds peer_delay) const {
    return has_small_share_ && GetSchedulingDelay() > kMinDelayRatio * peer_delay;
}

void StarvationMonitor::RecordSample() {
    const auto wake_time = std::chrono::steady_clock::now() + kSampleInterval;
    std::this_thread::sleep_until(wake_time);
    samples_.pop_front();
    samples_.push_back(duration_cast<std::chrono::microseconds>(std::chrono::steady_clock::now() - wake_time));
    delay_ = (std::reduce(samples_.begin(), samples_.end()) - std::ranges::max(samples_)) / (kSampleCount - 1);
    if (wake_time >= next_share_time_ && (has_small_share_ || GetSchedulingDelay() > kMinSignificantDelay)) {
        // Starvation begins only after two measurements, because one pause can cover the first.
        has_small_share_ = (has_small_share_ || MeasureCoreShare() < kMinShare) && MeasureCoreShare() < kMinShare;
        next_share_time_ = wake_time + kShareInterval;
    }
}

}  // namespace splitplan
