// Distributes a window operator whose functions have no PARTITION BY key in common.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns true if `window` has no common key and a large input, and DistributeWindow supports its functions. Those
/// without PARTITION BY must be ranking functions, sliding windows, or running or grand totals by count, sum, avg, min
/// or max.
bool ShouldDistributeWindow(const StageBuilder& builder, duckdb::LogicalOperator& window);

/// Evaluates each set of functions with equal keys after an exchange of its own. A function without PARTITION BY is
/// evaluated within each range of its order, and then combined with the totals of the preceding ranges.
Fragment DistributeWindow(StageBuilder& builder, OperatorPointer window, const BindingList& required);

}  // namespace splitplan::staging
