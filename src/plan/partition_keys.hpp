// The keys by which an operator's input can be divided without changing its result.
#pragma once

#include <vector>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Pointers to expressions inside an operator, through which they can be replaced.
using KeyList = std::vector<ExpressionPointer*>;

/// Returns the groups common to all grouping sets of an aggregate, the targets of a DISTINCT, or the PARTITION BY
/// expressions common to all functions of a window. Returns no keys for other operators.
KeyList GetPartitionKeys(duckdb::LogicalOperator& node);

KeyList MakeKeyList(ExpressionList& expressions);

}  // namespace splitplan
