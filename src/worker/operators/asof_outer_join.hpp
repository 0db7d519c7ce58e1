// DuckDB's ASOF operator scans its sorted right rows a second time for the unmatched ones. If the sort is external, the
// first scan has left absolute pointers in them, which the second takes for offsets.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// If `plan` is an ASOF RIGHT or FULL join, replaces it with an ASOF join that finds the number of
/// each matching right row, and an outer hash join on that number. The right columns get new bindings.
void RewriteAsofOuterJoin(TableIndexAllocator& indexes, OperatorPointer& plan);

}  // namespace splitplan
