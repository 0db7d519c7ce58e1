// Keeps nested retry loops from multiplying their durations.
#pragma once

#include <algorithm>
#include <chrono>

namespace splitplan {

/// An attempt that fails slowly has already been retried by a lower layer, or has waited for a timeout. One further
/// attempt tells a fault of one node from a fault of all. Not thread-safe.
class RetryBudget {
public:
    /// Returns false if no further attempt should start.
    [[nodiscard]] bool ChargeFailedAttempt(std::chrono::nanoseconds attempt_duration) {
        total_duration_ += attempt_duration;
        max_duration_ = std::max(max_duration_, attempt_duration);
        return total_duration_ - max_duration_ < kMaxRepeatedDuration;
    }

    /// Returns true after a slow failure, when another one would end the retries.
    [[nodiscard]] bool IsOnLastAttempt() const { return max_duration_ >= kMaxRepeatedDuration; }

private:
    /// Applies to all failed attempts but the longest. It is below the time for which an object store request is
    /// retried.
    static constexpr std::chrono::seconds kMaxRepeatedDuration{14};

    std::chrono::nanoseconds total_duration_{0};
    std::chrono::nanoseconds max_duration_{0};
};

}  // namespace splitplan
