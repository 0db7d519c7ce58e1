#include "write/background_scrub.hpp"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>

#include "base/error.hpp"
#include "base/metrics.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kDefaultBytesPerSecond = 8 << 20;
constexpr uint32_t kDefaultPassIntervalSeconds = 86400;
/// Limits the rate of requests for small objects.
constexpr uint64_t kMinChargedBytes = 256 << 10;

struct ScrubMetrics {
    prometheus::Counter& pass_count = prometheus::BuildCounter()
                                          .Name("splitplan_scrub_passes_total")
                                          .Help("Finished passes of the scrub")
                                          .Register(*GetMetricsRegistry())
                                          .Add({});
    prometheus::Counter& byte_count = prometheus::BuildCounter()
                                          .Name("splitplan_scrub_bytes_total")
                                          .Help("Bytes that the scrub has read")
                                          .Register(*GetMetricsRegistry())
                                          .Add({});
    prometheus::Gauge& damaged_object_count = prometheus::BuildGauge()
                                                  .Name("splitplan_damaged_objects")
                                                  .Help("Live objects that are missing or corrupt")
                                                  .Register(*GetMetricsRegistry())
                                                  .Add({});
};

}  // namespace

BackgroundScrub::BackgroundScrub(const proto::MaintenanceConfig& config, Database& database)
    : scrubber_(database),
      bytes_per_step_(static_cast<double>(config.scrub_bytes_per_second() == 0 ? kDefaultBytesPerSecond
                                                                               : config.scrub_bytes_per_second()) *
                      kStepInterval.count()),
      pass_interval_(config.scrub_interval_seconds() == 0 ? kDefaultPassIntervalSeconds
                                                          : config.scrub_interval_seconds()) {}

void BackgroundScrub::RunStep(const std::stop_token& stop_token) {
    static const ScrubMetrics kMetrics;
    if (!is_pass_running_) {
        const auto now = std::chrono::steady_clock::now();
        if (now < next_pass_time_) {
            return;
        }
        try {
            scrubber_.StartPass();
        } catch (const Error& error) {
            if (!error.IsRetryable()) {  // A manifest is damaged.
                kMetrics.damaged_object_count.Set(static_cast<double>(scrubber_.GetDamagedKeys().size() + 1));
            }
            throw;
        }
        is_pass_running_ = true;
        next_pass_time_ = now + pass_interval_;
    }
    available_bytes_ = std::min(available_bytes_, 0.0) + bytes_per_step_;
    while (!scrubber_.IsPassFinished() && available_bytes_ > 0 && !stop_token.stop_requested()) {
        const uint64_t byte_count = scrubber_.VerifyNextObject();
        available_bytes_ -= static_cast<double>(std::max(byte_count, kMinChargedBytes));
        kMetrics.byte_count.Increment(static_cast<double>(byte_count));
    }
    kMetrics.damaged_object_count.Set(static_cast<double>(scrubber_.GetDamagedKeys().size()));
    if (scrubber_.IsPassFinished()) {
        is_pass_running_ = false;
        kMetrics.pass_count.Increment();
    }
}

}  // namespace splitplan
