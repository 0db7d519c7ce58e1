#include "write/rewrite_placement.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

class RewritePlacementTest : public testing::Test {
public:
    [[nodiscard]] std::string ListAttempts(size_t worker_index) const {
        const std::vector<NodeDescription> workers{{.name = "a"}, {.name = "b"}, {.name = "c"}};
        std::string names;
        for (size_t attempt_index = 0; attempt_index < 4; ++attempt_index) {
            names += placement.SelectWorker(workers, worker_index, attempt_index, now).name;
        }
        return names;
    }

    RewritePlacement placement;
    RewritePlacement::Clock::time_point now = RewritePlacement::Clock::now();
};

TEST_F(RewritePlacementTest, TriesAnUnavailableWorkerLastUntilItsDemotionEnds) {
    placement.RecordSuccess("b", {"a"}, now);
    EXPECT_EQ(ListAttempts(0), "bcab");
    EXPECT_EQ(ListAttempts(1), "cbac");
    now += 5min;
    EXPECT_EQ(ListAttempts(0), "abca");
}

TEST_F(RewritePlacementTest, SkipsAnUnavailableWorkerThatIsDemotedBetweenAttempts) {
    const std::vector<NodeDescription> workers{{.name = "a"}, {.name = "b"}};
    EXPECT_EQ(placement.SelectWorker(workers, 0, 0, now).name, "a");
    placement.RecordSuccess("b", {"a"}, now);
    EXPECT_EQ(placement.SelectWorker(workers, 0, 1, now, {"a"}).name, "b");
    EXPECT_EQ(placement.SelectWorker(workers, 0, 1, now, {"a", "b"}).name, "a");
    EXPECT_EQ(placement.SelectWorker(workers, 0, 3, now, {"a"}).name, "a");
}

TEST_F(RewritePlacementTest, RestoresAWorkerThatSucceeds) {
    placement.RecordSuccess("b", {"a"}, now);
    placement.RecordSuccess("a", {"a"}, now);
    EXPECT_EQ(ListAttempts(0), "abca");
}

TEST_F(RewritePlacementTest, IgnoresTheDemotionOfMostWorkers) {
    placement.RecordSuccess("c", {"a", "b"}, now);
    EXPECT_EQ(ListAttempts(1), "bcab");
}

}  // namespace
}  // namespace splitplan
