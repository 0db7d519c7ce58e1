// Physical operators that compute GROUP BY and DISTINCT with a GroupTable.
#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>

namespace splitplan {

/// Replaces the hash aggregates of `plan` for which a GroupTable is faster or bounds memory. The plan must then run
/// on one thread. `is_partial` is that of its proto::Stage.
void ReplaceHashAggregates(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan, bool is_partial,
                           const std::function<void()>& yield_cpu);

}  // namespace splitplan
