// Restricts each side of an equi-join to the key range that the other side's segment statistics allow.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Adds a filter and a column range to each scan below `join` whose key range is much wider than the other side's.
/// It applies to integer, date and timestamp keys, on a side whose unmatched rows are discarded.
void TransferKeyRanges(const StageBuilder& builder, duckdb::LogicalOperator& join);

}  // namespace splitplan::staging
