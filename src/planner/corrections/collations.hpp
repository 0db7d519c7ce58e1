// Applies collations in the operators in which DuckDB 1.4.3 compares the bytes of strings.
#pragma once

#include "planner/corrections/pass_context.hpp"

namespace splitplan {

/// Covers GROUP BY ALL, DISTINCT in aggregate and window functions, UNION, INTERSECT and EXCEPT.
void ApplyCollations(const PassContext& context, OperatorPointer& plan);

/// A window that is partitioned by a column with a collation outputs the collation key in place of the column. The
/// binder applies the collations that a query asks for, so this removes that of any remaining column, such as the
/// correlated column of a subquery with LIMIT.
void PartitionWindowsByBytes(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
