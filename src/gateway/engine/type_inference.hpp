// Finds the types of a statement's parameters and columns without running it.
#pragma once

#include <duckdb/main/client_context.hpp>

#include <optional>

namespace splitplan {

struct ResultColumns {
    duckdb::vector<std::string> names;
    duckdb::vector<duckdb::LogicalType> types;
};

struct ParameterDescription {
    duckdb::LogicalType type = duckdb::LogicalTypeId::SQLNULL;  ///< SQLNULL if it is not known.
    std::optional<duckdb::Value> value;
};

struct QueryDescription {
    std::vector<ParameterDescription> parameters;  ///< That of $n has the index n - 1.
    std::optional<ResultColumns> columns;
};

/// Gives each parameter of `query` that has neither a type nor a value the type that its context implies. Where DuckDB
/// infers none, that is the first of text, a number and a timestamp with which `query` binds. Text that the
/// query converts takes the type of that conversion.
QueryDescription InferTypes(duckdb::ClientContext& context, const duckdb::SQLStatement& query,
                            const std::vector<ParameterDescription>& parameters);

/// `identifier` is the n of $n.
inline size_t GetParameterIndex(const std::string& identifier) { return std::stoul(identifier) - 1; }

}  // namespace splitplan
