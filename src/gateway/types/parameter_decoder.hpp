// Converts parameters from PostgreSQL's text and binary formats.
#pragma once

#include <duckdb/common/types/value.hpp>

#include <optional>

#include "gateway/types/wire_types.hpp"

namespace splitplan {

/// Returns the type of the values that DecodeParameter returns, apart from the width and scale of a DECIMAL.
duckdb::LogicalType GetParameterType(ColumnType type);

/// `bytes` is nullopt for NULL. Text of an unknown `type` becomes VARCHAR, which DuckDB converts as it does a literal.
duckdb::Value DecodeParameter(duckdb::ClientContext& context, ColumnType type, bool is_binary,
                              std::optional<std::string_view> bytes);

/// Returns the elements of a one-dimensional array such as {a,"b c",NULL}.
std::vector<std::optional<std::string>> SplitArrayText(std::string_view text);

/// Returns false if the type of a parameter without one must be inferred. As a literal, DuckDB would round a fraction
/// to the scale of a column, apply a zone offset to a TIMESTAMP, misread an array or a bytea, and find no overload for
/// the operand of an arithmetic operator.
bool IsReadCorrectlyAsLiteral(std::string_view text, bool is_operand);

}  // namespace splitplan
