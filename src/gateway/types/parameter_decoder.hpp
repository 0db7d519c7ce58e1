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

/// Returns the length of the suffix such as "+02" or " -03:30" of a date or time, or 0 if `text` is no such value.
size_t GetZoneOffsetLength(std::string_view text);

}  // namespace splitplan
