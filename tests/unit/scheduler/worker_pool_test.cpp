#include "scheduler/worker_pool.hpp"

#include <gtest/gtest.h>

#include <format>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

class WorkerPoolTest : public testing::Test {
public:
    /// Starts a probe that gets no answer on `stalled_count` workers, and fails a call on `failed_count` others.
    void CreateWorkers(size_t worker_count, size_t stalled_count, size_t failed_count = 0) {
        while (descriptions->size() < worker_count) {
            descriptions->push_back({.name = std::format("worker-{}", descriptions->size())});
        }
        const WorkerList& workers = *pool.ListRegisteredWorkers();
        for (size_t index = 0; index < stalled_count + failed_count; ++index) {
            EXPECT_TRUE(workers[index]->TryStartProbe(/*is_connected=*/true, start_time));
            if (index >= stalled_count) {
                workers[index]->MarkUnresponsive(start_time);
            }
        }
    }

    ptrdiff_t CountUnresponsiveWorkers(SchedulerDuration elapsed, SchedulerDuration event_delay = {}) {
        queue_delay = pool.UpdateQueueDelay(event_delay, start_time + elapsed);
        return std::ranges::count_if(*pool.ListRegisteredWorkers(),
                                     [&](const auto& worker) { return !worker->IsResponsive(start_time + elapsed); });
    }

    SchedulerTime start_time{1h};
    std::shared_ptr<std::vector<NodeDescription>> descriptions = std::make_shared<std::vector<NodeDescription>>();
    WorkerPool pool{{.get_membership = [this] { return descriptions; }, .max_fan_out = 48}, start_time};
    SchedulerDuration queue_delay{};
};

TEST_F(WorkerPoolTest, DelayOfManyProbesExtendsTheTimeoutExceptAfterAFailedCall) {
    CreateWorkers(100, /*stalled_count=*/9, /*failed_count=*/2);
    EXPECT_EQ(CountUnresponsiveWorkers(2s), 2);
    EXPECT_EQ(queue_delay, 2s);
    EXPECT_EQ(CountUnresponsiveWorkers(5s), 11);
}

TEST_F(WorkerPoolTest, FailedCallsAreNoQueueDelay) {
    CreateWorkers(100, /*stalled_count=*/8, /*failed_count=*/30);
    EXPECT_EQ(CountUnresponsiveWorkers(kLargeClusterProbeTimeout - 1ms), 30);
    EXPECT_EQ(CountUnresponsiveWorkers(kLargeClusterProbeTimeout), 38);
    EXPECT_EQ(queue_delay, 0s);
}

TEST_F(WorkerPoolTest, DelayOfHalfTheCalleesIsTheirOwn) {
    CreateWorkers(40, /*stalled_count=*/20);
    EXPECT_EQ(CountUnresponsiveWorkers(kDefaultProbeTimeout), 20);
}

TEST_F(WorkerPoolTest, DelayOfTheCoordinatorExtendsTheTimeoutUntilItHasDecayed) {
    CreateWorkers(4, /*stalled_count=*/1);
    EXPECT_EQ(CountUnresponsiveWorkers(1s, /*event_delay=*/1s), 0);
    EXPECT_EQ(CountUnresponsiveWorkers(1s), 0);
    for (int index = 0; index < 40; ++index) {
        CountUnresponsiveWorkers(1s);
    }
    EXPECT_EQ(CountUnresponsiveWorkers(1s), 1);
}

}  // namespace
}  // namespace splitplan
