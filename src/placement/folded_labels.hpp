// Detects ENUM labels that DuckDB turns into constants, which label masking cannot distinguish from literals.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <set>
#include <string>

namespace splitplan {

/// Returns the text of the strings and ENUM values in the constants, IN lists and PIVOT values of `plan`.
std::set<std::string> CollectConstantStrings(duckdb::LogicalOperator& plan);

/// Returns true if a constant of the unoptimized `plan` can derive from ENUM labels: through typeof, a call of
/// enum_range or its relatives, or `PIVOT ... IN` a named ENUM.
bool CanFoldEnumLabels(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// Returns true if `expression` is a constant that holds one of `possible_labels`.
bool IsLabelConstant(const duckdb::Expression& expression, const std::set<std::string>& possible_labels);

/// Returns those of `possible_labels` that the constants of `plan` hold.
std::set<std::string> ListFoldedLabels(duckdb::LogicalOperator& plan, const std::set<std::string>& possible_labels);

}  // namespace splitplan
