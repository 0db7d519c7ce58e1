// Delays between the attempts of an operation.
#pragma once

#include <chrono>

namespace splitplan {

/// Returns a random value between `duration` / 2 and `duration`, so that nodes do not act at the same time.
std::chrono::microseconds AddJitter(std::chrono::microseconds duration);

/// Exponential backoff with jitter. Not thread-safe.
class Backoff {
public:
    Backoff(std::chrono::milliseconds initial_delay, std::chrono::milliseconds max_delay)
        : delay_(initial_delay), max_delay_(max_delay) {}

    void WaitBeforeRetry();

private:
    std::chrono::milliseconds delay_;
    std::chrono::milliseconds max_delay_;
};

}  // namespace splitplan
