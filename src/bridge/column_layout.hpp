// How a DuckDB type maps to the streams of a batch column. Shared by the encoder and the decoder.
#pragma once

#include <duckdb/common/types.hpp>

#include <numeric>
#include <span>
#include <vector>

namespace splitplan {

/// Returns the bytes stored per non-NULL row: the value, a 32-bit length, or nothing for a struct or array.
inline size_t GetStoredWidth(const duckdb::LogicalType& type) {
    const auto physical_type = type.InternalType();
    if (physical_type == duckdb::PhysicalType::VARCHAR || physical_type == duckdb::PhysicalType::LIST) {
        return sizeof(uint32_t);
    }
    return duckdb::GetTypeIdSize(physical_type);
}

inline std::vector<duckdb::LogicalType> GetChildTypes(const duckdb::LogicalType& type) {
    std::vector<duckdb::LogicalType> child_types;
    if (type.InternalType() == duckdb::PhysicalType::LIST) {
        child_types.push_back(duckdb::ListType::GetChildType(type));
    } else if (type.InternalType() == duckdb::PhysicalType::ARRAY) {
        child_types.push_back(duckdb::ArrayType::GetChildType(type));
    } else if (type.InternalType() == duckdb::PhysicalType::STRUCT) {
        for (const auto& [name, child_type] : duckdb::StructType::GetChildTypes(type)) {
            child_types.push_back(child_type);
        }
    }
    return child_types;
}

inline void AppendIndexRange(std::vector<uint32_t>& indexes, uint32_t first_index, uint32_t count) {
    indexes.resize(indexes.size() + count);
    std::iota(indexes.end() - count, indexes.end(), first_index);
}

/// Returns the indexes in the child vector of the elements of `rows`.
inline std::vector<uint32_t> ListArrayElements(const duckdb::LogicalType& array_type, std::span<const uint32_t> rows) {
    const uint32_t array_size = duckdb::ArrayType::GetSize(array_type);
    std::vector<uint32_t> elements;
    for (const uint32_t row : rows) {
        AppendIndexRange(elements, row * array_size, array_size);
    }
    return elements;
}

}  // namespace splitplan
