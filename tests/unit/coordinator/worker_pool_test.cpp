#include "coordinator/scheduler/worker_pool.hpp"

#include <gtest/gtest.h>

#include <format>

#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxFanOut = 48;

class WorkerPoolTest : public testing::Test {
public:
    /// Creates a pool with `stalled_count` overdue probes and `failed_count` failed calls, and checks it for overload.
    void CreateWorkers(size_t worker_count, size_t stalled_count, size_t failed_count) {
        auto descriptions = std::make_shared<std::vector<NodeDescription>>();
        for (size_t index = 0; index < worker_count; ++index) {
            descriptions->push_back({.name = std::format("worker-{}", index), .address = port.GetAddress()});
        }
        WorkerPool pool([&] { return descriptions; }, channels, kDefaultProbeTimeout, kMaxFanOut);
        workers = *pool.ListRegisteredWorkers();
        for (size_t index = 0; index < stalled_count + failed_count; ++index) {
            workers[index]->MarkUnresponsive(nullptr, /*is_stall=*/index < stalled_count);
        }
        check_time = SchedulerClock::now();
        pool.ExtendProbeTimeoutsIfOverloaded(check_time);
    }

    [[nodiscard]] ptrdiff_t CountUnresponsiveWorkers(SchedulerClock::duration delay) const {
        return std::ranges::count_if(workers,
                                     [&](const auto& worker) { return !worker->IsResponsive(check_time + delay); });
    }

    ReservedPort port;
    ChannelPool channels{{}};
    WorkerList workers;
    SchedulerClock::time_point check_time;
};

TEST_F(WorkerPoolTest, ManyOverdueProbesExtendTheTimeoutExceptAfterAFailedCall) {
    CreateWorkers(100, /*stalled_count=*/9, /*failed_count=*/2);
    EXPECT_EQ(CountUnresponsiveWorkers(0s), 2);
    EXPECT_EQ(workers[0]->GetUnresponsiveDuration(check_time), 0s);
    EXPECT_EQ(CountUnresponsiveWorkers(kProbeTimeoutExtension), 11);
}

TEST_F(WorkerPoolTest, FailedCallsDoNotExtendTheTimeout) {
    CreateWorkers(100, /*stalled_count=*/8, /*failed_count=*/30);
    EXPECT_EQ(CountUnresponsiveWorkers(0s), 38);
}

TEST_F(WorkerPoolTest, ClusterWithoutRelaysNeverExtendsTheTimeout) {
    CreateWorkers(kMaxFanOut, /*stalled_count=*/20, /*failed_count=*/0);
    EXPECT_EQ(CountUnresponsiveWorkers(0s), 20);
}

}  // namespace
}  // namespace splitplan
