#include "gateway/types/wire_types.hpp"

#include <algorithm>
#include <array>

namespace splitplan {
namespace {

using TypeId = duckdb::LogicalTypeId;

/// The first entry of each `value_type` represents it in results.
constexpr auto kWireTypes = std::to_array<WireType>({
    {16, 1000, "bool", "boolean", 1, 'B', TypeId::BOOLEAN},
    {17, 1001, "bytea", "bytea", -1, 'U', TypeId::BLOB},
    {20, 1016, "int8", "bigint", 8, 'N', TypeId::BIGINT},
    {21, 1005, "int2", "smallint", 2, 'N', TypeId::SMALLINT},
    {23, 1007, "int4", "integer", 4, 'N', TypeId::INTEGER},
    {kTextOid, 1009, "text", "text", -1, 'S', TypeId::VARCHAR},
    {18, 1002, "char", "\"char\"", 1, 'Z', TypeId::VARCHAR},
    {19, 1003, "name", "name", 64, 'S', TypeId::VARCHAR},
    {kOidOid, 1028, "oid", "oid", 4, 'N', TypeId::BIGINT},
    {kJsonOid, 199, "json", "json", -1, 'U', TypeId::VARCHAR},
    {700, 1021, "float4", "real", 4, 'N', TypeId::FLOAT},
    {701, 1022, "float8", "double precision", 8, 'N', TypeId::DOUBLE},
    {1042, 1014, "bpchar", "character", -1, 'S', TypeId::VARCHAR},
    {1043, 1015, "varchar", "character varying", -1, 'S', TypeId::VARCHAR},
    {1082, 1182, "date", "date", 4, 'D', TypeId::DATE},
    {1083, 1183, "time", "time without time zone", 8, 'D', TypeId::TIME},
    {1114, 1115, "timestamp", "timestamp without time zone", 8, 'D', TypeId::TIMESTAMP},
    {1184, 1185, "timestamptz", "timestamp with time zone", 8, 'D', TypeId::TIMESTAMP_TZ},
    {1186, 1187, "interval", "interval", 16, 'T', TypeId::INTERVAL},
    {1266, 1270, "timetz", "time with time zone", 12, 'D', TypeId::TIME_TZ},
    {kNumericOid, 1231, "numeric", "numeric", -1, 'N', TypeId::DECIMAL},
    {2950, 2951, "uuid", "uuid", 16, 'U', TypeId::UUID},
    {kJsonbOid, 3807, "jsonb", "jsonb", -1, 'U', TypeId::VARCHAR},
});

ColumnType FindByValueType(TypeId id, int32_t modifier = -1) {
    const auto* type = std::ranges::find(kWireTypes, id, &WireType::value_type);
    return type == kWireTypes.end() ? FindColumnType(kTextOid) : ColumnType{.element = type, .modifier = modifier};
}

ColumnType MakeNumericType(int32_t width, int32_t scale) {
    constexpr int32_t kVarlenaHeaderBytes = 4;
    return FindByValueType(TypeId::DECIMAL, (width << 16 | scale) + kVarlenaHeaderBytes);
}

}  // namespace

std::span<const WireType> ListWireTypes() { return kWireTypes; }

ColumnType FindColumnType(uint32_t oid) {
    for (const WireType& type : kWireTypes) {
        if (type.oid == oid || type.array_oid == oid) {
            return {.element = &type, .is_array = type.array_oid == oid};
        }
    }
    return {};
}

ColumnType ChooseColumnType(const duckdb::LogicalType& type) {
    if (type.id() == TypeId::LIST || type.id() == TypeId::ARRAY) {
        const auto& child_type =
            type.id() == TypeId::LIST ? duckdb::ListType::GetChildType(type) : duckdb::ArrayType::GetChildType(type);
        if (!child_type.IsNested()) {
            ColumnType array_type = ChooseColumnType(child_type);
            array_type.is_array = true;
            return array_type;
        }
    }
    if (type.IsNested() || type.IsJSONType()) {
        return FindColumnType(kJsonOid);
    }
    switch (type.id()) {
        case TypeId::TINYINT:
        case TypeId::UTINYINT:
            return FindByValueType(TypeId::SMALLINT);
        case TypeId::USMALLINT:
            return FindByValueType(TypeId::INTEGER);
        case TypeId::UINTEGER:
            return FindByValueType(TypeId::BIGINT);
        case TypeId::UBIGINT:
            return MakeNumericType(20, 0);
        case TypeId::HUGEINT:
        case TypeId::UHUGEINT:
            return MakeNumericType(39, 0);
        case TypeId::BIGNUM:
            return FindByValueType(TypeId::DECIMAL);
        case TypeId::DECIMAL:
            return MakeNumericType(duckdb::DecimalType::GetWidth(type), duckdb::DecimalType::GetScale(type));
        case TypeId::TIMESTAMP_SEC:
        case TypeId::TIMESTAMP_MS:
        case TypeId::TIMESTAMP_NS:
            return FindByValueType(TypeId::TIMESTAMP);
        default:
            return FindByValueType(type.id());
    }
}

}  // namespace splitplan
