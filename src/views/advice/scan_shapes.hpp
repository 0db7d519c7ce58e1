// Records which view would answer each scan, for the query history.
#pragma once

#include "plan/plan_redaction.hpp"
#include "staging/stage_builder.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

/// Fills ViewOptions::shapes. Requires the ranges, row counts and key filters of the scans.
void RecordScanShapes(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan);

/// Adds `view_id` to the first of `shapes`.
void RecordViewUse(std::vector<RedactedShape>& shapes, uint64_t view_id);

/// Adds the views that `plan` reads to the first of ViewOptions::shapes.
void RecordViewUses(const ViewOptions& options, OperatorPointer& plan);

/// Returns the shape whose smallest view is `view`, if there is one.
std::optional<proto::ScanShape> FindViewShape(const ViewDefinition& view, const proto::TableSchema& table);

}  // namespace splitplan::views
