#include "bridge/column_bounds.hpp"

#include <duckdb/common/types/hugeint.hpp>

#include <bit>
#include <cmath>
#include <limits>
#include <optional>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();

/// Preserves DuckDB's order, in which NaN is the greatest value and the two zeros are equal.
int64_t MapDoubleToInteger(double value) {
    if (std::isnan(value)) {
        return kMaxInteger;
    }
    const auto magnitude = std::bit_cast<int64_t>(std::fabs(value));
    return value < 0 ? -magnitude : magnitude;
}

bool IsByteString(const duckdb::Value& value) { return !value.IsNull() && HasByteOrder(value.type()); }

/// Returns a string of at most kMaxTextBoundBytes that is not less than `text`, if one exists.
std::optional<std::string> TruncateUpperBound(const std::string& text) {
    if (text.size() <= kMaxTextBoundBytes) {
        return text;
    }
    const size_t last_index = text.find_last_not_of('\xff', kMaxTextBoundBytes - 1);
    if (last_index == std::string::npos) {
        return std::nullopt;
    }
    std::string bound = text.substr(0, last_index + 1);
    bound.back() = static_cast<char>(static_cast<unsigned char>(bound.back()) + 1);
    return bound;
}

}  // namespace

std::optional<int64_t> MapToInteger(const duckdb::Value& value) {
    const LogicalTypeId type_id = value.type().id();
    if (value.IsNull() || type_id == LogicalTypeId::TIME_TZ || type_id == LogicalTypeId::ENUM) {
        return std::nullopt;
    }
    int64_t result = 0;
    switch (value.type().InternalType()) {
        case PhysicalType::BOOL:
            return value.GetValueUnsafe<bool>() ? 1 : 0;
        case PhysicalType::INT8:
            return value.GetValueUnsafe<int8_t>();
        case PhysicalType::INT16:
            return value.GetValueUnsafe<int16_t>();
        case PhysicalType::INT32:
            return value.GetValueUnsafe<int32_t>();
        case PhysicalType::INT64:
            return value.GetValueUnsafe<int64_t>();
        case PhysicalType::UINT8:
            return value.GetValueUnsafe<uint8_t>();
        case PhysicalType::UINT16:
            return value.GetValueUnsafe<uint16_t>();
        case PhysicalType::UINT32:
            return value.GetValueUnsafe<uint32_t>();
        case PhysicalType::UINT64:
            result = static_cast<int64_t>(value.GetValueUnsafe<uint64_t>());
            return result >= 0 ? std::optional(result) : std::nullopt;
        case PhysicalType::INT128:
            return duckdb::Hugeint::TryCast(value.GetValueUnsafe<duckdb::hugeint_t>(), result) ? std::optional(result)
                                                                                               : std::nullopt;
        case PhysicalType::FLOAT:
            return MapDoubleToInteger(value.GetValueUnsafe<float>());
        case PhysicalType::DOUBLE:
            return MapDoubleToInteger(value.GetValueUnsafe<double>());
        default:
            return std::nullopt;
    }
}

bool HasByteOrder(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::BLOB ||
           (type.id() == LogicalTypeId::VARCHAR && duckdb::StringType::GetCollation(type).empty());
}

duckdb::Value MapFromInteger(int64_t integer, const duckdb::LogicalType& type) {
    if (!type.IsFloating()) {
        return duckdb::Value::Numeric(type, integer);
    }
    const double value = std::copysign(std::bit_cast<double>(std::abs(integer)), static_cast<double>(integer));
    return type.id() == LogicalTypeId::FLOAT ? duckdb::Value::FLOAT(static_cast<float>(value))
                                             : duckdb::Value::DOUBLE(value);
}

proto::ColumnRange MakeColumnRange(uint32_t column_id, const duckdb::Value& minimum, const duckdb::Value& maximum) {
    proto::ColumnRange range;
    range.set_column_id(column_id);
    if (IsByteString(minimum)) {
        range.mutable_minimum()->set_text(duckdb::StringValue::Get(minimum).substr(0, kMaxTextBoundBytes));
    } else if (const auto integer = MapToInteger(minimum)) {
        range.mutable_minimum()->set_integer(*integer);
    }
    if (IsByteString(maximum)) {
        if (const auto text = TruncateUpperBound(duckdb::StringValue::Get(maximum))) {
            range.mutable_maximum()->set_text(*text);
        }
    } else if (const auto integer = MapToInteger(maximum)) {
        range.mutable_maximum()->set_integer(*integer);
    }
    return range;
}

}  // namespace splitplan
