// Lets a LIMIT end a scan early although an outer join preserves the rows of an upload.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// If `plan` is such a join below projections, rewrites it so that only its first `row_limit` rows remain valid.
///
/// The join reads at most `row_limit` matching rows of its distributed side, and outputs its matches first. If there
/// are that many, they fill the limit. If there are fewer, all were read, so the unmatched rows are right as well.
void LimitOuterJoinInput(StageBuilder& builder, OperatorPointer& plan, uint64_t row_limit);

OperatorPointer MakeLimit(uint64_t row_limit);

}  // namespace splitplan::staging
