// Size estimates for choosing exchanges. They affect cost only, and err toward large sizes, which lead to shuffles.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

double EstimateRowCount(const StageBuilder& builder, duckdb::LogicalOperator& plan);

/// Estimates the number of distinct values of `keys`, which are expressions over the output of `plan`.
double EstimateGroupCount(const StageBuilder& builder, duckdb::LogicalOperator& plan, const ExpressionList& keys);

double EstimateRowBytes(const duckdb::vector<duckdb::LogicalType>& types);

}  // namespace splitplan::staging
