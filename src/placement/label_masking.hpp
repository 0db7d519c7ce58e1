// Serializes a plan with placeholders for the ENUM labels that the cluster does not need.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <string>

namespace splitplan {

using LabelSet = absl::flat_hash_set<std::string>;
/// Returns the strings that a plan can convert from or to an ENUM.
using LabelCollector = std::function<LabelSet()>;

/// Like SerializePlan, but replaces each label that `collect_labels` does not return with a placeholder. The
/// replacement is injective and the same in every type, so codes, their order, type equality and casts between ENUMs
/// are unchanged, and batches need no conversion. Calls `collect_labels` once, and only if `plan` contains an ENUM.
std::string SerializeWithMaskedLabels(duckdb::LogicalOperator& plan, const LabelCollector& collect_labels);

}  // namespace splitplan
