// What view matching needs from the coordinator, and what it reports.
#pragma once

#include "plan/plan_leaves.hpp"
#include "plan/plan_redaction.hpp"
#include "views/view_definition.hpp"

namespace splitplan::views {

struct AvailableView {
    std::string name;
    proto::TableSchema schema;                         ///< Of its parts. The table_id is the view's id.
    std::shared_ptr<const ViewDefinition> definition;  ///< Null if the view is unusable.
    std::string unusable_reason;
};

using ViewDecisions = google::protobuf::RepeatedPtrField<proto::ViewDecision>;

/// All fields are optional.
struct ViewOptions {
    /// Returns the views of a base table in the snapshot that `scan` reads.
    std::function<std::vector<AvailableView>(const proto::StageScan& scan)> list_views;
    /// Returns the greatest absolute value in a numeric column of an upload, or infinity if it has a NaN.
    std::function<std::optional<double>(const LogicalInput& input, size_t column_index)> measure_upload;
    /// Receives one entry for each view of each scan.
    ViewDecisions* decisions = nullptr;
    /// Receives one entry for each scan that a new view could answer, whether or not its table has views.
    std::vector<RedactedShape>* shapes = nullptr;
};

}  // namespace splitplan::views
