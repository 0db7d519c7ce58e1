#include "base/thread_pool.hpp"

#include <gmock/gmock.h>

#include <latch>

namespace splitplan {
namespace {

TEST(ThreadPoolTest, RunsEachBlockedJobOnItsOwnThread) {
    constexpr int kJobCount = 20;
    std::latch started_jobs(kJobCount);
    std::atomic<int> finished_count = 0;
    {
        ThreadPool pool;
        for (int index = 0; index < kJobCount; ++index) {
            pool.SubmitJob([&] {
                started_jobs.arrive_and_wait();
                ++finished_count;
            });
        }
    }
    EXPECT_EQ(finished_count, kJobCount);
}

TEST(ThreadPoolTest, RunsJobsInOrderAtItsThreadLimit) {
    std::vector<int> job_indexes;
    {
        ThreadPool pool(/*max_thread_count=*/1);
        for (int index = 0; index < 4; ++index) {
            pool.SubmitJob([&, index] { job_indexes.push_back(index); });
        }
    }
    EXPECT_THAT(job_indexes, testing::ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace splitplan
