#include "gateway/types/numeric_format.hpp"

#include <duckdb/common/types/decimal.hpp>

#include <charconv>

namespace splitplan {
namespace {

/// The binary format has digits of base 10,000, of which the first has the place value 10,000 ^ weight.
constexpr int64_t kDecimalsPerDigit = 4;
constexpr uint16_t kNegativeSign = 0x4000;
constexpr uint16_t kNanSign = 0xC000;
constexpr uint16_t kInfinitySign = 0xD000;
constexpr uint16_t kNegativeInfinitySign = 0xF000;

}  // namespace

void AppendBinaryNumeric(std::string_view text, std::string& output) {
    const bool is_negative = text.starts_with('-');
    text.remove_prefix(is_negative ? 1 : 0);
    const auto point_offset = static_cast<int64_t>(std::min(text.find('.'), text.size()));
    const int64_t scale = std::max<int64_t>(std::ssize(text) - point_offset - 1, 0);
    const auto get_digit = [&](int64_t weight) {
        int digit = 0;
        for (int64_t exponent = (weight + 1) * kDecimalsPerDigit - 1; exponent >= weight * kDecimalsPerDigit;
             --exponent) {
            const int64_t offset = point_offset - exponent - (exponent >= 0 ? 1 : 0);
            digit = (digit * 10) + (offset >= 0 && offset < std::ssize(text) ? text[offset] - '0' : 0);
        }
        return static_cast<int16_t>(digit);
    };
    int64_t first_weight = point_offset / kDecimalsPerDigit;
    int64_t last_weight = -((scale + kDecimalsPerDigit - 1) / kDecimalsPerDigit);
    if (first_weight >= INT16_MAX) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "a number has {} digits; cast it to VARCHAR", point_offset);
    }
    while (first_weight >= last_weight && get_digit(first_weight) == 0) {
        --first_weight;
    }
    while (first_weight >= last_weight && get_digit(last_weight) == 0) {
        ++last_weight;
    }
    AppendInteger(static_cast<int16_t>(first_weight - last_weight + 1), output);
    AppendInteger(static_cast<int16_t>(first_weight >= last_weight ? first_weight : 0), output);
    AppendInteger<uint16_t>(is_negative ? kNegativeSign : 0, output);
    AppendInteger(static_cast<int16_t>(scale), output);
    for (int64_t weight = first_weight; weight >= last_weight; --weight) {
        AppendInteger(get_digit(weight), output);
    }
}

std::string ReadBinaryNumeric(ByteReader& reader) {
    const int64_t digit_count = reader.ReadInteger<uint16_t>();
    const int64_t weight = reader.ReadInteger<int16_t>();
    const auto sign = reader.ReadInteger<uint16_t>();
    const int64_t scale = reader.ReadInteger<uint16_t>();
    if (sign == kNanSign || sign == kInfinitySign || sign == kNegativeInfinitySign) {
        return sign == kNanSign ? "NaN" : sign == kInfinitySign ? "Infinity" : "-Infinity";
    }
    std::string decimals = "0";
    for (int64_t index = 0; index < digit_count; ++index) {
        const auto digit = reader.ReadInteger<uint16_t>();
        if (digit > 9999 || (sign != 0 && sign != kNegativeSign)) {
            throw SqlError(sqlstate::kProtocolViolation, "a numeric has digit={} and sign={}", digit, sign);
        }
        decimals += std::format("{:04}", digit);
    }
    // Gives the text the scale of the value, unless that would change the value or exceed every DECIMAL.
    int64_t exponent = (weight + 1 - digit_count) * kDecimalsPerDigit;
    for (; exponent < -scale && decimals.size() > 1 && decimals.back() == '0'; ++exponent) {
        decimals.pop_back();
    }
    for (; exponent > -scale && std::abs(exponent) <= duckdb::Decimal::MAX_WIDTH_DECIMAL; --exponent) {
        decimals += '0';
    }
    return std::format("{}{}e{}", sign == kNegativeSign ? "-" : "", decimals, exponent);
}

duckdb::Value ParseNumeric(std::string_view text) {
    constexpr int64_t kMaxWidth = duckdb::Decimal::MAX_WIDTH_DECIMAL;
    const auto parse_double = [&] {
        return duckdb::Value(std::string(text)).DefaultCastAs(duckdb::LogicalType::DOUBLE);
    };
    const size_t exponent_offset = std::min(text.find_first_of("eE"), text.size());
    int16_t exponent = 0;
    if (exponent_offset < text.size()) {
        const char* start = text.data() + exponent_offset + (text.substr(exponent_offset + 1).starts_with('+') ? 2 : 1);
        if (const auto [end, error] = std::from_chars(start, text.end(), exponent);
            error != std::errc() || end != text.end()) {
            return parse_double();
        }
    }
    const std::string sign = text.starts_with('-') ? "-" : "";
    std::string decimals(
        text.substr(0, exponent_offset).substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0));
    int64_t scale = -exponent;
    if (const size_t point_offset = decimals.find('.'); point_offset != std::string::npos) {
        scale += static_cast<int64_t>(decimals.erase(point_offset, 1).size() - point_offset);
    }
    if (decimals.empty() || decimals.find_first_not_of("0123456789") != std::string::npos || scale < -kMaxWidth) {
        return parse_double();
    }
    decimals.append(std::max<int64_t>(-scale, 0), '0').erase(0, decimals.find_first_not_of('0'));
    scale = decimals.empty() ? std::clamp<int64_t>(scale, 0, kMaxWidth) : std::max<int64_t>(scale, 0);
    for (; scale > 0 && std::max(std::ssize(decimals), scale) > kMaxWidth && decimals.back() == '0'; --scale) {
        decimals.pop_back();
    }
    const int64_t width = std::max({std::ssize(decimals), scale, int64_t{1}});
    if (width <= kMaxWidth) {
        decimals.insert(0, width + 1 - decimals.size(), '0');
        decimals.insert(decimals.size() - scale, scale > 0 ? "." : "");
        return duckdb::Value(sign + decimals).DefaultCastAs(duckdb::LogicalType::DECIMAL(width, scale));
    }
    for (const auto type : {duckdb::LogicalTypeId::HUGEINT, duckdb::LogicalTypeId::UHUGEINT}) {
        if (duckdb::Value value(sign + decimals); scale == 0 && value.DefaultTryCastAs(type)) {
            return value;
        }
    }
    return parse_double();
}

}  // namespace splitplan
