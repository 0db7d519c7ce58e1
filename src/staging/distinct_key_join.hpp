// Removes the deduplication of correlated columns, which would take a stage and a join index of its own.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// If `node` is an inner join on all columns of the distinct rows of an upload, returns an equivalent semi join with
/// the upload itself, with the same column order. Otherwise returns `node`.
OperatorPointer RewriteJoinToDistinctKeys(StageBuilder& builder, OperatorPointer node);

}  // namespace splitplan::staging
