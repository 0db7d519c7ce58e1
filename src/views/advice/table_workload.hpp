// What the choice of views knows about one table and its scans.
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

struct TableStatistics {
    double row_count = 1;
    double byte_count = 1;
    std::map<std::string, ColumnStatistics> columns;  ///< By name, as a ScanShape writes it.
    std::string first_cluster_column;
};

/// The scans of one shape. A cost is a number of values read, each of which takes about a nanosecond.
struct ScanGroup {
    proto::ScanShape shape;
    double scan_count = 0;
    double row_count = 0;  ///< This and the next two are means over the scans.
    double base_cost = 0;  ///< Without views.
    double max_row_count = 0;
    double selected_row_count = 0;  ///< The mean of the rows that the index of the cluster key selects.
    std::vector<double> unaligned_bound_counts;
    double first_age_seconds = 0;  ///< The time since the first scan.
    double last_age_seconds = 0;
};

struct TableWorkload {
    TableStatistics table;
    std::vector<ScanGroup> scans;
    double appended_rows_per_second = 0;
    double commits_per_second = 0;
};

/// Returns the costliest groups of `totals`, which belong to `table`, as of `time_microseconds`.
std::vector<ScanGroup> ListScanGroups(std::vector<proto::ShapeTotal> totals, const TableStatistics& table,
                                      int64_t time_microseconds);

}  // namespace splitplan::views
