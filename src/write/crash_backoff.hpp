// Bounds how often a background job that crashes workers is repeated.
#pragma once

#include <array>
#include <chrono>

namespace splitplan {

/// Counts the consecutive attempts of one job that ended in WORKERS_CRASHED. The first ones can be innocent.
class CrashBackoff {
public:
    using Clock = std::chrono::steady_clock;

    void RecordCrash(Clock::time_point now) {
        retry_time_ = crash_count_ < kDelays.size() ? now + kDelays.at(crash_count_) : Clock::time_point::max();
        ++crash_count_;
    }

    [[nodiscard]] bool CanRun(Clock::time_point now) const { return now >= retry_time_; }
    /// Returns true if the job must not run again.
    [[nodiscard]] bool IsSuspended() const { return crash_count_ > kDelays.size(); }

private:
    static constexpr std::array<std::chrono::seconds, 2> kDelays{std::chrono::seconds(5), std::chrono::minutes(5)};

    size_t crash_count_ = 0;
    Clock::time_point retry_time_;
};

}  // namespace splitplan
