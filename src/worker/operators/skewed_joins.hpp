// Corrects the build side of a hash join at run time. A hash join spills by partitioning on its key, so it fails if the
// build rows of a single key exceed its memory.
#pragma once

#include <map>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Makes each equi-join of two inputs build on the smaller one, if the sizes differ clearly. `row_counts` is by
/// input_id.
void ChooseBuildSides(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts);

/// Rewrites the hash join with the largest build side, so that it does not hold all rows of that side's frequent keys:
/// a join that only tests for matches removes duplicates first, and any other builds on its other side. The result's
/// rows and column order stay the same. `row_counts` is by input_id. Returns false if it has changed nothing.
bool RewriteSkewedJoin(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts);

/// Swaps the children of the comparison join `plan`.
void SwapSidesKeepingColumnOrder(OperatorPointer& plan);

}  // namespace splitplan
