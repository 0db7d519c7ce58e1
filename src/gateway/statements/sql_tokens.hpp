// The tokens of SQL text, as DuckDB's lexer finds them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace splitplan {

struct SqlToken {
    /// Compares with the lower-case keyword or the operator `expected`.
    [[nodiscard]] bool Matches(std::string_view expected) const;
    /// Removes quotes. An unquoted word becomes lower case, unless `keeps_case` is set.
    [[nodiscard]] std::string GetValue(bool keeps_case = false) const;

    std::string_view text;
};

/// The tokens point into `sql`. Throws a syntax error for an unterminated string or comment.
std::vector<SqlToken> TokenizeSql(const std::string& sql);

/// Returns the text from the first of `tokens` to the last, with the comments between them.
std::string_view GetTokenRangeText(std::span<const SqlToken> tokens);

/// Reads tokens in order. The methods that do not return a bool throw a syntax error.
class TokenReader {
public:
    explicit TokenReader(std::span<const SqlToken> tokens) : tokens_(tokens) {}

    [[nodiscard]] std::span<const SqlToken> GetRemainder() const { return tokens_; }
    /// Consumes the next tokens if they match `words`, which are separated by spaces.
    bool TryRead(std::string_view words);
    bool TryReadAny(std::initializer_list<std::string_view> alternatives);
    const SqlToken& ReadToken();
    void Require(std::string_view words);
    void RequireEnd() const;
    [[noreturn]] void ThrowSyntaxError() const;

private:
    std::span<const SqlToken> tokens_;
};

}  // namespace splitplan
