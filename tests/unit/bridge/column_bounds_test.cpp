#include "bridge/column_bounds.hpp"

#include <gtest/gtest.h>

#include <limits>

namespace splitplan {
namespace {

using duckdb::Value;

int64_t GetIntegerBound(double value) { return MakeColumnRange(1, Value::DOUBLE(value), Value()).minimum().integer(); }

TEST(ColumnBoundsTest, PreservesFloatingPointOrder) {
    using Limits = std::numeric_limits<double>;
    const std::vector<double> values{-Limits::infinity(), -2, -1e-300, 0, 1e-300, 3, Limits::infinity(),
                                     -Limits::quiet_NaN()};
    for (size_t index = 1; index < values.size(); ++index) {
        EXPECT_LT(GetIntegerBound(values[index - 1]), GetIntegerBound(values[index]));
    }
    EXPECT_EQ(GetIntegerBound(-0.0), GetIntegerBound(0.0));
}

TEST(ColumnBoundsTest, TruncatedBoundsContainTheValue) {
    const std::string text(200, 'm');
    const auto range = MakeColumnRange(1, Value(text), Value(text));
    EXPECT_LE(range.minimum().text(), text);
    EXPECT_GE(range.maximum().text(), text);
    EXPECT_LT(range.maximum().text().size(), text.size());
}

TEST(ColumnBoundsTest, LeavesUnrepresentableBoundsUnset) {
    const auto range = MakeColumnRange(1, Value::UBIGINT(7), Value::UBIGINT(std::numeric_limits<uint64_t>::max()));
    EXPECT_EQ(range.minimum().integer(), 7);
    EXPECT_FALSE(range.has_maximum());
    EXPECT_FALSE(MakeColumnRange(1, Value(), Value::BLOB_RAW(std::string(100, '\xff'))).has_maximum());
    EXPECT_FALSE(MakeColumnRange(1, Value::INTERVAL(1, 0, 0), Value()).has_minimum());
}

}  // namespace
}  // namespace splitplan
