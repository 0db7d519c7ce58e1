// PostgreSQL's types, and the one that represents each type of DuckDB.
#pragma once

#include <duckdb/common/types.hpp>

#include <span>
#include <string_view>

namespace splitplan {

struct WireType {
    uint32_t oid;
    uint32_t array_oid;
    std::string_view name;      ///< pg_type.typname
    std::string_view sql_name;  ///< The result of format_type.
    int16_t length;             ///< -1 if it varies.
    char category;
    duckdb::LogicalTypeId value_type;  ///< Decides the encoding.
};

inline constexpr uint32_t kTextOid = 25;
inline constexpr uint32_t kOidOid = 26;
inline constexpr uint32_t kJsonOid = 114;
inline constexpr uint32_t kNumericOid = 1700;
inline constexpr uint32_t kJsonbOid = 3802;

/// The binary formats count from 2000-01-01.
inline constexpr int32_t kWireEpochDays = 10'957;
inline constexpr int64_t kWireEpochMicroseconds = kWireEpochDays * 86'400'000'000;

/// A scalar type or a one-dimensional array.
struct ColumnType {
    [[nodiscard]] uint32_t GetOid() const { return is_array ? element->array_oid : element->oid; }
    [[nodiscard]] int16_t GetLength() const { return is_array ? int16_t{-1} : element->length; }

    const WireType* element = nullptr;
    bool is_array = false;
    int32_t modifier = -1;  ///< pg_attribute.atttypmod
};

std::span<const WireType> ListWireTypes();

/// `element` is null for an unknown `oid`.
ColumnType FindColumnType(uint32_t oid);

/// Returns a type that holds every value of `type` exactly, except that a timestamp has no nanoseconds.
ColumnType ChooseColumnType(const duckdb::LogicalType& type);

}  // namespace splitplan
