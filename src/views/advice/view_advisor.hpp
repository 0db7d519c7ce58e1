// Chooses materialized views for the recorded scans of one table. It does no I/O. See journal/view-matching.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "proto/view_advice.pb.h"

namespace splitplan::views {

struct ColumnStatistics {
    double distinct_count = 1;  ///< Includes NULL.
    double day_count = 1;       ///< The span of a time column.
    int64_t first_day = 0;      ///< Of a time column, as a DATE.
    int64_t last_day = 0;
    bool is_date = false;
};

struct TableWorkload {
    double row_count = 1;
    std::map<std::string, ColumnStatistics> columns;  ///< By name, as a ScanShape writes it.
    std::vector<proto::ScanShape> scans;
};

struct ViewCandidate {
    proto::ScanShape shape;
    std::string query;
    double row_fraction = 1;  ///< The view's rows per row of the table.
    double byte_count = 0;
};

struct SelectedView {
    ViewCandidate candidate;
    uint64_t scan_count = 0;     ///< See ViewProposal.
    double saving_fraction = 0;  ///< See ViewProposal.
};

/// Returns at most `max_count` views that could pay. Their row_fraction assumes uniform, independent keys and no
/// filter, which makes it an upper bound.
std::vector<ViewCandidate> ListCandidates(const TableWorkload& workload, size_t max_count);

/// Repeatedly takes the candidate with the greatest saving per byte that fits in the rest of `budget_bytes`.
std::vector<SelectedView> SelectViews(const TableWorkload& workload, const std::vector<ViewCandidate>& existing_views,
                                      const std::vector<ViewCandidate>& candidates, double budget_bytes);

}  // namespace splitplan::views
