// Keeps the values of local columns on the client unless a remote operator computes on them.
#pragma once

#include "planner/placement/remote_fragment.hpp"
#include "planner/plan_builder.hpp"

namespace splitplan {

/// Sets the exposure of every uploaded column and the opaque source of every downloaded one, and rewrites
/// `fragment.plan` to read ids instead of the opaque columns.
void AssignOpaqueIds(duckdb::ClientContext& context, RemoteFragment& fragment);

/// Returns true for IS NULL and IS NOT NULL, which can read ids.
bool IsNullTest(const duckdb::Expression& expression);

/// Returns true if two values of `type` compare equal only when their bytes are equal.
bool HasBinaryEquality(const duckdb::LogicalType& type);

/// Returns the columns of the local inputs that `fragment`, as it is now, would upload as join keys.
BindingList ListUploadedJoinKeys(const RemoteFragment& fragment);

}  // namespace splitplan
