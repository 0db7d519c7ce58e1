// Converts the parameters of a Bind message.
#pragma once

#include <map>

#include "gateway/engine/query_runner.hpp"
#include "gateway/protocol/frontend_messages.hpp"

namespace splitplan {

/// An OID of 0 leaves the type unknown.
std::vector<ParameterDescription> DescribeParameterOids(const std::vector<uint32_t>& oids);

/// By the parameter's index. As in PostgreSQL, a prepared statement keeps them.
using InferredTypes = std::map<size_t, duckdb::LogicalType>;

/// Text without a type is bound as a literal, unless DuckDB could misread that. Its type is then inferred, which takes
/// a round trip for the current schemas.
ParameterValues BindParameters(QueryRunner& runner, duckdb::ClientContext& context, const Statement& statement,
                               const std::vector<uint32_t>& oids, const BindMessage& message,
                               InferredTypes& inferred_types);

}  // namespace splitplan
