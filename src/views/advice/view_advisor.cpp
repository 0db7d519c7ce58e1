#include "views/advice/view_advisor.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/parser/keyword_helper.hpp>

#include <algorithm>
#include <cmath>
#include <format>
#include <set>

#include "views/matching/time_grain.hpp"

namespace splitplan::views {
namespace {

using proto::ScanShape;
using TextList = google::protobuf::RepeatedPtrField<std::string>;
using ViewList = std::vector<const ViewCandidate*>;

/// A view with more rows does not repay its maintenance.
constexpr double kMaxRowFraction = 0.5;
/// Skewed keys can make a view much smaller than its upper bound.
constexpr double kMaxRowFractionBound = 0.95;
/// A view must save this fraction of what the scans that it improves would otherwise cost.
constexpr double kMinSavingFraction = 0.25;
/// A view that became redundant can pay again once a later one has removed most of the cost. The limit ends cycles.
constexpr size_t kMaxSelectionCount = 3;
/// The fraction of the cost of a scan that no view removes.
constexpr double kFixedCostFraction = 1e-4;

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

bool AnswersScan(const ScanShape& view, const ScanShape& scan) {
    const bool is_aggregate = view.kind() == ScanShape::AGGREGATE;
    return HasGroupsFor(view, scan) &&
           std::ranges::all_of(is_aggregate ? scan.aggregates() : scan.columns(), [&](const std::string& value) {
               return Contains(is_aggregate ? view.aggregates() : view.columns(), value) || FixesColumn(view, value);
           });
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

double BoundRowFraction(const TableWorkload& workload, const ScanShape& view) {
    if (view.kind() == ScanShape::PROJECTION) {
        return 1;
    }
    auto slot_count = static_cast<double>(std::max<uint64_t>(view.row_limit(), 1));
    for (const std::string& key : view.keys()) {
        slot_count *= workload.columns.at(key).distinct_count;
    }
    if (!view.time_column().empty()) {
        slot_count *= CountPeriods(workload.columns.at(view.time_column()), GetGrain(view));
    }
    return std::isinf(slot_count) ? 1 : -std::expm1(-workload.row_count / slot_count) * slot_count / workload.row_count;
}

/// Returns the views for `scan`, without their values: with its public literals as a filter or as keys, in each grain.
std::vector<ScanShape> ListVariants(const TableWorkload& workload, const ScanShape& scan) {
    std::vector<ScanShape> variants;
    for (const bool keeps_filters : {true, false}) {
        ScanShape view = scan;
        view.clear_filters();
        for (const ScanShape::Equality& filter : scan.filters()) {
            if (keeps_filters && !filter.literal().empty()) {
                *view.add_filters() = filter;
            } else if (!Contains(view.keys(), filter.column())) {
                view.add_keys(filter.column());
            }
        }
        if (!view.keys().empty()) {
            std::sort(view.mutable_keys()->begin() + 1, view.mutable_keys()->end());
        }
        if (!view.filters().empty()) {
            variants.emplace_back(view).set_kind(ScanShape::PROJECTION);
        }
        for (const TimeGrain grain :
             {TimeGrain::kHour, TimeGrain::kDay, TimeGrain::kWeek, TimeGrain::kMonth, TimeGrain::kQuarter}) {
            if (scan.kind() != ScanShape::PROJECTION &&
                (scan.time_column().empty() ||
                 (AllowsGrain(scan, grain) &&
                  (grain >= TimeGrain::kDay || !workload.columns.at(scan.time_column()).is_date)))) {
                variants.emplace_back(view).set_grain(static_cast<uint32_t>(grain));
            }
        }
    }
    return variants;
}

/// Equal scans, with their mean row_count.
struct ScanGroup {
    ScanShape shape;
    uint64_t scan_count = 0;
    double row_count = 0;
    double base_cost = 0;  ///< The values that all of them read without views.
};

class CostModel {
public:
    explicit CostModel(const TableWorkload& workload) : workload_(workload) {
        std::map<std::string, ScanGroup> groups;
        const auto is_column = [&](const std::string& name) { return workload.columns.contains(name); };
        for (ScanShape scan : workload.scans) {
            if (!std::ranges::all_of(scan.columns(), is_column)) {
                continue;  // The table was replaced, or the client renamed a column.
            }
            const auto row_count = static_cast<double>(scan.row_count());
            const double cost = row_count * scan.key_selectivity() * scan.columns_size();
            scan.clear_row_count();
            scan.clear_key_selectivity();
            ScanGroup& group = groups.try_emplace(scan.SerializeAsString(), scan).first->second;
            group.row_count += (row_count - group.row_count) / static_cast<double>(++group.scan_count);
            group.base_cost += cost;
        }
        for (auto& [key, group] : groups) {
            groups_.push_back(std::move(group));
        }
    }

    [[nodiscard]] const std::vector<ScanGroup>& GetGroups() const { return groups_; }

    /// Returns no saving unless it reaches kMinSavingFraction.
    [[nodiscard]] SelectedView EvaluateAddition(const ViewList& views, const ViewCandidate& candidate) const {
        ViewList extended_views = views;
        extended_views.push_back(&candidate);
        SelectedView result{.candidate = candidate};
        double total_base_cost = 0;
        double improved_cost = 0;
        double saving = 0;
        for (const ScanGroup& group : groups_) {
            total_base_cost += group.base_cost;
            const double cost = AnswersScan(candidate.shape, group.shape) ? EstimateCost(group, views) : 0;
            if (const double difference = cost > 0 ? cost - EstimateCost(group, extended_views) : 0; difference > 0) {
                result.scan_count += group.scan_count;
                improved_cost += cost;
                saving += difference;
            }
        }
        result.saving_fraction = saving > improved_cost * kMinSavingFraction ? saving / total_base_cost : 0;
        return result;
    }

private:
    /// Returns the fraction of the group's rows that lie outside the whole periods of `view`.
    [[nodiscard]] double EstimateEdgeFraction(const ScanGroup& group, const ScanShape& view,
                                              bool has_coarser_view) const {
        const ScanShape& scan = group.shape;
        if (view.kind() == ScanShape::PROJECTION || scan.time_column().empty() ||
            view.time_column() != scan.time_column() ||
            std::cmp_greater_equal(view.grain(), scan.unaligned_bound_counts_size())) {
            return 0;
        }
        const double rows_per_day = workload_.row_count / workload_.columns.at(scan.time_column()).day_count;
        // Months are not whole weeks, so the edge that a coarser view leaves has a partial week at both ends.
        const double period_count = GetGrain(view) == TimeGrain::kWeek && has_coarser_view ? 1 : 0.5;
        const double day_count =
            scan.unaligned_bound_counts(static_cast<int>(view.grain())) * GetMaxDayCount(GetGrain(view)) * period_count;
        return std::min(1.0, day_count * rows_per_day / std::max(1.0, group.row_count));
    }

    /// Each row comes from the smallest view whose whole periods include it.
    [[nodiscard]] double EstimateCost(const ScanGroup& group, ViewList views) const {
        std::erase_if(views, [&](const ViewCandidate* view) { return !AnswersScan(view->shape, group.shape); });
        std::vector<std::pair<double, double>> edge_and_row_fractions;
        for (const ViewCandidate* view : views) {
            const bool has_coarser_view = std::ranges::any_of(views, [&](const ViewCandidate* other) {
                return other->shape.kind() != ScanShape::PROJECTION && other->shape.grain() > view->shape.grain();
            });
            edge_and_row_fractions.emplace_back(EstimateEdgeFraction(group, view->shape, has_coarser_view),
                                                view->row_fraction);
        }
        std::ranges::sort(edge_and_row_fractions, std::greater());
        double remaining_fraction = 1;
        double row_cost = 1;
        double cost = 0;
        for (const auto& [edge_fraction, row_fraction] : edge_and_row_fractions) {
            row_cost = std::min(row_cost, row_fraction);
            cost += (std::exchange(remaining_fraction, edge_fraction) - edge_fraction) * row_cost;
        }
        return group.base_cost * (cost + remaining_fraction + kFixedCostFraction);
    }

    const TableWorkload& workload_;
    std::vector<ScanGroup> groups_;
};

}  // namespace

std::vector<ViewCandidate> ListCandidates(const TableWorkload& workload, size_t max_count) {
    const CostModel model(workload);
    std::set<std::string> queries;
    std::multimap<double, ViewCandidate, std::greater<>> ranked_candidates;
    for (const ScanGroup& source : model.GetGroups()) {
        for (ScanShape& view : ListVariants(workload, source.shape)) {
            // A view also holds the values of the other scans that its groups answer.
            const bool is_aggregate = view.kind() == ScanShape::AGGREGATE;
            std::set<std::string> values = is_aggregate ? std::set<std::string>{"count(*)"} : std::set<std::string>();
            double answered_cost = 0;
            for (const ScanGroup& group : model.GetGroups()) {
                if (HasGroupsFor(view, group.shape)) {
                    const TextList& added = is_aggregate ? group.shape.aggregates() : group.shape.columns();
                    values.insert(added.begin(), added.end());
                    answered_cost += group.base_cost;
                }
            }
            std::erase_if(values,
                          [&](const std::string& value) { return values.size() > 1 && FixesColumn(view, value); });
            (is_aggregate ? view.mutable_aggregates() : view.mutable_columns())->Assign(values.begin(), values.end());
            ViewCandidate candidate{
                .shape = view, .query = FormatQuery(view), .row_fraction = BoundRowFraction(workload, view)};
            if ((candidate.row_fraction < kMaxRowFractionBound || view.kind() == ScanShape::PROJECTION) &&
                queries.insert(candidate.query).second) {
                const double max_saving = answered_cost * (1 - std::min(candidate.row_fraction, kMaxRowFraction));
                ranked_candidates.emplace(max_saving, std::move(candidate));
            }
        }
    }
    std::vector<ViewCandidate> candidates;
    for (auto entry = ranked_candidates.begin(); entry != ranked_candidates.end() && candidates.size() < max_count;
         ++entry) {
        candidates.push_back(std::move(entry->second));
    }
    return candidates;
}

std::vector<SelectedView> SelectViews(const TableWorkload& workload, const std::vector<ViewCandidate>& existing_views,
                                      const std::vector<ViewCandidate>& candidates, double budget_bytes) {
    const CostModel model(workload);
    ViewList views;
    for (const ViewCandidate& view : existing_views) {
        views.push_back(&view);
    }
    for (std::multiset<const ViewCandidate*> taken_candidates;;) {
        const auto compute_score = [&](const ViewCandidate& candidate) {
            const bool is_eligible = candidate.byte_count <= budget_bytes &&
                                     candidate.row_fraction <= kMaxRowFraction &&
                                     taken_candidates.count(&candidate) < kMaxSelectionCount;
            return is_eligible
                       ? model.EvaluateAddition(views, candidate).saving_fraction / std::max(1.0, candidate.byte_count)
                       : 0;
        };
        const auto best = std::ranges::max_element(candidates, {}, compute_score);
        if (best == candidates.end() || compute_score(*best) == 0) {
            break;
        }
        taken_candidates.insert(views.emplace_back(&*best));
        budget_bytes -= best->byte_count;
        // The new view can make an earlier one redundant.
        for (size_t index = views.size() - 1; index-- > existing_views.size();) {
            ViewList other_views = views;
            std::erase(other_views, views[index]);
            if (model.EvaluateAddition(other_views, *views[index]).saving_fraction == 0) {
                budget_bytes += views[index]->byte_count;
                views = std::move(other_views);
            }
        }
    }
    std::vector<SelectedView> selected;
    for (auto view = views.begin() + std::ssize(existing_views); view != views.end(); ++view) {
        selected.push_back(model.EvaluateAddition({views.begin(), view}, **view));
    }
    return selected;
}

}  // namespace splitplan::views
