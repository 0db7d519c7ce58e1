#include "views/advice/view_advisor.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

#include "query/history/workload_totals.hpp"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {
namespace {

using proto::ScanShape;

/// A view must save this fraction of what the scans that it improves would otherwise cost.
constexpr double kMinSavingFraction = 0.25;
/// A view that became redundant can pay again once a later one has removed most of the cost. The limit ends cycles.
constexpr size_t kMaxSelectionCount = 3;
/// The fraction of the cost of a scan that no view removes.
constexpr double kFixedCostFraction = 1e-4;
/// Wide states and short runs make a view's row costlier than a base row.
constexpr double kViewRowCostFactor = 3;
/// A new view replaces only those with less than this fraction of its score, so that two do not alternate.
constexpr double kMaxReplacedScoreFraction = 0.25;

// The cost of a build, per row of the table or of the view. See journal/view-maintenance.md.
constexpr double kBuildCostPerColumn = 4;
constexpr double kRankingCostPerRow = 40;
constexpr double kWriteCostPerViewRow = 1000;
/// Merges write the view rows of a commit again.
constexpr double kUpkeepAmplification = 2;
// In multiples of SelectionPolicy::scan_overhead.
constexpr double kBuildOverheadFactor = 1000;
constexpr double kCommitOverheadFactor = 25;

/// The rate of scans is measured while they are slow, so a view usually pays for itself much sooner than this.
constexpr double kMaxUrgentPaybackSeconds = 4 * 3600;

/// Returns the cost of a build per row of the table.
double EstimateRowCost(const ViewCandidate& view) {
    return (kBuildCostPerColumn * (CountViewColumns(view.shape) + view.shape.filters_size())) +
           (view.shape.kind() == ScanShape::TOP_ROWS ? kRankingCostPerRow : 0) +
           (kWriteCostPerViewRow * view.row_fraction);
}

/// Returns the ratio of future scans to the `scan_count` recorded ones. The more often a shape has recurred, the more
/// likely it is to continue. At a ratio of 1, a wrong decision costs at most what the recorded scans did.
double ProjectRecurrence(double scan_count) {
    constexpr double kScanCountPerMultiple = 4;
    constexpr double kMaxMultiple = 32;
    return std::min(scan_count / kScanCountPerMultiple, kMaxMultiple);
}

}  // namespace

double EstimateNetSaving(const TableWorkload& workload, const SelectionPolicy& policy, const Payback& payback) {
    const double row_cost = payback.build_cost_per_row;
    const double upkeep_per_second = (workload.appended_rows_per_second * row_cost * kUpkeepAmplification) +
                                     (workload.commits_per_second * kCommitOverheadFactor * policy.scan_overhead);
    // The saving has decayed, so the upkeep of the same period must too.
    const double mean_lifetime = std::chrono::duration<double>(kTotalsHalfLife).count() / std::numbers::ln2;
    const double upkeep = upkeep_per_second * -std::expm1(-payback.age_seconds / mean_lifetime) * mean_lifetime;
    const double build_cost = (workload.table.row_count * row_cost) + (kBuildOverheadFactor * policy.scan_overhead);
    return (ProjectRecurrence(payback.scan_count) * (payback.saving - upkeep)) - build_cost;
}

bool CanRepayView(const std::vector<proto::ShapeTotal>& totals, const SelectionPolicy& policy) {
    double scan_count = 0;
    double saving = 0;
    for (const proto::ShapeTotal& total : totals) {
        const double cost = total.row_count() * std::max(1, total.shape().columns_size());
        if (cost > total.scan_count() * policy.scan_overhead) {
            scan_count += total.scan_count();
            saving += cost - (total.scan_count() * policy.scan_overhead);
        }
    }
    return scan_count >= kMinRecurrenceCount &&
           saving * ProjectRecurrence(scan_count) > kBuildOverheadFactor * policy.scan_overhead;
}

ViewAdvisor::ViewAdvisor(const TableWorkload& workload, std::vector<ViewCandidate> existing_views,
                         SelectionPolicy policy)
    : workload_(workload), policy_(policy) {
    for (ViewCandidate& view : existing_views) {
        existing_views_.push_back(RateView(std::move(view)));
    }
}

ViewAdvisor::RatedView ViewAdvisor::RateView(ViewCandidate candidate) const {
    RatedView view{.candidate = std::move(candidate)};
    for (const ScanGroup& group : workload_.scans) {
        view.answers_scan.push_back(AnswersScan(view.candidate.shape, group.shape));
    }
    return view;
}

ViewAdvisor::ViewList ViewAdvisor::ListExistingViews() const {
    ViewList views;
    for (const RatedView& view : existing_views_) {
        views.push_back(&view);
    }
    return views;
}

