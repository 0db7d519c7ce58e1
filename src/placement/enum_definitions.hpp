// CREATE TYPE ... AS ENUM (SELECT ...), which PIVOT also uses, runs on the client and ignores repeated values.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Makes the cluster remove the repeated values from the query of such a statement. If that query is sorted, each value
/// keeps the position of its first row. Leaves a query unchanged if that could reorder its values or upload more.
void DeduplicateEnumDefinitions(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan
