// Decides which views of one table repay their cost. It does no I/O. See journal/automatic-views.md.
#pragma once

#include "views/advice/view_candidates.hpp"

namespace splitplan::views {

/// A view needs at least this many recorded scans. They decay, so three recent ones are slightly less than 3.
inline constexpr double kMinRecurrenceCount = 2.5;

/// Costs are in values read, as in ScanGroup.
struct SelectionPolicy {
    double budget_bytes = 0;  ///< For the new views and the replaceable ones.
    size_t max_view_count = 0;
    /// No view makes a scan cheaper than this. The fixed costs of a build and of its upkeep are multiples of it.
    double scan_overhead = 0;
    double min_recurrence_seconds = 0;
    bool requires_payback = true;  ///< Otherwise builds and upkeep count as free.
};

struct SelectedView {
    ViewCandidate candidate;
    double scan_count = 0;       ///< See ViewProposal.
    double saving_fraction = 0;  ///< See ViewProposal.
    double benefit = 0;  ///< The expected saving less the cost of the build and the upkeep; 0 if it is rejected.
    /// The most rows that one of its scans reads, or 0 unless building that many soon pays for itself.
    double urgent_row_count = 0;
};

struct ViewSelection {
    std::vector<SelectedView> added_views;
    std::vector<uint64_t> replaced_view_ids;
};

/// What a new view or index would have saved for the recorded scans, and what it costs.
struct Payback {
    double saving = 0;
    double scan_count = 0;
    double age_seconds = 0;  ///< Of the first scan.
    double build_cost_per_row = 0;
};

/// Returns the saving of the expected future scans, less the build and the upkeep of the same period.
double EstimateNetSaving(const TableWorkload& workload, const SelectionPolicy& policy, const Payback& payback);

/// Returns false if no view can pay for the scans in `totals`, whatever their table holds.
bool CanRepayView(const std::vector<proto::ShapeTotal>& totals, const SelectionPolicy& policy);

/// `workload` must outlive it. Not thread-safe.
class ViewAdvisor {
public:
    ViewAdvisor(const TableWorkload& workload, std::vector<ViewCandidate> existing_views, SelectionPolicy policy);

    /// Returns up to `max_count` groups, those that cost the most despite the existing views first.
    [[nodiscard]] std::vector<const ScanGroup*> ListCostlyScans(size_t max_count) const;
    /// Returns the benefit per byte of adding only `candidate`, or 0.
    [[nodiscard]] double ScoreCandidate(const ViewCandidate& candidate) const;
    /// Repeatedly takes the candidate with the best score that fits in the budget, or replaces much worse views.
    [[nodiscard]] ViewSelection SelectViews(const std::vector<ViewCandidate>& candidates) const;
    /// Returns the least valuable replaceable views, without which the others fit in the budget.
    [[nodiscard]] std::vector<uint64_t> ListExcessViews() const;
    /// Returns true if the existing view answers recorded scans, and `other_view_ids` answer them about as cheaply.
    [[nodiscard]] bool IsSuperseded(uint64_t view_id, const std::vector<uint64_t>& other_view_ids) const;

private:
    struct RatedView {
        ViewCandidate candidate;
        std::vector<bool> answers_scan;  ///< By the index of the group.
    };
    using ViewList = std::vector<const RatedView*>;

    [[nodiscard]] RatedView RateView(ViewCandidate candidate) const;
    [[nodiscard]] ViewList ListExistingViews() const;
    [[nodiscard]] double EstimateEdgeFraction(const ScanGroup& group, const proto::ScanShape& view,
                                              bool has_coarser_view) const;
    [[nodiscard]] double EstimateScanCost(size_t group_index, ViewList views) const;
    [[nodiscard]] double EstimateBenefit(const ViewCandidate& view, double saving, double scan_count,
                                         double age_seconds) const;
    /// Compares `views` with and without `view`.
    [[nodiscard]] SelectedView EvaluateView(ViewList views, const RatedView& view) const;
    [[nodiscard]] double ScoreView(const ViewList& views, const RatedView& view) const;
    /// Removes replaceable views with a score below `max_score` until `views` fit in the budget. Returns false if they
    /// do not.
    bool TryFitBudget(ViewList& views, double max_score) const;

    const TableWorkload& workload_;
    SelectionPolicy policy_;
    std::vector<RatedView> existing_views_;
};

}  // namespace splitplan::views
