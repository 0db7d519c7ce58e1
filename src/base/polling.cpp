#include "base/polling.hpp"

#include <algorithm>
#include <thread>

namespace splitplan {

bool WaitUntil(const std::function<bool()>& condition, std::chrono::steady_clock::duration timeout) {
    using Clock = std::chrono::steady_clock;
    constexpr Clock::duration kMinInterval = std::chrono::milliseconds(5);
    constexpr Clock::duration kMaxInterval = std::chrono::milliseconds(500);
    // Polling delays the result by at most this fraction of the total wait.
    constexpr int kIntervalDivisor = 20;
    const auto start_time = Clock::now();
    while (!condition()) {
        const auto elapsed_time = Clock::now() - start_time;
        if (elapsed_time >= timeout) {
            return false;
        }
        std::this_thread::sleep_for(std::clamp(elapsed_time / kIntervalDivisor, kMinInterval, kMaxInterval));
    }
    return true;
}

}  // namespace splitplan
