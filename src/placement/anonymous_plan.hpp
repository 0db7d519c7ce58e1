// Serializes a remote plan without the names of its expressions.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <string>

#include "placement/label_masking.hpp"

namespace splitplan {

/// Like SerializePlan, but omits aliases and the column names of CTEs, which can hold local values: PIVOT names its
/// columns after data, and an expression that the client computes is named after its SQL text. Masks ENUM labels as
/// SerializeWithMaskedLabels does. Not thread-safe for one `plan`.
std::string SerializeAnonymousPlan(duckdb::LogicalOperator& plan, const LabelCollector& collect_labels);

}  // namespace splitplan
