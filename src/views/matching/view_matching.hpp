// The pass that replaces scans by materialized views. See docs/view-matching.md.
#pragma once

#include "staging/stage_builder.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

/// Answers each scan from the cheapest view that provably yields the same result, unless the base table is cheaper.
/// Requires the ranges, row counts and key filters of the scans, and derives those of the scans that it adds.
void UseMaterializedViews(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::views