/// Returns the fraction of the group's rows that lie outside the whole periods of `view`.
double ViewAdvisor::EstimateEdgeFraction(const ScanGroup& group, const ScanShape& view, bool has_coarser_view) const {
    const std::string& time_column = group.shape.time_column();
    if (view.kind() == ScanShape::PROJECTION || time_column.empty() || view.time_column() != time_column ||
        view.grain() >= group.unaligned_bound_counts.size()) {
        return 0;
    }
    const auto grain = static_cast<TimeGrain>(view.grain());
    const double rows_per_day = workload_.table.row_count / workload_.table.columns.at(time_column).day_count;
    // Months are not whole weeks, so the edge that a coarser view leaves has a partial week at both ends.
    const double period_count = grain == TimeGrain::kWeek && has_coarser_view ? 1 : 0.5;
    const double day_count = group.unaligned_bound_counts[view.grain()] * GetMaxDayCount(grain) * period_count;
    return std::min(1.0, day_count * rows_per_day / std::max(1.0, group.row_count));
}

/// Each row comes from the smallest view whose whole periods include it.
double ViewAdvisor::EstimateScanCost(size_t group_index, ViewList views) const {
    const ScanGroup& group = workload_.scans[group_index];
    std::erase_if(views, [&](const RatedView* view) { return !view->answers_scan[group_index]; });
    std::vector<std::pair<double, double>> edge_and_row_fractions;
    for (const RatedView* view : views) {
        const ScanShape& shape = view->candidate.shape;
        const bool has_coarser_view = std::ranges::any_of(views, [&](const RatedView* other) {
            const ScanShape& other_shape = other->candidate.shape;
            return other_shape.kind() != ScanShape::PROJECTION && other_shape.grain() > shape.grain();
        });
        edge_and_row_fractions.emplace_back(EstimateEdgeFraction(group, shape, has_coarser_view),
                                            view->candidate.row_fraction);
    }
    std::ranges::sort(edge_and_row_fractions, std::greater());
    double remaining_fraction = 1;
    double row_cost = 1;
    double cost = 0;
    for (const auto& [edge_fraction, row_fraction] : edge_and_row_fractions) {
        row_cost = std::min(row_cost, row_fraction * kViewRowCostFactor);
        cost += (std::exchange(remaining_fraction, edge_fraction) - edge_fraction) * row_cost;
    }
    return std::max(policy_.scan_overhead, group.base_cost * (cost + remaining_fraction + kFixedCostFraction));
}

/// `saving` is that of `scan_count` scans in the last `age_seconds`.
double ViewAdvisor::EstimateBenefit(const ViewCandidate& view, double saving, double scan_count,
                                    double age_seconds) const {
    if (!policy_.requires_payback) {
        return saving;
    }
    if (view.view_id != 0) {
        return ProjectRecurrence(scan_count) * saving;
    }
    return EstimateNetSaving(workload_, policy_,
                             {.saving = saving,
                              .scan_count = scan_count,
                              .age_seconds = age_seconds,
                              .build_cost_per_row = EstimateRowCost(view)});
}

SelectedView ViewAdvisor::EvaluateView(ViewList views, const RatedView& view) const {
    std::erase(views, &view);
    ViewList extended_views = views;
    extended_views.push_back(&view);
    SelectedView result;
    double total_base_cost = 0;
    double improved_cost = 0;
    double saving = 0;
    double max_row_count = 0;
    double first_age_seconds = -INFINITY;
    double last_age_seconds = INFINITY;
    for (size_t index = 0; index < workload_.scans.size(); ++index) {
        const ScanGroup& group = workload_.scans[index];
        total_base_cost += group.scan_count * group.base_cost;
        const double cost = view.answers_scan[index] ? EstimateScanCost(index, views) : 0;
        if (const double difference = cost > 0 ? cost - EstimateScanCost(index, extended_views) : 0; difference > 0) {
            result.scan_count += group.scan_count;
            improved_cost += group.scan_count * cost;
            saving += group.scan_count * difference;
            max_row_count = std::max(max_row_count, group.max_row_count);
            first_age_seconds = std::max(first_age_seconds, group.first_age_seconds);
            last_age_seconds = std::min(last_age_seconds, group.last_age_seconds);
        }
    }
    const bool is_recurring = result.scan_count >= kMinRecurrenceCount &&
                              first_age_seconds - last_age_seconds >= policy_.min_recurrence_seconds;
    if ((is_recurring || view.candidate.view_id != 0) && saving > improved_cost * kMinSavingFraction) {
        result.saving_fraction = saving / total_base_cost;
        result.benefit = std::max(0.0, EstimateBenefit(view.candidate, saving, result.scan_count, first_age_seconds));
        const double urgent_cost = max_row_count * EstimateRowCost(view.candidate);
        const bool is_urgent = saving * kMaxUrgentPaybackSeconds > urgent_cost * first_age_seconds;
        result.urgent_row_count = is_urgent ? max_row_count : 0;
    }
    return result;
}

/// The number of views is limited too, so a small view counts as an equal share of the budget. Among small views, the
/// most general one therefore wins.
double ViewAdvisor::ScoreView(const ViewList& views, const RatedView& view) const {
    const double share_bytes = policy_.budget_bytes / static_cast<double>(std::max<size_t>(1, policy_.max_view_count));
    return EvaluateView(views, view).benefit / std::max({1.0, share_bytes, view.candidate.byte_count});
}

