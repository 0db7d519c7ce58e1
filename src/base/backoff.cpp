#include "base/backoff.hpp"

#include <algorithm>
#include <random>
#include <thread>

namespace splitplan {

std::chrono::microseconds AddJitter(std::chrono::microseconds duration) {
    std::random_device random;
    return std::chrono::microseconds(std::uniform_int_distribution(duration.count() / 2, duration.count())(random));
}

void Backoff::WaitBeforeRetry() {
    std::this_thread::sleep_for(AddJitter(delay_));
    delay_ = std::min(2 * delay_, max_delay_);
}

}  // namespace splitplan
