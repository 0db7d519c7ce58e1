// Reads an encoded upload in a plan that runs on the client.
#pragma once

#include "extension/client/remote_query.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {

/// Returns a replacement for `input` that decodes one batch of `upload` at a time on each thread.
duckdb::unique_ptr<duckdb::LogicalOperator> MakeUploadScan(const LogicalInput& input, SharedUpload upload);

}  // namespace splitplan
