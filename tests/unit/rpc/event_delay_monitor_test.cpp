#include "rpc/event_delay_monitor.hpp"

#include <gmock/gmock.h>

#include <semaphore>

namespace splitplan {
namespace {

TEST(EventDelayMonitorTest, ReportsOneDelayPerTimerWithoutItsDuration) {
    constexpr int kSampleCount = 3;
    const auto start_time = std::chrono::steady_clock::now();
    std::counting_semaphore samples(0);
    std::chrono::nanoseconds total_delay{0};
    {
        const EventDelayMonitor monitor([&](std::chrono::nanoseconds delay) {
            total_delay += delay;
            samples.release();
        });
        for (int index = 0; index < kSampleCount; ++index) {
            samples.acquire();
        }
    }
    // gRPC rounds a deadline to milliseconds.
    EXPECT_GT(total_delay, std::chrono::milliseconds(-25));
    EXPECT_LE(total_delay + (kSampleCount * std::chrono::milliseconds(50)),
              std::chrono::steady_clock::now() - start_time);
}

}  // namespace
}  // namespace splitplan
