#include "views/advice/view_candidates.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/parser/keyword_helper.hpp>

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <set>

#include "views/matching/time_grain.hpp"

namespace splitplan::views {
namespace {

using proto::ScanShape;
using TextList = google::protobuf::RepeatedPtrField<std::string>;

/// Skewed keys can make a view much smaller than its upper bound.
constexpr double kMaxRowFractionBound = 0.95;
/// Shapes are merged while their view has at most this many rows per row of the table.
constexpr double kMaxMergedRowFraction = 0.01;
/// Beyond those of its own shape, a view takes the costliest aggregates or columns of others up to this number.
constexpr size_t kMaxViewValueCount = 24;

bool Contains(const TextList& texts, const std::string& text) { return std::ranges::count(texts, text) > 0; }

TimeGrain GetGrain(const ScanShape& shape) { return static_cast<TimeGrain>(shape.grain()); }

bool AllowsGrain(const ScanShape& scan, TimeGrain grain) {
    return scan.allows_any_grain() || IsNestedGrain(grain, GetGrain(scan));
}

bool FixesColumn(const ScanShape& view, const std::string& column) {
    return std::ranges::count(view.filters(), column, &ScanShape::Equality::column) > 0;
}

/// Returns true if `view` has the rows and groups that `scan` needs, whatever its other columns are.
bool HasGroupsFor(const ScanShape& view, const ScanShape& scan) {
    const bool has_rows = std::ranges::all_of(view.filters(), [&](const ScanShape::Equality& filter) {
        return std::ranges::any_of(scan.filters(), [&](const ScanShape::Equality& other) {
            return other.column() == filter.column() && other.literal() == filter.literal();
        });
    });
    if (!has_rows || view.kind() == ScanShape::PROJECTION) {
        return has_rows;
    }
    const auto is_key = [&](const std::string& column) {
        return Contains(view.keys(), column) || FixesColumn(view, column);
    };
    return view.kind() == scan.kind() && view.order_by() == scan.order_by() && view.row_limit() >= scan.row_limit() &&
           std::ranges::all_of(scan.keys(), is_key) &&
           std::ranges::all_of(scan.filters(), is_key, &ScanShape::Equality::column) &&
           (scan.time_column().empty() || is_key(scan.time_column()) ||
            (view.time_column() == scan.time_column() && AllowsGrain(scan, GetGrain(view))));
}

std::string FormatQuery(const ScanShape& view) {
    std::vector<std::string> keys(view.keys().begin(), view.keys().end());
    if (!view.time_column().empty()) {
        // As the second sort key, the period keeps a time range of one join key contiguous.
        keys.insert(keys.begin() + (keys.empty() ? 0 : 1),
                    std::format("date_trunc('{}', {})", GetGrainName(GetGrain(view)), view.time_column()));
    }
    std::string source = "FROM " + duckdb::KeywordHelper::WriteOptionallyQuoted(view.table_name());
    for (const char* keyword = "WHERE"; const ScanShape::Equality& filter : view.filters()) {
        source += std::format(" {} {} = {}", std::exchange(keyword, "AND"), filter.column(), filter.literal());
    }
    if (view.kind() == ScanShape::AGGREGATE) {
        keys.insert(keys.end(), view.aggregates().begin(), view.aggregates().end());
        return std::format("SELECT {} {} GROUP BY ALL", absl::StrJoin(keys, ", "), source);
    }
    if (view.kind() == ScanShape::TOP_ROWS) {
        source += std::format(" QUALIFY row_number() OVER ({}ORDER BY {}) <= {}",
                              keys.empty() ? "" : std::format("PARTITION BY {} ", absl::StrJoin(keys, ", ")),
                              view.order_by(), view.row_limit());
    }
    return std::format("SELECT {} {}", absl::StrJoin(view.columns(), ", "), source);
}

double CountPeriods(const ColumnStatistics& column, TimeGrain grain) {
    const auto find_start = [&](int64_t day) {
        return static_cast<double>(RoundTimeDown(day, duckdb::LogicalTypeId::DATE, grain).value_or(day));
    };
    const double day_count =
        grain < TimeGrain::kDay ? column.day_count : find_start(column.last_day) - find_start(column.first_day);
    return 1 + std::ceil(std::abs(day_count) / GetMaxDayCount(grain));
}

/// The first key becomes the view's cluster key. That of the table keeps key filters indexed, and otherwise the one
/// with the most values prunes best.
void OrderKeys(const TableStatistics& table, ScanShape& view) {
    std::ranges::sort(*view.mutable_keys(), {}, [&](const std::string& key) {
        return std::tuple(key != table.first_cluster_column, -table.columns.at(key).distinct_count, key);
    });
}

void AddViewKey(ScanShape& view, const std::string& column) {
    if (!Contains(view.keys(), column)) {
        view.add_keys(column);
    }
    if (view.time_column() == column) {
        view.clear_time_column();
    }
}

/// Returns `scan` with its filters as keys, which answers any literal. With `keeps_filters`, public literals remain.
ScanShape GeneralizeFilters(const ScanShape& scan, bool keeps_filters) {
    ScanShape view = scan;
    view.clear_filters();
    for (const ScanShape::Equality& filter : scan.filters()) {
        if (keeps_filters && !filter.literal().empty()) {
            *view.add_filters() = filter;
        } else {
            AddViewKey(view, filter.column());
        }
    }
    return view;
}

/// Returns a shape whose groups refine those of two aggregates without filters, unless their time columns differ.
std::optional<ScanShape> MergeShapes(ScanShape left, const ScanShape& right) {
    if (left.time_column().empty()) {
        left.set_time_column(right.time_column());
        left.set_grain(right.grain());
        left.set_allows_any_grain(right.allows_any_grain());
    } else if (!right.time_column().empty() && left.time_column() != right.time_column()) {
        return std::nullopt;
    } else if (!right.time_column().empty() && !right.allows_any_grain()) {
        const TimeGrain fine = std::min(GetGrain(left), GetGrain(right));
        const bool is_nested = AllowsGrain(left, fine) && AllowsGrain(right, fine);
        left.set_grain(left.allows_any_grain() ? right.grain()
                                               : static_cast<uint32_t>(is_nested ? fine : TimeGrain::kDay));
        left.set_allows_any_grain(false);
    }
    for (const TextList& keys : {left.keys(), right.keys()}) {
        for (const std::string& key : keys) {
            AddViewKey(left, key);
        }
    }
    return left;
}

class CandidateBuilder {
public:
    CandidateBuilder(const TableWorkload& workload, const std::function<bool(const std::string&)>& is_rejected)
        : workload_(workload), is_rejected_(is_rejected) {}

