// Quoting for users' text in generated SQL.
#pragma once

#include <duckdb/parser/keyword_helper.hpp>

#include <string>

namespace splitplan {

inline std::string QuoteSqlString(const std::string& text) { return duckdb::KeywordHelper::WriteQuoted(text, '\''); }

inline std::string QuoteSqlIdentifier(const std::string& name) { return duckdb::KeywordHelper::WriteQuoted(name, '"'); }

}  // namespace splitplan
