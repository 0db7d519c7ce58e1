// The operators and functions that a remote plan can contain. None reads files, the environment or session state.
#pragma once

#include <duckdb/common/enums/logical_operator_type.hpp>

#include <string_view>

namespace splitplan {

bool IsAllowedOperator(duckdb::LogicalOperatorType type);

/// `name` is a scalar or aggregate function of the system catalog.
bool IsAllowedFunction(std::string_view name);

}  // namespace splitplan
