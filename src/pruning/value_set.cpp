#include "pruning/value_set.hpp"

#include <algorithm>
#include <numeric>

#include "bridge/column_bounds.hpp"

namespace splitplan::pruning {
namespace {

/// Returns the number of integers between two consecutive intervals, or 0 between strings.
uint64_t MeasureGap(const Interval& lower, const Interval& upper) {
    const auto* first = std::get_if<int64_t>(&lower.end);
    const auto* end = std::get_if<int64_t>(&upper.begin);
    return first != nullptr && end != nullptr ? static_cast<uint64_t>(*end) - *first : 0;
}

std::vector<Interval> DecodeIntervals(const proto::ColumnRange& range) {
    if (!range.values().empty()) {
        std::vector<Interval> points;
        for (const proto::Bound& value : range.values()) {
            const auto point = DecodeBound(value);
            points.push_back(point ? Interval{.begin = *point, .end = GetSuccessor(*point)} : Interval());
        }
        return points;
    }
    std::vector<Interval> intervals{{.begin = DecodeBound(range.minimum()).value_or(NegativeInfinity())}};
    for (int index = 0; index + 1 < range.gaps_size(); index += 2) {
        intervals.back().end = range.gaps(index);
        intervals.push_back({.begin = GetSuccessor(range.gaps(index + 1))});
    }
    if (const auto maximum = DecodeBound(range.maximum())) {
        intervals.back().end = GetSuccessor(*maximum);
    }
    return intervals;
}

}  // namespace

std::optional<Point> MapToPoint(const duckdb::Value& value) {
    if (!value.IsNull() && HasByteOrder(value.type())) {
        return duckdb::StringValue::Get(value);
    }
    // An unsigned or wide integer can exceed INT64_MAX, which therefore has no successor.
    const auto integer = MapToInteger(value);
    const bool is_wide = value.type().InternalType() == duckdb::PhysicalType::UINT64 ||
                         value.type().InternalType() == duckdb::PhysicalType::INT128;
    return integer && !(is_wide && (integer == INT64_MAX || integer == INT64_MIN)) ? std::optional<Point>(*integer)
                                                                                   : std::nullopt;
}

std::optional<Point> DecodeBound(const proto::Bound& bound) {
    if (bound.has_integer()) {
        return bound.integer();
    }
    return bound.has_text() ? std::optional<Point>(bound.text()) : std::nullopt;
}

Point GetSuccessor(Point point) {
    if (auto* text = std::get_if<std::string>(&point)) {
        text->push_back('\0');
        return point;
    }
    const int64_t integer = std::get<int64_t>(point);
    return integer < INT64_MAX ? Point(integer + 1) : PositiveInfinity();
}

Interval MakePrefixInterval(const std::string& prefix) {
    std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
    if (end.empty()) {
        return {.begin = prefix};
    }
    end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
    return {.begin = prefix, .end = end};
}

ValueSet::ValueSet(std::vector<Interval> intervals) {
    std::erase_if(intervals, [](const Interval& interval) { return interval.begin >= interval.end; });
    std::ranges::sort(intervals, {}, &Interval::begin);
    for (Interval& interval : intervals) {
        if (intervals_.empty() || intervals_.back().end < interval.begin) {
            intervals_.push_back(std::move(interval));
        } else if (intervals_.back().end < interval.end) {
            intervals_.back().end = std::move(interval.end);
        }
    }
    if (intervals_.size() > kMaxIntervalCount) {
        MergeClosestIntervals();
    }
}

ValueSet::ValueSet(const proto::ColumnRange& range) : ValueSet(DecodeIntervals(range)) {}

void ValueSet::MergeClosestIntervals() {
    // The indexes of the intervals that follow the widest gaps.
    std::vector<size_t> indexes(intervals_.size() - 1);
    std::iota(indexes.begin(), indexes.end(), 1);
    std::ranges::nth_element(indexes, indexes.begin() + kMaxIntervalCount - 1, std::greater(), [&](size_t index) {
        return std::pair(MeasureGap(intervals_[index - 1], intervals_[index]), index);
    });
    indexes.resize(kMaxIntervalCount - 1);
    std::ranges::sort(indexes);
    std::vector<Interval> merged{intervals_.front()};
    for (const size_t index : indexes) {
        merged.back().end = intervals_[index - 1].end;
        merged.push_back(intervals_[index]);
    }
    merged.back().end = intervals_.back().end;
    intervals_ = std::move(merged);
}

ValueSet ValueSet::IntersectWith(const ValueSet& other) const {
    std::vector<Interval> intervals;
    auto left = intervals_.begin();
    auto right = other.intervals_.begin();
    while (left != intervals_.end() && right != other.intervals_.end()) {
        intervals.push_back({.begin = std::max(left->begin, right->begin), .end = std::min(left->end, right->end)});
        ++(left->end < right->end ? left : right);
    }
    return ValueSet(std::move(intervals));
}

proto::ColumnRange ValueSet::EncodeRange(uint32_t column_id) const {
    proto::ColumnRange range;
    range.set_column_id(column_id);
    if (intervals_.empty()) {
        range.mutable_minimum()->set_integer(INT64_MAX);
        range.mutable_maximum()->set_integer(INT64_MIN);
        return range;
    }
    if (const auto* integer = std::get_if<int64_t>(&intervals_.front().begin)) {
        range.mutable_minimum()->set_integer(*integer);
    } else if (const auto* text = std::get_if<std::string>(&intervals_.front().begin)) {
        range.mutable_minimum()->set_text(*text);
    }
    if (const auto* integer = std::get_if<int64_t>(&intervals_.back().end)) {
        range.mutable_maximum()->set_integer(std::max(*integer, INT64_MIN + 1) - 1);
    } else if (const auto* text = std::get_if<std::string>(&intervals_.back().end)) {
        range.mutable_maximum()->set_text(text->substr(0, text->size() - (text->ends_with('\0') ? 1 : 0)));
    }
    for (size_t index = 1; index < intervals_.size(); ++index) {
        if (MeasureGap(intervals_[index - 1], intervals_[index]) > 0) {
            range.add_gaps(std::get<int64_t>(intervals_[index - 1].end));
            range.add_gaps(std::get<int64_t>(intervals_[index].begin) - 1);
        }
    }
    const auto is_one_string = [](const Interval& interval) {
        return std::holds_alternative<std::string>(interval.begin) && interval.end == GetSuccessor(interval.begin);
    };
    if (intervals_.size() > 1 && std::ranges::all_of(intervals_, is_one_string)) {
        for (const Interval& interval : intervals_) {
            range.add_values()->set_text(std::get<std::string>(interval.begin));
        }
    }
    return range;
}

}  // namespace splitplan::pruning
