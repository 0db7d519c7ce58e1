// The passes that views add to the stage planner.
#pragma once

#include "staging/stage_builder.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

/// Records the shapes of the scans and replaces them by views. For StagePlannerOptions::rewrite_scans.
void RunViewPasses(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::views
