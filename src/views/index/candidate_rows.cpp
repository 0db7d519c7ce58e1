#include "views/index/candidate_rows.hpp"

#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include <algorithm>
#include <ranges>
#include <set>

#include "storage/table_layout.hpp"

namespace splitplan::views {
namespace {

/// The sort keys of a run start with that of the first cluster column. See RunSortKey.
std::string EncodeClusterKey(const duckdb::Value& value) {
    duckdb::Vector values(value);
    values.Flatten(1);
    duckdb::Vector keys(duckdb::LogicalType::BLOB, 1);
    duckdb::CreateSortKeyHelpers::CreateSortKey(
        values, 1, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST}, keys);
    return duckdb::StringValue::Get(keys.GetValue(0));
}

/// Compares the common prefix, because a bound has further columns and can be truncated.
int CompareKeyPrefixes(std::string_view left, std::string_view right) {
    const size_t size = std::min(left.size(), right.size());
    return left.substr(0, size).compare(right.substr(0, size));
}

pruning::Interval DecodeStatistics(const ColumnRanges& statistics, uint32_t column_id) {
    const proto::ColumnRange& range = GetRange(statistics, column_id);
    const auto maximum = pruning::DecodeBound(range.maximum());
    return {.begin = pruning::DecodeBound(range.minimum()).value_or(pruning::NegativeInfinity()),
            .end = maximum ? pruning::GetSuccessor(*maximum) : pruning::PositiveInfinity()};
}

}  // namespace

CandidateRows::CandidateRows(const ViewDefinition& index, const proto::TableSchema& table) : table_(table) {
    for (const ViewKey& key : index.keys | std::views::drop(1)) {
        const auto& column = key.expression->Cast<duckdb::BoundColumnRefExpression>();
        locators_.push_back(
            {.column_id = static_cast<uint32_t>(column.binding.column_index), .is_day = key.grain.has_value()});
    }
}

void CandidateRows::AddRows(duckdb::DataChunk& rows) {
    constexpr int64_t kDayLength = duckdb::Interval::MICROS_PER_DAY;
    for (size_t row = 0; row < rows.size(); ++row) {
        Candidate candidate;
        for (const Locator& locator : locators_) {
            const duckdb::Value value = rows.GetValue(1 + candidate.values.size(), row);
            pruning::Interval& interval = candidate.values.emplace_back();
            if (const auto point = pruning::MapToPoint(value)) {
                const int64_t day_start = locator.is_day ? std::get<int64_t>(*point) : INT64_MAX;
                interval = {.begin = *point,
                            .end = day_start < INT64_MAX - kDayLength ? pruning::Point(day_start + kDayLength)
                                   : locator.is_day                   ? pruning::PositiveInfinity()
                                                                      : pruning::GetSuccessor(*point)};
            }
            if (!locator.is_day && !table_.cluster_column_ids().empty() &&
                table_.cluster_column_ids(0) == locator.column_id) {
                candidate.sort_key = EncodeClusterKey(value);
            }
        }
        const pruning::Point first_value = locators_.empty() ? pruning::NegativeInfinity() : candidate.values[0].begin;
        candidates_[first_value].push_back(std::move(candidate));
    }
    count_ += rows.size();
}

bool CandidateRows::VisitCandidates(const ColumnRanges& statistics,
                                    const std::function<bool(const Candidate&)>& visit) const {
    std::vector<pruning::Interval> bounds;
    bounds.reserve(locators_.size());
    for (const Locator& locator : locators_) {
        bounds.push_back(DecodeStatistics(statistics, locator.column_id));
    }
    const auto visit_if_overlapping = [&](const Candidate& candidate) {
        const auto overlap = [](const auto& left, const auto& right) {
            return left.begin < right.end && right.begin < left.end;
        };
        return std::ranges::equal(candidate.values, bounds, overlap) && visit(candidate);
    };
    const auto visit_entry = [&](const auto& entry) { return std::ranges::any_of(entry.second, visit_if_overlapping); };
    const pruning::Interval first_bounds = bounds.empty() ? pruning::Interval() : bounds[0];
    auto entry = candidates_.lower_bound(first_bounds.begin);
    // Of the intervals that begin earlier, only the first and the last can reach the bounds.
    if (entry != candidates_.begin() && (visit_entry(*candidates_.begin()) || visit_entry(*std::prev(entry)))) {
        return true;
    }
    for (; entry != candidates_.end() && entry->first < first_bounds.end; ++entry) {
        if (visit_entry(*entry)) {
            return true;
        }
    }
    return false;
}

bool CandidateRows::OverlapsStatistics(const ColumnRanges& statistics) const {
    return VisitCandidates(statistics, [](const Candidate&) { return true; });
}

std::vector<uint32_t> CandidateRows::SelectRowGroups(const proto::Segment& segment) const {
    const bool is_sorted = IsSorted(segment, table_);
    const auto& bounds = segment.run().key_bounds();
    std::set<uint32_t> indexes;
    VisitCandidates(segment.column_ranges(), [&](const Candidate& candidate) {
        for (int index = 0; index < segment.row_group_row_counts_size(); ++index) {
            if (!is_sorted || (CompareKeyPrefixes(bounds[index], candidate.sort_key) <= 0 &&
                               CompareKeyPrefixes(candidate.sort_key, bounds[index + 1]) <= 0)) {
                indexes.insert(index);
            }
        }
        return std::cmp_equal(indexes.size(), segment.row_group_row_counts_size());
    });
    return {indexes.begin(), indexes.end()};
}

}  // namespace splitplan::views
