#include "gateway/types/parameter_decoder.hpp"

#include <duckdb/common/types/blob.hpp>
#include <duckdb/common/types/uuid.hpp>

#include <bit>
#include <charconv>
#include <regex>

#include "gateway/protocol/bytes.hpp"
#include "gateway/types/numeric_format.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using duckdb::Value;

/// Returns the length of the suffix such as "+02" or " -03:30" of a date or time, or 0 if `text` is no such value.
size_t GetZoneOffsetLength(std::string_view text) {
    constexpr size_t kMaxTimeLength = 64;
    static const std::regex kPattern(
        R"((?:\d+-\d\d-\d\d(?= )|(?:\d+-\d\d-\d\d[ T])?\d\d:[\d:.]+)( ?[-+]\d\d(?::?\d\d){0,2}))");
    std::cmatch match;
    return text.size() <= kMaxTimeLength && std::regex_match(text.begin(), text.end(), match, kPattern)
               ? match.length(1)
               : 0;
}

Value DecodeHexBytes(std::string_view digits) {
    std::string bytes;
    for (; !digits.empty(); digits.remove_prefix(2)) {
        uint8_t byte = 0;
        if (digits.size() < 2 || std::from_chars(digits.data(), digits.data() + 2, byte, 16).ptr != digits.data() + 2) {
            throw SqlError(sqlstate::kInvalidTextRepresentation, "a bytea needs two hexadecimal digits for each byte");
        }
        bytes += static_cast<char>(byte);
    }
    return Value::BLOB_RAW(bytes);
}

Value DecodeText(duckdb::ClientContext& context, const WireType& type, std::string_view text) {
    if (type.value_type == LogicalTypeId::DECIMAL) {
        return ParseNumeric(text);
    }
    if (type.value_type == LogicalTypeId::BLOB) {
        if (!text.starts_with("\\x") && text.find('\\') != std::string_view::npos) {
            throw SqlError(sqlstate::kFeatureNotSupported, "a bytea has the escape format; use the hex format");
        }
        return text.starts_with("\\x") ? DecodeHexBytes(text.substr(2)) : Value::BLOB_RAW(std::string(text));
    }
    std::string value(text);
    if (type.category == 'D') {
        const bool is_before_common_era = value.ends_with(" BC");
        value.resize(value.size() - (is_before_common_era ? 3 : 0));
        if (type.value_type != LogicalTypeId::TIMESTAMP_TZ && type.value_type != LogicalTypeId::TIME_TZ) {
            value.resize(value.size() - GetZoneOffsetLength(value));  // PostgreSQL ignores it, and DuckDB applies it.
        }
        value.insert(std::min(value.find(' '), value.size()), is_before_common_era ? " (BC)" : "");
    }
    return Value(value).CastAs(context, type.value_type, /*strict=*/type.category == 'N');
}

/// Inverts AppendShiftedTime.
template <typename Integer>
Integer ReadShiftedTime(ByteReader& reader, Integer epoch) {
    constexpr Integer kInfinity = std::numeric_limits<Integer>::max();
    const auto value = reader.ReadInteger<Integer>();
    if (value != kInfinity && value >= kInfinity - epoch) {
        throw SqlError(sqlstate::kDatetimeFieldOverflow, "the binary date or timestamp {} is out of range", value);
    }
    return value == kInfinity ? value : value < -kInfinity ? -kInfinity : value + epoch;
}

duckdb::dtime_t ReadTime(ByteReader& reader) {
    const auto microseconds = reader.ReadInteger<int64_t>();
    if (microseconds < 0 || microseconds > duckdb::Interval::MICROS_PER_DAY) {
        throw SqlError(sqlstate::kDatetimeFieldOverflow, "the binary time {} is out of range", microseconds);
    }
    return duckdb::dtime_t(microseconds);
}

Value ReadZonedTime(ByteReader& reader) {
    const duckdb::dtime_t time = ReadTime(reader);
    const int64_t seconds_west = reader.ReadInteger<int32_t>();
    if (std::abs(seconds_west) > duckdb::dtime_tz_t::MAX_OFFSET) {
        throw SqlError(sqlstate::kDatetimeFieldOverflow, "the binary zone offset {} is out of range", seconds_west);
    }
    return Value::TIMETZ(duckdb::dtime_tz_t(time, static_cast<int32_t>(-seconds_west)));
}

