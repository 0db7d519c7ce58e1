// Decides which key indexes of one table repay their cost. It does no I/O. See journal/key-index-views.md.
#pragma once

#include "views/advice/view_advisor.hpp"

namespace splitplan::views {

struct IndexChoice {
    std::string column;  ///< As a ScanShape writes it.
    double scan_count = 0;
};

/// Returns the size of an index of the whole table, before it has any part.
double EstimateIndexBytes(const TableStatistics& table);

/// Returns the columns whose recorded lookups repay an index, the most valuable first. Ignores the policy's limits.
std::vector<IndexChoice> ListRepaidIndexes(const TableWorkload& workload, const SelectionPolicy& policy);

}  // namespace splitplan::views
