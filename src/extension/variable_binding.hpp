// Keeps DuckDB 1.4.3's binder from merging aggregates of variables or parameters that compare equal but differ.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_parameter_data.hpp>

namespace splitplan {

using ParameterValues = duckdb::case_insensitive_map_t<duckdb::BoundParameterData>;

/// Makes `getvariable` bind a value that holds an interval or a signed zero as a cast of its text, like a literal. As
/// constants, 1 month would be equal to 30 days, and 0.0 to -0.0.
void CorrectVariableBinding(duckdb::ExtensionLoader& loader);

/// Does the same for those `parameters` of a prepared statement that equal another one. Returns true if it has changed
/// one, which requires a rebind.
bool SeparateEqualParameters(duckdb::optional_ptr<ParameterValues> parameters);

}  // namespace splitplan
