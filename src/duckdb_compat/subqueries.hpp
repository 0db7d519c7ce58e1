// Corrects the plans that DuckDB 1.4.3's binder makes of subqueries.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// The binder converts the column of an IN, ANY or ALL subquery, and the default of lead and lag, to TIMESTAMPTZ in
/// UTC. This binds such casts again with the session's time zone, as deserialization does.
void RebindTimeZoneCasts(const PassContext& context, OperatorPointer& plan);

/// A correlated aggregate of no rows is NULL unless it is `count`. This restores the 0 of the other functions that have
/// it.
void RestoreEmptyAggregates(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