bool ViewAdvisor::TryFitBudget(ViewList& views, double max_score) const {
    while (true) {
        double byte_count = 0;
        size_t view_count = 0;
        for (const RatedView* view : views) {
            if (view->candidate.view_id == 0 || view->candidate.is_replaceable) {
                byte_count += view->candidate.byte_count;
                ++view_count;
            }
        }
        if (byte_count <= policy_.budget_bytes && view_count <= policy_.max_view_count) {
            return true;
        }
        const auto get_score = [&](const RatedView* view) {
            return view->candidate.is_replaceable ? ScoreView(views, *view) : INFINITY;
        };
        const auto worst = std::ranges::min_element(views, {}, get_score);
        if (worst == views.end() || get_score(*worst) >= max_score) {
            return false;
        }
        views.erase(worst);
    }
}

std::vector<const ScanGroup*> ViewAdvisor::ListCostlyScans(size_t max_count) const {
    std::multimap<double, const ScanGroup*, std::greater<>> groups_by_cost;
    for (size_t index = 0; index < workload_.scans.size(); ++index) {
        const ScanGroup& group = workload_.scans[index];
        const double cost = EstimateScanCost(index, ListExistingViews()) - policy_.scan_overhead;
        if (cost > 0 && (group.shape.kind() != ScanShape::PROJECTION || !group.shape.filters().empty())) {
            groups_by_cost.emplace(group.scan_count * cost, &group);
        }
    }
    std::vector<const ScanGroup*> groups;
    for (auto entry = groups_by_cost.begin(); entry != groups_by_cost.end() && groups.size() < max_count; ++entry) {
        groups.push_back(entry->second);
    }
    return groups;
}

double ViewAdvisor::ScoreCandidate(const ViewCandidate& candidate) const {
    return candidate.byte_count <= policy_.budget_bytes ? ScoreView(ListExistingViews(), RateView(candidate)) : 0;
}

ViewSelection ViewAdvisor::SelectViews(const std::vector<ViewCandidate>& candidates) const {
    std::vector<RatedView> rated_candidates;
    std::ranges::transform(candidates, std::back_inserter(rated_candidates),
                           std::bind_front(&ViewAdvisor::RateView, this));
    ViewList views = ListExistingViews();
    for (std::multiset<const RatedView*> attempts;;) {
        const auto get_score = [&](const RatedView& view) {
            const bool is_eligible = attempts.count(&view) < kMaxSelectionCount && !std::ranges::count(views, &view);
            return is_eligible ? ScoreView(views, view) : 0;
        };
        std::vector<double> scores;
        std::ranges::transform(rated_candidates, std::back_inserter(scores), get_score);
        const auto best_score = std::ranges::max_element(scores);
        if (best_score == scores.end() || *best_score <= 0) {
            break;
        }
        const RatedView* best = &rated_candidates[best_score - scores.begin()];
        attempts.insert(best);
        ViewList extended_views = views;
        extended_views.push_back(best);
        // The new view can make an earlier new one redundant.
        for (const RatedView* view : views) {
            if (view->candidate.view_id == 0 && ScoreView(extended_views, *view) == 0) {
                std::erase(extended_views, view);
            }
        }
        if (TryFitBudget(extended_views, *best_score * kMaxReplacedScoreFraction)) {
            views = std::move(extended_views);
        }
    }
    ViewSelection selection;
    for (auto view = views.begin(); view != views.end(); ++view) {
        if ((*view)->candidate.view_id == 0) {
            selection.added_views.push_back(EvaluateView({views.begin(), view}, **view));
            selection.added_views.back().candidate = (*view)->candidate;
        }
    }
    for (const RatedView& view : existing_views_) {
        if (std::ranges::count(views, &view) == 0) {
            selection.replaced_view_ids.push_back(view.candidate.view_id);
        }
    }
    return selection;
}

std::vector<uint64_t> ViewAdvisor::ListExcessViews() const {
    ViewList views = ListExistingViews();
    TryFitBudget(views, INFINITY);
    std::vector<uint64_t> view_ids;
    for (const RatedView& view : existing_views_) {
        if (std::ranges::count(views, &view) == 0) {
            view_ids.push_back(view.candidate.view_id);
        }
    }
    return view_ids;
}

bool ViewAdvisor::IsSuperseded(uint64_t view_id, const std::vector<uint64_t>& other_view_ids) const {
    ViewList views = ListExistingViews();
    const auto view = std::ranges::find(views, view_id, [](const RatedView* view) { return view->candidate.view_id; });
    if (view == views.end()) {
        return false;
    }
    const RatedView& rated_view = **view;
    std::erase_if(
        views, [&](const RatedView* other) { return !std::ranges::count(other_view_ids, other->candidate.view_id); });
    return EvaluateView({}, rated_view).benefit > 0 && EvaluateView(views, rated_view).benefit == 0;
}

}  // namespace splitplan::views
