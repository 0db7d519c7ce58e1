#include "storage/batched_call.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

TEST(BatchedCallTest, DelaysAnInvocationUntilTheShortestIntervalEnds) {
    int invocation_count = 0;
    BatchedCall<int> call([&] { return ++invocation_count; });
    EXPECT_EQ(call.GetResult(1h), 1);
    auto delayed_result = std::async(std::launch::async, [&] { return call.GetResult(1h); });
    EXPECT_EQ(delayed_result.wait_for(20ms), std::future_status::timeout);
    int expected_count = 1;
    while (delayed_result.wait_for(1ms) == std::future_status::timeout) {
        EXPECT_EQ(call.GetResult(), ++expected_count);
    }
    EXPECT_GT(delayed_result.get(), 1);
    EXPECT_EQ(call.GetResult(1ms), expected_count + 1);
}

}  // namespace
}  // namespace splitplan