Value ReadBinaryValue(const WireType& type, ByteReader& reader) {
    switch (type.value_type) {
        case LogicalTypeId::BOOLEAN:
            return Value::BOOLEAN(reader.ReadInteger<uint8_t>() != 0);
        case LogicalTypeId::SMALLINT:
            return Value::SMALLINT(reader.ReadInteger<int16_t>());
        case LogicalTypeId::INTEGER:
            return Value::INTEGER(reader.ReadInteger<int32_t>());
        case LogicalTypeId::BIGINT:
            return Value::BIGINT(type.oid == kOidOid ? reader.ReadInteger<uint32_t>() : reader.ReadInteger<int64_t>());
        case LogicalTypeId::FLOAT:
            return Value::FLOAT(std::bit_cast<float>(reader.ReadInteger<int32_t>()));
        case LogicalTypeId::DOUBLE:
            return Value::DOUBLE(std::bit_cast<double>(reader.ReadInteger<int64_t>()));
        case LogicalTypeId::DECIMAL:
            return ParseNumeric(ReadBinaryNumeric(reader));
        case LogicalTypeId::DATE:
            return Value::DATE(duckdb::date_t(ReadShiftedTime(reader, kWireEpochDays)));
        case LogicalTypeId::TIMESTAMP:
            return Value::TIMESTAMP(duckdb::timestamp_t(ReadShiftedTime(reader, kWireEpochMicroseconds)));
        case LogicalTypeId::TIMESTAMP_TZ:
            return Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(ReadShiftedTime(reader, kWireEpochMicroseconds)));
        case LogicalTypeId::TIME:
            return Value::TIME(ReadTime(reader));
        case LogicalTypeId::TIME_TZ:
            return ReadZonedTime(reader);
        case LogicalTypeId::INTERVAL: {
            const auto microseconds = reader.ReadInteger<int64_t>();
            const auto days = reader.ReadInteger<int32_t>();
            return Value::INTERVAL(reader.ReadInteger<int32_t>(), days, microseconds);
        }
        case LogicalTypeId::UUID: {
            const auto upper = reader.ReadInteger<uint64_t>();
            return Value::UUID(duckdb::UUID::FromUHugeint(duckdb::uhugeint_t(upper, reader.ReadInteger<uint64_t>())));
        }
        case LogicalTypeId::BLOB:
            return Value::BLOB_RAW(std::string(reader.ReadRemainder()));
        default:
            reader.ReadBytes(type.oid == kJsonbOid ? 1 : 0);  // The version of the format.
            return {std::string(reader.ReadRemainder())};
    }
}

std::vector<std::optional<std::string>> SplitBinaryArray(std::string_view bytes, const WireType& element_type) {
    ByteReader reader(bytes);
    const auto dimension_count = reader.ReadInteger<uint32_t>();
    reader.ReadInteger<uint32_t>();  // Whether it has a NULL.
    if (const auto oid = reader.ReadInteger<uint32_t>(); dimension_count > 1 || oid != element_type.oid) {
        throw SqlError(sqlstate::kFeatureNotSupported, "an array has {} dimensions of type {}; expected 1 of type {}",
                       dimension_count, oid, element_type.oid);
    }
    std::vector<std::optional<std::string>> elements;
    if (dimension_count == 1) {
        const auto element_count = reader.ReadInteger<uint32_t>();
        reader.ReadInteger<uint32_t>();  // The lower bound.
        while (elements.size() < element_count) {
            const auto length = reader.ReadInteger<uint32_t>();
            elements.emplace_back(length == UINT32_MAX ? std::nullopt
                                                       : std::optional(std::string(reader.ReadBytes(length))));
        }
    }
    reader.RequireEnd();
    return elements;
}

