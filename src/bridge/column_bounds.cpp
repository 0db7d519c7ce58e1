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

constexpr size_t kMaxTextBytes = 64;
constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();

/// Preserves DuckDB's order, in which NaN is the greatest value and the two zeros are equal.
int64_t MapDoubleToInteger(double value) {
    if (std::isnan(value)) {
        return kMaxInteger;
    }
    const auto magnitude = std::bit_cast<int64_t>(std::fabs(value));
    return value < 0 ? -magnitude : magnitude;
}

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

bool HasByteOrder(const duckdb::Value& value) { return !value.IsNull() && HasByteOrder(value.type()); }

/// Returns NULL, which is unbounded, unless the conversion preserves order and `type` can represent the result.
duckdb::Value ConvertBound(duckdb::Value bound, const duckdb::LogicalType& type, bool is_maximum) {
    // A cast between VARCHAR and BLOB would add or interpret escape sequences.
    if (bound.IsNull() || bound.type() == type || (HasByteOrder(bound) && HasByteOrder(type))) {
        return bound;
    }
    const bool is_date_bound = bound.type().id() == LogicalTypeId::DATE && type.id() == LogicalTypeId::TIMESTAMP;
    if (is_date_bound && is_maximum) {
        // Every timestamp before the next midnight casts to the maximum date.
        const auto date = bound.GetValue<duckdb::date_t>();
        bound = duckdb::Value::IsFinite(date) ? duckdb::Value::DATE(date + 1) : duckdb::Value();
    }
    const bool preserves_order = is_date_bound || (bound.type().IsIntegral() && type.IsIntegral()) ||
                                 (bound.type().id() == LogicalTypeId::TIMESTAMP && type.id() == LogicalTypeId::DATE);
    return preserves_order && bound.DefaultTryCastAs(type) ? bound : duckdb::Value();
}

/// Returns a string of at most kMaxTextBytes that is not less than `text`, if one exists.
std::optional<std::string> TruncateUpperBound(const std::string& text) {
    if (text.size() <= kMaxTextBytes) {
        return text;
    }
    const size_t last_index = text.find_last_not_of('\xff', kMaxTextBytes - 1);
    if (last_index == std::string::npos) {
        return std::nullopt;
    }
    std::string bound = text.substr(0, last_index + 1);
    bound.back() = static_cast<char>(static_cast<unsigned char>(bound.back()) + 1);
    return bound;
}

}  // namespace

proto::ColumnRange MakeColumnRange(uint32_t column_id, const duckdb::Value& minimum, const duckdb::Value& maximum) {
    proto::ColumnRange range;
    range.set_column_id(column_id);
    if (HasByteOrder(minimum)) {
        range.mutable_minimum()->set_text(duckdb::StringValue::Get(minimum).substr(0, kMaxTextBytes));
    } else if (const auto integer = MapToInteger(minimum)) {
        range.mutable_minimum()->set_integer(*integer);
    }
    if (HasByteOrder(maximum)) {
        if (const auto text = TruncateUpperBound(duckdb::StringValue::Get(maximum))) {
            range.mutable_maximum()->set_text(*text);
        }
    } else if (const auto integer = MapToInteger(maximum)) {
        range.mutable_maximum()->set_integer(*integer);
    }
    return range;
}

proto::ColumnRange MakePredicateRange(uint32_t column_id, const duckdb::LogicalType& column_type,
                                      const duckdb::Value& minimum, const duckdb::Value& maximum) {
    return MakeColumnRange(column_id, ConvertBound(minimum, column_type, /*is_maximum=*/false),
                           ConvertBound(maximum, column_type, /*is_maximum=*/true));
}

}  // namespace splitplan
