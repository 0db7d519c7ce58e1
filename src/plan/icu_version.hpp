// Identifies the collation and time zone rules of a DuckDB instance, which vary between builds of one DuckDB version.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <string>

#include "plan/plan_codec.hpp"

namespace splitplan {

/// Returns a checksum of the instance's sort keys, followed by the time zone data's version if ICU is a shared library.
/// Returns an empty string if the icu extension is not loaded. Requires an active transaction. Thread-safe.
std::string GetIcuVersion(duckdb::ClientContext& context);

/// Returns false if no expression of `plan` can call ICU.
bool DependsOnIcu(duckdb::LogicalOperator& plan, const PlanSettings& settings);

}  // namespace splitplan
