// The lists of positions through which joins, filters and sorts drop columns of their children.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

using ProjectionMap = duckdb::vector<duckdb::idx_t>;

/// Returns nullptr if `node` cannot drop columns of child `child_index`. An empty map keeps every column.
ProjectionMap* FindProjectionMap(duckdb::LogicalOperator& node, size_t child_index);

/// Returns the position in `available` of each of `selected`.
ProjectionMap MakeProjectionMap(const BindingList& available, const BindingList& selected);

/// Makes `plan` output exactly `columns`, which keep their bindings. Adds no operator if it already does.
void SelectOutputColumns(OperatorPointer& plan, const BindingList& columns);

}  // namespace splitplan
