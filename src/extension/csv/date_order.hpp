// DuckDB's sniffer silently picks one reading of a date such as 02/01/2026.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Throws INVALID_INPUT if `plan` reads CSV dates whose format was detected, and the column also fits another order of
/// day, month and year.
void RejectAmbiguousDates(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
