// Proves that an expression succeeds on every row, so that it can be evaluated before a join discards some of them.
#pragma once

#include "planner/stage_planner.hpp"

namespace splitplan::staging {

/// `expression` reads the output of `input`. Arithmetic is accepted if the ranges of its columns rule out an overflow.
bool IsInfallible(const StagePlannerOptions& options, duckdb::LogicalOperator& input, duckdb::Expression& expression);

}  // namespace splitplan::staging