Value DecodeArray(duckdb::ClientContext& context, const WireType& element_type, bool is_binary,
                  std::string_view bytes) {
    duckdb::vector<Value> values;
    duckdb::LogicalType common_type = GetParameterType({.element = &element_type});
    for (const auto& element : is_binary ? SplitBinaryArray(bytes, element_type) : SplitArrayText(bytes)) {
        values.push_back(DecodeParameter(context, {.element = &element_type}, is_binary, element));
        common_type = duckdb::LogicalType::ForceMaxLogicalType(common_type, values.back().type());
    }
    for (const Value& value : values) {
        if (common_type.id() == LogicalTypeId::DECIMAL && !value.IsNull() &&
            value.type().id() == LogicalTypeId::DECIMAL &&
            value.DefaultCastAs(common_type).DefaultCastAs(value.type()) != value) {
            throw SqlError(sqlstate::kFeatureNotSupported,
                           "no DECIMAL holds both {} and the other elements of its array", value.ToString());
        }
    }
    return Value::LIST(common_type, std::move(values));
}

}  // namespace

duckdb::LogicalType GetParameterType(ColumnType type) {
    if (type.element == nullptr) {
        return LogicalTypeId::SQLNULL;
    }
    const LogicalTypeId id = type.element->value_type;
    const auto element_type = id == LogicalTypeId::DECIMAL ? duckdb::LogicalType::DECIMAL(1, 0) : id;
    return type.is_array ? duckdb::LogicalType::LIST(element_type) : element_type;
}

Value DecodeParameter(duckdb::ClientContext& context, ColumnType type, bool is_binary,
                      std::optional<std::string_view> bytes) {
    if (!bytes) {
        return Value(GetParameterType(type));
    }
    if (type.element == nullptr && is_binary) {
        throw SqlError(sqlstate::kFeatureNotSupported, "its type has no supported binary format; send it as text");
    }
    if (type.element == nullptr) {
        return {std::string(*bytes)};
    }
    if (type.is_array) {
        return DecodeArray(context, *type.element, is_binary, *bytes);
    }
    if (!is_binary) {
        return DecodeText(context, *type.element, *bytes);
    }
    ByteReader reader(*bytes);
    Value value = ReadBinaryValue(*type.element, reader);
    reader.RequireEnd();
    return value;
}

std::vector<std::optional<std::string>> SplitArrayText(std::string_view text) {
    const auto require = [](bool is_valid) {
        if (!is_valid) {
            throw SqlError(sqlstate::kInvalidTextRepresentation, "an array must have one dimension, as in {{1,2}}");
        }
    };
    require(text.size() >= 2 && text.front() == '{' && text.back() == '}');
    std::vector<std::optional<std::string>> elements;
    std::string element;
    size_t significant_length = 0;  // Excludes unquoted spaces at the end of `element`.
    bool is_in_quotes = false;
    bool has_quoting = false;
    for (size_t offset = 1; offset < text.size(); ++offset) {
        const char character = text[offset];
        const bool is_last = offset + 1 == text.size();
        if (is_last || (!is_in_quotes && character == ',')) {
            element.resize(significant_length);
            const bool is_missing = !has_quoting && element.empty();
            require(!is_in_quotes && (!is_missing || (is_last && elements.empty())));
            if (!is_missing) {
                const bool is_null = !has_quoting && duckdb::StringUtil::CIEquals(element, "null");
                elements.push_back(is_null ? std::nullopt : std::optional(element));
            }
            element.clear();
            significant_length = 0;
            has_quoting = false;
        } else if (character == '"') {
            is_in_quotes = !is_in_quotes;
            has_quoting = true;
        } else if (!is_in_quotes && duckdb::StringUtil::CharacterIsSpace(character)) {
            element.append(element.empty() ? 0 : 1, character);
        } else {
            require(is_in_quotes || (character != '{' && character != '}'));
            if (character == '\\') {
                require(++offset + 1 < text.size());
                has_quoting = true;
            }
            significant_length = (element += text[offset]).size();
        }
    }
    return elements;
}

bool IsReadCorrectlyAsLiteral(std::string_view text, bool is_operand) {
    const bool is_number = text.find_first_not_of("0123456789+-.eE ") == std::string_view::npos &&
                           text.find_first_of(is_operand ? "0123456789" : ".eE") != std::string_view::npos;
    return !is_number && !text.starts_with("\\x") && !text.starts_with('{') && !text.ends_with(" BC") &&
           GetZoneOffsetLength(text) == 0;
}

}  // namespace splitplan
