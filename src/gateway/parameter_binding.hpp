// Converts the parameters of a Bind message.
#pragma once

#include "gateway/engine/query_runner.hpp"
#include "gateway/protocol/frontend_messages.hpp"

namespace splitplan {

/// An OID of 0 leaves the type unknown.
std::vector<ParameterDescription> DescribeParameterOids(const std::vector<uint32_t>& oids);

/// Text without a type is bound as a literal, unless DuckDB could misread that. Its type is then inferred.
ParameterValues BindParameters(QueryRunner& runner, duckdb::ClientContext& context, const Statement& statement,
                               const std::vector<uint32_t>& oids, const BindMessage& message);

}  // namespace splitplan
