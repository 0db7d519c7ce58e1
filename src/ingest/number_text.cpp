#include "ingest/number_text.hpp"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <charconv>
#include <cmath>

#include "ingest/sql_function.hpp"

namespace splitplan {
namespace {

int64_t CountDecimalPlaces(duckdb::string_t text) {
    const std::string_view literal(text.GetData(), text.GetSize());
    int64_t fraction_digit_count = 0;
    int64_t trailing_zero_count = 0;
    int32_t exponent = 0;
    bool is_in_fraction = false;
    bool is_zero = true;
    for (size_t index = 0; index < literal.size(); ++index) {
        const char character = literal[index];
        if (absl::ascii_isdigit(character)) {
            fraction_digit_count += is_in_fraction ? 1 : 0;
            trailing_zero_count = character == '0' ? trailing_zero_count + 1 : 0;
            is_zero &= character == '0';
        } else if (character == '.') {
            is_in_fraction = true;
        } else if (absl::ascii_tolower(character) == 'e' && absl::SimpleAtoi(literal.substr(index + 1), &exponent)) {
            break;
        }
    }
    return is_zero ? 0 : fraction_digit_count - trailing_zero_count - exponent;
}

bool IsIdentifierText(duckdb::string_t text) {
    std::string_view literal(text.GetData(), text.GetSize());
    // Letters and '_' sort after the digits; spaces and signs sort before them.
    if (literal.empty() || (literal[0] > '0' && std::ranges::max(literal) <= '9')) {
        return false;
    }
    literal = absl::StripAsciiWhitespace(literal);
    const bool has_plus_sign = literal.starts_with('+');
    literal.remove_prefix(has_plus_sign || literal.starts_with('-') ? 1 : 0);
    const size_t digit_count =
        std::ranges::find_if(literal, [](char character) { return !absl::ascii_isdigit(character); }) - literal.begin();
    const std::string_view suffix = literal.substr(digit_count);
    if (digit_count > 1 && literal[0] == '0') {
        return true;
    }
    if (suffix.size() < 2) {
        return has_plus_sign;
    }
    if (digit_count > 0 && absl::ascii_isalpha(suffix[0]) && absl::ascii_isalnum(suffix[1])) {
        // Of the exponents without a sign or a point, programs print only the form "1e20".
        return digit_count > 1 || suffix[0] != 'e';
    }
    return suffix.find('_') != std::string_view::npos;
}

using Digits = absl::InlinedVector<char, 40>;

Digits ExtractSignificantDigits(std::string_view literal) {
    Digits digits;
    for (const char character : literal) {
        if (character == 'e' || character == 'E') {
            break;
        }
        if (absl::ascii_isdigit(character) && (character != '0' || !digits.empty())) {
            digits.push_back(character);
        }
    }
    while (!digits.empty() && digits.back() == '0') {
        digits.pop_back();
    }
    return digits;
}

template <typename Float>
bool PrintsAsText(Float number, duckdb::string_t text) {
    if (text.GetSize() <= std::numeric_limits<Float>::digits10 && std::isnormal(number)) {
        return true;
    }
    const std::string_view literal(text.GetData(), text.GetSize());
    std::array<char, 128> buffer{};
    if (literal == std::string_view(buffer.begin(), std::to_chars(buffer.begin(), buffer.end(), number).ptr)) {
        return true;
    }
    const Digits digits = ExtractSignificantDigits(literal);
    const auto prints_digits = [&](auto... precision) {
        const auto [end, error] =
            std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::scientific, precision...);
        return error == std::errc() && ExtractSignificantDigits({buffer.begin(), end}) == digits;
    };
    return prints_digits() || prints_digits(static_cast<int>(digits.size()) - 1);
}

}  // namespace

void RegisterNumberTextFunctions(IngestSession& session) {
    using enum duckdb::LogicalTypeId;
    RegisterSqlFunction<CountDecimalPlaces>(session, "count_decimal_places", {VARCHAR}, BIGINT);
    RegisterSqlFunction<IsIdentifierText>(session, "is_identifier_text", {VARCHAR}, BOOLEAN);
    RegisterSqlFunction<PrintsAsText<float>>(session, "prints_as_float", {FLOAT, VARCHAR}, BOOLEAN);
    RegisterSqlFunction<PrintsAsText<double>>(session, "prints_as_double", {DOUBLE, VARCHAR}, BOOLEAN);
}

}  // namespace splitplan
