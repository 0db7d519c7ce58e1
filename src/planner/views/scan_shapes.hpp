// Records which view would answer each scan, for the query history.
#pragma once

#include "planner/plan_redaction.hpp"
#include "planner/staging/stage_builder.hpp"

namespace splitplan::views {

/// Fills ViewOptions::shapes. Requires the ranges, row counts and key filters of the scans.
void RecordScanShapes(staging::StageBuilder& builder, OperatorPointer& plan);

/// Returns the shape whose smallest view is `view`, if there is one.
std::optional<proto::ScanShape> FindViewShape(const ViewDefinition& view, const proto::TableSchema& table);

}  // namespace splitplan::views
