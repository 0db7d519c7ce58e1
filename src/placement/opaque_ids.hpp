// Keeps the values of local columns on the client unless a remote operator computes on them.
#pragma once

#include "placement/remote_fragment.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

/// Sets the exposure of every uploaded column and the opaque source of every downloaded one, and rewrites
/// `fragment.plan` to read ids instead of the opaque columns.
void AssignOpaqueIds(duckdb::ClientContext& context, RemoteFragment& fragment);

/// Returns the columns of the local inputs that `fragment`, as it is now, would upload as join keys.
BindingList ListUploadedJoinKeys(const RemoteFragment& fragment);

}  // namespace splitplan
