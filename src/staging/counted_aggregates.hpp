// Computes percentiles, `mode`, `histogram` and `approx_top_k` from the count of each value. DuckDB's own states of
// these hold every value of a group in one task's memory. The counts merge, and the windows over them can spill.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns true if the result of `call` follows from the counts of the values of its first argument.
bool IsComputableFromCounts(const duckdb::BoundAggregateExpression& call);

/// The operators above rows that each have a value and a count, which can be 0. A value can have several rows.
struct CountOperators {
    duckdb::LogicalWindow& window;
    const duckdb::LogicalAggregate& merge;  ///< Only its groups and table indexes are read.
    ExpressionList& merge_aggregates;
};

/// Adds the functions that `call` needs to `operators`, and returns its result as an expression of `merge_aggregates`.
ExpressionPointer ComputeFromCounts(duckdb::ClientContext& context, const duckdb::BoundAggregateExpression& call,
                                    const duckdb::Expression& value, const duckdb::Expression& count,
                                    CountOperators operators);

/// Adds the columns of `window` to `rows`, after the exchanges that they need.
Fragment ApplyCountWindows(StageBuilder& builder, duckdb::LogicalWindow& window, Fragment rows,
                           const PartialMerger& merger);

}  // namespace splitplan::staging
