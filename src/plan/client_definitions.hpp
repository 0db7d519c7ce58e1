// Detects the functions and casts that the client has added or replaced. A serialized plan holds only their names and
// types, so the cluster would bind its built-in definition instead.
#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/function/function.hpp>
#include <duckdb/planner/expression.hpp>

namespace splitplan {

/// Returns nullptr unless `expression` calls a scalar or aggregate function.
const duckdb::BaseScalarFunction* FindCalledFunction(const duckdb::Expression& expression);

/// Looks up a function of the system catalog without autoloading an extension.
duckdb::optional_ptr<duckdb::CatalogEntry> FindSystemFunction(duckdb::ClientContext& context, const std::string& name);

/// Returns true if the cluster has every overload of the client's function `name`.
bool IsBuiltInFunction(duckdb::ClientContext& context, const std::string& name);

/// Returns true if the cluster has the client's cast from `source` to `target`, and those of their child types.
bool IsBuiltInCast(duckdb::ClientContext& context, const duckdb::LogicalType& source,
                   const duckdb::LogicalType& target);

/// Returns the binder of the casts for which none is registered.
duckdb::BindCastFunction& GetDefaultCastBinder(duckdb::CastFunctionSet& casts);

}  // namespace splitplan
