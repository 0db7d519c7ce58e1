// Puts cheap conditions in front of a long disjunction, such as `(a = 1 AND b = 2) OR (a = 3 AND b = 4) OR ...`.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan::staging {

/// For each column that every operand of such a filter equates with a constant, adds the condition that the column has
/// one of those values. A scan tests that with one lookup.
void FactorDisjunctions(duckdb::LogicalOperator& plan);

}  // namespace splitplan::staging
