// Identifies the plans that differ only in their constants.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Hashes the operators, functions, column references, tables and views of `plan`. Ignores its constants, the lengths
/// of its lists of constants, and the rows of its uploads. It is for estimates: different shapes can collide.
uint64_t HashPlanShape(duckdb::LogicalOperator& plan);

}  // namespace splitplan
