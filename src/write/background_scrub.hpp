// Paces the scrub and publishes its metrics.
#pragma once

#include <chrono>
#include <stop_token>

#include "storage/scrubber.hpp"

namespace splitplan {

/// Not thread-safe.
class BackgroundScrub {
public:
    static constexpr std::chrono::seconds kStepInterval{5};

    BackgroundScrub(const proto::MaintenanceConfig& config, Database& database);

    /// Reads the bytes that the configured rate allows in kStepInterval, if a pass is running or due.
    void RunStep(const std::stop_token& stop_token);

private:
    Scrubber scrubber_;
    double bytes_per_step_;
    std::chrono::seconds pass_interval_;
    double available_bytes_ = 0;  ///< Negative after an object that exceeded the step's budget.
    bool is_pass_running_ = false;
    std::chrono::steady_clock::time_point next_pass_time_;
};

}  // namespace splitplan
