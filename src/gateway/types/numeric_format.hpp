// The formats of PostgreSQL's type numeric.
#pragma once

#include <duckdb/common/types/value.hpp>

#include "gateway/protocol/bytes.hpp"

namespace splitplan {

/// `text` has digits, and optionally a minus sign and a decimal point.
void AppendBinaryNumeric(std::string_view text, std::string& output);

/// Returns text for ParseNumeric.
std::string ReadBinaryNumeric(ByteReader& reader);

/// Returns a DECIMAL with the scale of `text`, which can have an exponent. A number with over 38 digits gets the type
/// that it has as a literal.
duckdb::Value ParseNumeric(std::string_view text);

}  // namespace splitplan
