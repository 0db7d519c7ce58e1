#include "scan/load_queue.hpp"

#include <gtest/gtest.h>

#include <latch>

namespace splitplan {
namespace {

TEST(LoadQueueTest, OrdersLoadsByPriorityAndThenBySubmission) {
    const auto start_time = std::chrono::steady_clock::now() - std::chrono::seconds(1);
    const LoadPriority high_priority{.start_time = start_time};
    const LoadPriority low_priority{.start_time = start_time, .delay_factor = 20};
    std::latch submitted(1);
    std::latch finished(4);
    std::string order;
    {
        LoadQueue queue(1);
        queue.SubmitLoad(CacheKey::HashName("first"), high_priority, [&](LoadPriority) { submitted.wait(); });
        for (const std::string key : {"a", "b", "c", "d"}) {
            queue.SubmitLoad(CacheKey::HashName(key), key == "d" ? high_priority : low_priority,
                             [&, key](LoadPriority) {
                                 order += key;
                                 finished.count_down();
                             });
        }
        queue.RaisePriority(CacheKey::HashName("b"), high_priority);
        queue.RaisePriority(CacheKey::HashName("d"), low_priority);
        submitted.count_down();
        finished.wait();
    }
    EXPECT_EQ(order, "bdac");
}

}  // namespace
}  // namespace splitplan
