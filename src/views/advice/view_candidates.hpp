// Generalizes scan shapes into the definitions of views. It does no I/O.
#pragma once

#include <functional>

#include "views/advice/table_workload.hpp"

namespace splitplan::views {

struct ViewCandidate {
    proto::ScanShape shape;
    std::string query;
    double row_fraction = 1;  ///< The view's rows per row of the table.
    double byte_count = 0;
    uint64_t view_id = 0;         ///< Not 0 if the view exists.
    bool is_replaceable = false;  ///< It exists, and can be dropped to free its share of the budget.
    bool is_key_index = false;    ///< Indexes have a budget of their own, and only a table name in `shape`.
};

/// Returns true if the view of the shape `view` is expected to match a scan of the shape `scan`.
bool AnswersScan(const proto::ScanShape& view, const proto::ScanShape& scan);

/// Assumes uniform, independent keys and no filter, which makes the result an upper bound.
double BoundRowFraction(const TableStatistics& table, const proto::ScanShape& view);

/// Returns the number of columns that the view stores.
int CountViewColumns(const proto::ScanShape& view);

/// Returns a text that is equal for views with the same rows, whatever their aggregates and other columns are.
std::string DescribeViewRows(proto::ScanShape view);

/// Returns views for `sources`, which are some of the workload's groups in order of importance: for each alone, and for
/// several together if that stays small. Each view also has the aggregates or columns of the other scans that its rows
/// answer, unless `is_rejected` accepts its query. The row_fraction is BoundRowFraction.
std::vector<ViewCandidate> ListCandidates(const TableWorkload& workload, const std::vector<const ScanGroup*>& sources,
                                          const std::function<bool(const std::string& query)>& is_rejected);

}  // namespace splitplan::views
