// Carries key filters from the readers of a materialized CTE to the scans of its definition.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Adds a key filter from a small upload to the scans of a CTE's definition, if the joins above each of its readers
/// imply that filter for the same column.
void FilterSharedCtes(StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::staging
