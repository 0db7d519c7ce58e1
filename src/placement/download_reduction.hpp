// Semi-join reduction: applies a join's keys in the cluster when a client operator precedes the join.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "placement/site_assignment.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns true for a table function that reads the rows of another operator, and therefore runs on the client.
bool IsLateralCall(const duckdb::LogicalOperator& node);

/// Returns true if `plan` has a lateral call or calls a client-only function.
bool CallsClientFunction(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// Returns true unless `predicate` is known to succeed on every row.
bool NeedsTry(duckdb::Expression& predicate);

/// Returns true if `predicate` needs no ENUM labels, and TRY is known to catch all its errors. TRY does not catch that
/// of an unknown time zone or date part, for example.
bool IsSafeToPushDown(const duckdb::Expression& predicate);

/// Where a join drops the unmatched rows of a side that contains a download, adds a semi-join with a copy of the other
/// side below that download. Repeats there the predicates on remote columns that follow a lateral call, or a
/// lateral join with a client-only function unless `has_label_constants` (constants can derive from ENUM labels).
void ReduceDownloads(duckdb::Binder& binder, OperatorPointer& plan, bool has_label_constants);

/// Returns the downloads in the child `child_index` of `node` below which ReduceDownloads has repeated the whole
/// condition of `node`. `sites` are those of `plan`, which contains `node`.
std::vector<const duckdb::LogicalOperator*> ListReducedDownloads(duckdb::Binder& binder, duckdb::LogicalOperator& plan,
                                                                 const SiteAssignment& sites,
                                                                 duckdb::LogicalOperator& node, size_t child_index,
                                                                 bool has_label_constants);

}  // namespace splitplan
