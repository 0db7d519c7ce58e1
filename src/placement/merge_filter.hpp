// MERGE and INSERT OR IGNORE run on the client, and receive every joined row whether or not a WHEN clause acts on it.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Inserts a filter below each MERGE of remote rows that drops those on which no clause can act. Without
/// `can_upload_values`, it reads no value of a local column, so it adds nothing to an upload.
void FilterMergeInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, bool can_upload_values);

}  // namespace splitplan
