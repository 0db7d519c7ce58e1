// Divides rows into consecutive ranges of a sort order, so that many tasks can sort them.
#pragma once

#include <duckdb/planner/bound_result_modifier.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

using OrderList = duckdb::vector<duckdb::BoundOrderByNode>;

/// Returns true if `plan` probably yields enough rows to pay for further stages. Unlike EstimateRowCount, it assumes
/// that filters, joins and groupings are selective, because a wrong `false` only leaves the rows to one task.
bool IsProbablyLarge(const StageBuilder& builder, duckdb::LogicalOperator& plan);

/// Returns a BLOB, or a BIGINT if it fits, whose order is that of `orders`.
ExpressionPointer MakeSortKey(duckdb::ClientContext& context, const OrderList& orders);

/// Shuffles `rows`, and appends a UINTEGER column that identifies the range of each. Rows with equal sort keys are in
/// one range, and a range is in one task. Range ids and task indexes ascend with the sort key. The bounds of the ranges
/// are quantiles of a sample. `orders` must not be volatile.
Fragment PartitionByRanges(StageBuilder& builder, Fragment rows, const OrderList& orders);

/// Appends the results of the window `functions` to the columns of `rows`.
Fragment AppendWindowColumns(StageBuilder& builder, Fragment rows, ExpressionList functions);

}  // namespace splitplan::staging
