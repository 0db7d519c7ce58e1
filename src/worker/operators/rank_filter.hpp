// Discards most rows of a top-n per group before its window sorts them.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Inserts the operator below each window that FindRankLimit matches. If `plan` yields partial results, for which a
/// superset of the first rows suffices, it replaces such a window at the root.
void AddRankFilters(duckdb::ClientContext& context, OperatorPointer& plan, bool is_partial);

}  // namespace splitplan
