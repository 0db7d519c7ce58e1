// Sorts the input of aggregates such as `string_agg(x ORDER BY y)` once. DuckDB would buffer each group separately.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// ReplaceHashAggregates must be applied afterwards, because its operators add the rows of a group in order.
void SortAggregateInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
