// Avoids the pairs of a join of which only the nearest one counts, as in
// `(SELECT ... FROM events WHERE time >= outer.time ORDER BY time LIMIT 1)`.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Turns an inner join with one inequality into an ASOF join, if a filter keeps only the first row_number of each
/// partition, the partitions depend only on one side, and the order is by the distance of the other side's operand.
/// The window and the filter stay.
void JoinNearestRows(StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::staging
