#include "base/starvation_monitor.hpp"

#include <sched.h>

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

}  // namespace

StarvationMonitor::StarvationMonitor(uint32_t max_core_count)
    : max_core_count_(max_core_count),
      samples_(kSampleCount),
      task_("starvation monitor", {}, [this] { RecordSample(); }) {}

double StarvationMonitor::MeasureCoreShare() const {
    const auto start_time = std::chrono::steady_clock::now();
    const auto start_cpu_time = GetThreadCpuTime();
    const std::clock_t start_process_ticks = std::clock();
    std::chrono::duration<double> elapsed{};
    while (elapsed < kShareDuration) {
        elapsed = std::chrono::steady_clock::now() - start_time;
    }
    const double thread_share = (GetThreadCpuTime() - start_cpu_time) / elapsed;
    const double process_seconds = static_cast<double>(std::clock() - start_process_ticks) / CLOCKS_PER_SEC;
    cpu_set_t allowed_cores{};
    sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);
    const uint32_t core_count = std::clamp<uint32_t>(CPU_COUNT(&allowed_cores), 1, max_core_count_);
    return std::max(thread_share, process_seconds / elapsed.count() / core_count);
}

bool StarvationMonitor::IsStarved(std::chrono::microseconds peer_delay) const {
    return core_share_ < kMinShare && GetSchedulingDelay() > kMinDelayRatio * peer_delay;
}

void StarvationMonitor::RecordSample() {
    const auto wake_time = std::chrono::steady_clock::now() + kSampleInterval;
    std::this_thread::sleep_until(wake_time);
    samples_.pop_front();
    samples_.push_back(duration_cast<std::chrono::microseconds>(std::chrono::steady_clock::now() - wake_time));
    delay_ = (std::reduce(samples_.begin(), samples_.end()) - std::ranges::max(samples_)) / (kSampleCount - 1);
    const bool has_small_share = core_share_ < kMinShare;
    if (wake_time >= next_share_time_ && (has_small_share || GetSchedulingDelay() > kMinSignificantDelay)) {
        const double share = MeasureCoreShare();
        // Starvation begins only after two measurements, because one pause can cover the first.
        core_share_ = has_small_share || share >= kMinShare ? share : std::max(share, MeasureCoreShare());
        next_share_time_ = wake_time + kShareInterval;
    }
}

}  // namespace splitplan
