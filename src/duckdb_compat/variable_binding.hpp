// Keeps DuckDB 1.4.3's binder from merging aggregates of variables or parameters that compare equal but differ.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_parameter_data.hpp>

namespace splitplan {

using ParameterValues = duckdb::case_insensitive_map_t<duckdb::BoundParameterData>;

/// Returns false only if `value` equals no value with another text, as 1 month equals 30 days, and 0.0 equals -0.0.
bool CanEqualOtherValue(const duckdb::Value& value);

/// Makes `getvariable` bind such a value as an expression that also holds its text.
void CorrectVariableBinding(duckdb::ExtensionLoader& loader);

/// Adds their text to those `parameters` that equal another one. Returns true if it has changed
/// one, which requires a rebind.
bool SeparateEqualParameters(duckdb::optional_ptr<ParameterValues> parameters);

}  // namespace splitplan
