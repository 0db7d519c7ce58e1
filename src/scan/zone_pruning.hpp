// Applies a filter to runs of rows through the zone map of its column.
#pragma once

#include "scan/column_filter.hpp"

namespace splitplan {

/// Removes the zones in which no row passes `filter`, which is bound to `column`, from the ascending `runs`. If the
/// zone map decides most rows, it tests the others too. Returns true if all remaining rows pass.
bool PruneZones(const EncodedColumn& column, ColumnFilter& filter, std::vector<RowRun>& runs);

uint64_t CountRows(std::span<const RowRun> runs);

}  // namespace splitplan
