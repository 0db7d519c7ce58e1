// Decides which operators and functions of a client's plan the cluster can run.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <string>

namespace splitplan {

/// Returns the name of a function in `expression` that the cluster lacks or that reads the client's session state.
std::optional<std::string> FindClientOnlyFunction(duckdb::ClientContext& context, duckdb::Expression& expression);

/// Returns why `node` must run on the client, or nullopt if the cluster can run it. Ignores its children.
std::optional<std::string> FindLocalReason(duckdb::ClientContext& context, duckdb::LogicalOperator& node);

}  // namespace splitplan
