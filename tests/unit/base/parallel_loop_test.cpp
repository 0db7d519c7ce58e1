#include "base/parallel_loop.hpp"

#include <latch>
#include <vector>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

TEST(ParallelLoopTest, VisitsEachIndexOnce) {
    std::vector<int> visit_counts(1000);
    RunParallelLoop(visit_counts.size(), 4, [&](size_t index) { ++visit_counts[index]; });
    EXPECT_THAT(visit_counts, testing::Each(1));
}

TEST(ParallelLoopTest, RethrowsExceptionOfAnyThread) {
    for (size_t failing_index = 0; failing_index < 4; ++failing_index) {
        std::latch all_started(4);
        const auto run_iteration = [&](size_t index) {
            all_started.arrive_and_wait();
            if (index == failing_index) {
                throw Error(ErrorCode::kUnavailable, "index={} failed", index);
            }
        };
        EXPECT_THAT([&] { RunParallelLoop(4, 4, run_iteration); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    }
}

}  // namespace
}  // namespace splitplan
