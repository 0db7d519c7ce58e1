// Attaches key filters to a plan's remote scans. The plan retains its joins.
#pragma once

#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan::pruning {

using KeyFilterPredicate = std::function<bool(LogicalRemoteScan& scan, const proto::KeyFilter& filter)>;

/// Adds the key filters that the joins of `plan` imply, wherever a key's values come from an input.
void DeriveKeyFilters(duckdb::LogicalOperator& plan);

/// Adds the key filters that `join` implies for its child `target_side`, with `source` as its other child.
void AddKeyFilters(duckdb::LogicalOperator& join, size_t target_side, duckdb::LogicalOperator& source);

/// Inverts AddKeyFilters.
/// If `should_remove` is set, the filters that fail it remain.
void RemoveKeyFilters(duckdb::LogicalOperator& join, size_t target_side, duckdb::LogicalOperator& source,
                      const KeyFilterPredicate& should_remove = {});

proto::StageScan DescribeScan(const LogicalRemoteScan& scan);

}  // namespace splitplan::pruning
