#include "base/periodic_task.hpp"

#include <gtest/gtest.h>

#include "base/polling.hpp"

namespace splitplan {
namespace {

TEST(PeriodicTaskTest, RunsOnRequestAndContinuesAfterException) {
    std::atomic<int> run_count = 0;
    PeriodicTask task("test", std::chrono::hours(1), [&] {
        ++run_count;
        throw std::runtime_error("injected");
    });
    for (const int expected_count : {1, 2}) {
        task.RequestRun();
        EXPECT_TRUE(WaitUntil([&] { return run_count == expected_count; }, std::chrono::minutes(1)));
    }
}

}  // namespace
}  // namespace splitplan
