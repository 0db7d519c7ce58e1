// Enforces splitplan_upload_policy.
#pragma once

#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Throws UPLOAD_POLICY_VIOLATION if the connection's policy forbids an upload of `fragment`.
void CheckUploadPolicy(duckdb::ClientContext& context, const RemoteFragment& fragment);

}  // namespace splitplan