    /// Adds the views that have the filters and keys of `shape`, in each grain that it allows.
    void AddVariants(ScanShape shape) {
        OrderKeys(workload_.table, shape);
        if (!shape.filters().empty()) {
            ScanShape projection = shape;
            projection.set_kind(ScanShape::PROJECTION);
            AddView(projection);
        }
        if (shape.kind() == ScanShape::PROJECTION) {
            return;
        }
        using enum TimeGrain;
        for (const TimeGrain grain : {kMinute, kHour, kDay, kWeek, kMonth, kQuarter}) {
            if (shape.time_column().empty() ||
                (AllowsGrain(shape, grain) && (grain != kMinute || GetGrain(shape) == kMinute) &&
                 (grain >= kDay || !workload_.table.columns.at(shape.time_column()).is_date))) {
                ScanShape view = shape;
                view.set_grain(static_cast<uint32_t>(grain));
                AddView(view);
            }
        }
    }

    /// Adds the keys of each of `others` in turn to `shape`, if the view stays small, and adds each result.
    void AddMergedVariants(ScanShape shape, const std::vector<ScanShape>& others) {
        for (const ScanShape& other : others) {
            const std::optional<ScanShape> merged = MergeShapes(shape, other);
            if (!merged) {
                continue;
            }
            // Most ranges are bounded by days.
            ScanShape daily = *merged;
            daily.set_grain(std::min(daily.grain(), static_cast<uint32_t>(TimeGrain::kDay)));
            if (BoundRowFraction(workload_.table, daily) <= kMaxMergedRowFraction) {
                shape = *merged;
                AddVariants(shape);
            }
        }
    }

    std::vector<ViewCandidate> TakeCandidates() { return std::move(candidates_); }

private:
    static const TextList& GetValues(const ScanShape& view, const ScanShape& scan) {
        return view.kind() == ScanShape::AGGREGATE ? scan.aggregates() : scan.columns();
    }

