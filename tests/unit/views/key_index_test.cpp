#include <gtest/gtest.h>

#include "views/index/key_index_definition.hpp"

namespace splitplan::views {
namespace {

using pruning::GetSuccessor;
using pruning::Point;

// Stored indexes hold these values. If a new DuckDB changes them, lookups in an existing index would miss rows.
TEST(KeyIndexTest, HashesAreThoseOfTheStorageFormat) {
    EXPECT_EQ(HashKey(std::string("FX0123456789ABCDEF")), 263017740624);
    EXPECT_EQ(HashKey(std::string()), 304277433666);
    EXPECT_EQ(HashKey(std::string("a")), 748743355942);
    EXPECT_EQ(HashKey(int64_t{-5}), 403807585889);
    EXPECT_EQ(HashKey(int64_t{1234567890123}), 754935639603);
}

std::vector<Point> ListKeysOfIntervals(std::vector<pruning::Interval> intervals) {
    return ListRangeKeys(pruning::ValueSet(std::move(intervals)).EncodeRange(1));
}

TEST(KeyIndexTest, RangeHasKeysOnlyIfItIsAShortList) {
    const Point first = std::string("a");
    const Point second = std::string("b");
    EXPECT_EQ(ListKeysOfIntervals({{first, GetSuccessor(first)}, {second, GetSuccessor(second)}}),
              (std::vector{first, second}));
    EXPECT_EQ(ListKeysOfIntervals({{1, 3}, {INT64_MAX - 1, INT64_MAX}}), (std::vector<Point>{1, 2, INT64_MAX - 1}));
    EXPECT_TRUE(ListKeysOfIntervals({{first, second}}).empty());
    EXPECT_TRUE(ListKeysOfIntervals({{.begin = first}}).empty());
    EXPECT_TRUE(ListKeysOfIntervals({{.end = 3}}).empty());
    EXPECT_TRUE(ListKeysOfIntervals({{0, 1000}}).empty());
}

}  // namespace
}  // namespace splitplan::views
