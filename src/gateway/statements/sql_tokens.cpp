#include "gateway/statements/sql_tokens.hpp"

#include <duckdb/parser/parser.hpp>

#include <ranges>

#include "gateway/protocol/sql_error.hpp"

namespace splitplan {
namespace {

bool IsQuote(char character) { return character == '\'' || character == '"'; }

/// `text` extends to the next token. DuckDB reports only where a token starts.
size_t GetTokenLength(std::string_view text, duckdb::SimplifiedTokenType type) {
    if (text.starts_with('"')) {
        size_t end = 0;
        while (end < text.size() && text[end] == '"') {
            end = std::min(text.find('"', end + 1), text.size() - 1) + 1;
        }
        return end;
    }
    if (type == duckdb::SimplifiedTokenType::SIMPLIFIED_TOKEN_STRING_CONSTANT) {
        return text.find_last_not_of(" \t\n\r\f") + 1;  // It can include a comment.
    }
    return std::min({text.find_first_of(" \t\n\r\f", 1), text.find("--", 1), text.find("/*", 1), text.size()});
}

}  // namespace

bool SqlToken::Matches(std::string_view expected) const {
    return duckdb::StringUtil::CIEquals(text.data(), text.size(), expected.data(), expected.size());
}

std::string SqlToken::GetValue(bool keeps_case) const {
    const bool has_escapes = text.starts_with("E'") || text.starts_with("e'");
    const std::string_view quoted = text.substr(has_escapes ? 1 : 0);
    if (quoted.empty() || !IsQuote(quoted[0])) {
        return keeps_case ? std::string(text) : duckdb::StringUtil::Lower(std::string(text));
    }
    std::string value;
    for (size_t offset = 1; offset + 1 < quoted.size(); ++offset) {
        if (quoted[offset] == quoted[0] && quoted[offset + 1] != quoted[0]) {
            break;
        }
        offset += quoted[offset] == quoted[0] ? 1 : 0;
        const bool is_escape = has_escapes && quoted[offset] == '\\';
        const char character = quoted[is_escape ? ++offset : offset];
        value += is_escape && character == 't' ? '\t' : is_escape && character == 'n' ? '\n' : character;
    }
    return value;
}

std::vector<SqlToken> TokenizeSql(const std::string& sql) {
    // DuckDB's lexer stops without a report at an error, and then does not reach the appended token.
    auto starts = duckdb::Parser::Tokenize(sql + "\n;");
    if (starts.empty() || starts.back().start != sql.size() + 1) {
        duckdb::Parser().ParseQuery(sql);
        throw SqlError(sqlstate::kSyntaxError, "the SQL text has a malformed token");
    }
    starts.pop_back();
    std::vector<SqlToken> tokens;
    for (size_t index = 0; index < starts.size(); ++index) {
        const size_t end = index + 1 < starts.size() ? starts[index + 1].start : sql.size();
        const auto text = std::string_view(sql).substr(starts[index].start, end - starts[index].start);
        tokens.push_back({text.substr(0, GetTokenLength(text, starts[index].type))});
    }
    return tokens;
}

std::string_view GetTokenRangeText(std::span<const SqlToken> tokens) {
    return tokens.empty() ? "" : std::string_view(tokens.front().text.begin(), tokens.back().text.end());
}

bool TokenReader::TryRead(std::string_view words) {
    size_t count = 0;
    for (const auto word : std::views::split(words, ' ')) {
        if (count == tokens_.size() || !tokens_[count].Matches({word.begin(), word.end()})) {
            return false;
        }
        ++count;
    }
    tokens_ = tokens_.subspan(count);
    return true;
}

bool TokenReader::TryReadAny(std::initializer_list<std::string_view> alternatives) {
    return std::ranges::any_of(alternatives, [&](std::string_view words) { return TryRead(words); });
}

const SqlToken& TokenReader::ReadToken() {
    if (tokens_.empty()) {
        ThrowSyntaxError();
    }
    return std::exchange(tokens_, tokens_.subspan(1)).front();
}

void TokenReader::Require(std::string_view words) {
    if (!TryRead(words)) {
        ThrowSyntaxError();
    }
}

void TokenReader::RequireEnd() const {
    if (!tokens_.empty()) {
        ThrowSyntaxError();
    }
}

void TokenReader::ThrowSyntaxError() const {
    if (tokens_.empty()) {
        throw SqlError(sqlstate::kSyntaxError, "syntax error at end of input");
    }
    throw SqlError(sqlstate::kSyntaxError, "syntax error or unsupported clause at or near \"{}\"", tokens_[0].text);
}

}  // namespace splitplan