    static ViewCandidate MakeCandidate(ScanShape view, std::set<std::string> values, double row_fraction) {
        const bool is_aggregate = view.kind() == ScanShape::AGGREGATE;
        if (is_aggregate) {
            values.insert("count(*)");
            // A sum with its count also answers avg, and deleted rows can be subtracted from it.
            for (const std::string& value : std::set(values)) {
                if (value.starts_with("sum(")) {
                    values.insert("count" + value.substr(std::string_view("sum").size()));
                }
            }
        }
        std::erase_if(values, [&](const std::string& value) { return values.size() > 1 && FixesColumn(view, value); });
        (is_aggregate ? view.mutable_aggregates() : view.mutable_columns())->Assign(values.begin(), values.end());
        std::string query = FormatQuery(view);
        return {.shape = std::move(view), .query = std::move(query), .row_fraction = row_fraction};
    }

    void AddView(const ScanShape& view) {
        const double row_fraction = BoundRowFraction(workload_.table, view);
        if ((row_fraction >= kMaxRowFractionBound && view.kind() != ScanShape::PROJECTION) ||
            !row_descriptions_.insert(DescribeViewRows(view)).second) {
            return;
        }
        const std::set<std::string> own_values(GetValues(view, view).begin(), GetValues(view, view).end());
        std::set<std::string> values = own_values;
        for (const ScanGroup& group : workload_.scans) {
            if (values.size() < kMaxViewValueCount && HasGroupsFor(view, group.shape)) {
                values.insert(GetValues(view, group.shape).begin(), GetValues(view, group.shape).end());
            }
        }
        for (const std::set<std::string>& attempted_values : {values, own_values}) {
            ViewCandidate candidate = MakeCandidate(view, attempted_values, row_fraction);
            if (!is_rejected_(candidate.query)) {
                candidates_.push_back(std::move(candidate));
                return;
            }
        }
    }

    const TableWorkload& workload_;
    const std::function<bool(const std::string&)>& is_rejected_;
    std::set<std::string> row_descriptions_;
    std::vector<ViewCandidate> candidates_;
};

}  // namespace

bool AnswersScan(const ScanShape& view, const ScanShape& scan) {
    const bool is_aggregate = view.kind() == ScanShape::AGGREGATE;
    return HasGroupsFor(view, scan) &&
           std::ranges::all_of(is_aggregate ? scan.aggregates() : scan.columns(), [&](const std::string& value) {
               return Contains(is_aggregate ? view.aggregates() : view.columns(), value) || FixesColumn(view, value);
           });
}

double BoundRowFraction(const TableStatistics& table, const ScanShape& view) {
    if (view.kind() == ScanShape::PROJECTION) {
        return 1;
    }
    auto slot_count = static_cast<double>(std::max<uint64_t>(view.row_limit(), 1));
    for (const std::string& key : view.keys()) {
        slot_count *= table.columns.at(key).distinct_count;
    }
    if (!view.time_column().empty()) {
        slot_count *= CountPeriods(table.columns.at(view.time_column()), GetGrain(view));
    }
    return std::isinf(slot_count) ? 1 : -std::expm1(-table.row_count / slot_count) * slot_count / table.row_count;
}

int CountViewColumns(const ScanShape& view) {
    return view.kind() == ScanShape::AGGREGATE
               ? view.keys_size() + (view.time_column().empty() ? 0 : 1) + view.aggregates_size()
               : view.columns_size();
}

std::string DescribeViewRows(ScanShape view) {
    view.clear_columns();
    view.clear_aggregates();
    return FormatQuery(view);
}

std::vector<ViewCandidate> ListCandidates(const TableWorkload& workload, const std::vector<const ScanGroup*>& sources,
                                          const std::function<bool(const std::string& query)>& is_rejected) {
    CandidateBuilder builder(workload, is_rejected);
    std::vector<ScanShape> aggregates;
    for (const ScanGroup* source : sources) {
        builder.AddVariants(GeneralizeFilters(source->shape, /*keeps_filters=*/true));
        ScanShape general = GeneralizeFilters(source->shape, /*keeps_filters=*/false);
        builder.AddVariants(general);
        if (general.kind() == ScanShape::AGGREGATE) {
            aggregates.push_back(std::move(general));
        }
    }
    for (const ScanShape& shape : aggregates) {
        builder.AddMergedVariants(shape, aggregates);
    }
    return builder.TakeCandidates();
}

}  // namespace splitplan::views
