// Sets of column values as unions of intervals, in the order-preserving representation of segment statistics.
#pragma once

#include <duckdb/common/types/value.hpp>

#include <compare>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "proto/table.pb.h"

namespace splitplan::pruning {

struct NegativeInfinity {
    auto operator<=>(const NegativeInfinity&) const = default;
};
struct PositiveInfinity {
    auto operator<=>(const PositiveInfinity&) const = default;
};

/// A value as MapToInteger yields it, or the bytes of a string. The variant's order is the order of the values.
using Point = std::variant<NegativeInfinity, int64_t, std::string, PositiveInfinity>;

/// Returns nullopt for NULL, and for a value without an order-preserving representation.
std::optional<Point> MapToPoint(const duckdb::Value& value);

/// Returns nullopt if `bound` is unset.
std::optional<Point> DecodeBound(const proto::Bound& bound);

/// Returns the least point that is greater than the finite `point`.
Point GetSuccessor(Point point);

/// The points from `begin` up to, but not including, `end`.
struct Interval {
    Point begin = NegativeInfinity();
    Point end = PositiveInfinity();

    bool operator==(const Interval&) const = default;
};

/// Returns the interval of the strings that start with `prefix`.
Interval MakePrefixInterval(const std::string& prefix);

/// A superset of the non-NULL values that matter. It merges the closest intervals to stay within kMaxIntervalCount.
class ValueSet {
public:
    static constexpr size_t kMaxIntervalCount = 32;

    /// Contains every value.
    ValueSet() : intervals_(1) {}
    /// `intervals` can be empty, overlap and be in any order.
    explicit ValueSet(std::vector<Interval> intervals);
    explicit ValueSet(const proto::ColumnRange& range);

    /// The intervals ascend, and are neither empty nor adjacent.
    [[nodiscard]] const std::vector<Interval>& GetIntervals() const { return intervals_; }
    [[nodiscard]] bool ContainsAllValues() const { return intervals_.size() == 1 && intervals_[0] == Interval(); }
    [[nodiscard]] ValueSet IntersectWith(const ValueSet& other) const;
    /// Returns a filter that contains the set.
    [[nodiscard]] proto::ColumnRange EncodeRange(uint32_t column_id) const;

private:
    void MergeClosestIntervals();

    std::vector<Interval> intervals_;
};

}  // namespace splitplan::pruning
