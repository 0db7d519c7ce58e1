#include "object_store/read_limiter.hpp"

#include <algorithm>
#include <deque>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBlockBytes = 1 << 20;

bool HasStarted(const std::future<void>& read) { return read.wait_for(0s) == std::future_status::ready; }

struct ReadLimiterTest : testing::Test {
    void EnqueueReads(size_t read_count) {
        std::generate_n(std::back_inserter(reads), read_count, [&] { return limiter.EnqueueRead(kBlockBytes, now); });
    }

    /// Finishes the running reads after `latency` and returns their number.
    int64_t RunRound(std::chrono::milliseconds latency) {
        const auto running_count = static_cast<int64_t>(std::erase_if(reads, HasStarted));
        now += latency;
        for (int64_t index = 0; index < running_count; ++index) {
            limiter.FinishRead(kBlockBytes, now - latency, now);
        }
        return running_count;
    }

    std::vector<int64_t> RunRounds(size_t round_count, std::chrono::milliseconds latency) {
        std::vector<int64_t> running_counts(round_count);
        std::ranges::generate(running_counts, [&] { return RunRound(latency); });
        return running_counts;
    }

    ReadLimiter limiter;
    ReadLimiter::Clock::time_point now;
    std::deque<std::future<void>> reads;
};

TEST_F(ReadLimiterTest, DoublesThenHalvesThenGrowsLinearly) {
    EnqueueReads(1000);
    EXPECT_THAT(RunRounds(4, 10ms), testing::ElementsAre(2, 4, 8, 16));
    EXPECT_THAT(RunRounds(7, 1s), testing::ElementsAre(32, 16, 8, 4, 2, 1, 1));
    EXPECT_THAT(RunRounds(5, 10ms), testing::ElementsAre(1, 2, 2, 3, 4));
}

TEST_F(ReadLimiterTest, GrowsOnADistantStore) {
    EnqueueReads(1000);
    EXPECT_GT(RunRounds(20, 800ms).back(), 12);
}

TEST_F(ReadLimiterTest, RestartsAfterIdleTime) {
    EnqueueReads(60);
    RunRounds(5, 10ms);
    now += 1min;
    EnqueueReads(60);
    EXPECT_EQ(RunRound(10ms), 2);
}

TEST_F(ReadLimiterTest, SmallerReadOvertakesOnlyRecentReads) {
    EnqueueReads(2);
    const auto start_time = now;
    const auto old_read = limiter.EnqueueRead(4 * kBlockBytes, now);
    now += 1min;
    const auto recent_read = limiter.EnqueueRead(4 * kBlockBytes, now);
    const auto small_read = limiter.EnqueueRead(kBlockBytes, now);
    limiter.FinishRead(kBlockBytes, start_time, now);
    limiter.FinishRead(kBlockBytes, start_time, now);
    EXPECT_TRUE(HasStarted(old_read));
    EXPECT_FALSE(HasStarted(small_read));
    limiter.FinishRead(4 * kBlockBytes, now, now + 1min);
    EXPECT_TRUE(HasStarted(small_read));
    EXPECT_FALSE(HasStarted(recent_read));
}

TEST_F(ReadLimiterTest, FailsOnlyQueuedReads) {
    EnqueueReads(3);
    limiter.FailQueuedReads(std::make_exception_ptr(Error(ErrorCode::kUnavailable, "unreachable")));
    EXPECT_NO_THROW(reads[1].get());
    EXPECT_THAT([&] { reads[2].get(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace splitplan
