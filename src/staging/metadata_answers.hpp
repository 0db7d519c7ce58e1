// Uses the row counts and exact bounds of segments in place of their rows. Both functions assume that every row of a
// segment is live.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Replaces each ungrouped aggregate of an unfiltered table by constants, if the segments' statistics determine all of
/// its `count`, `min` and `max` calls.
void AnswerAggregatesFromMetadata(StageBuilder& builder, OperatorPointer& plan);

/// Restricts the first sort key of each top-n of an unfiltered table to a range that is known to hold enough rows.
void RestrictTopNScans(StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::staging
