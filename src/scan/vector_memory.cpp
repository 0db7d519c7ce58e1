#include "scan/vector_memory.hpp"

namespace splitplan {

uint64_t MeasureVectorBytes(duckdb::Vector& vector, uint64_t row_count) {
    const auto physical_type = vector.GetType().InternalType();
    uint64_t byte_count = (row_count * duckdb::GetTypeIdSize(physical_type)) + (row_count / 8);
    if (physical_type == duckdb::PhysicalType::VARCHAR) {
        const auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(vector);
        const auto& validity = duckdb::FlatVector::Validity(vector);
        for (uint64_t row = 0; row < row_count; ++row) {
            byte_count += validity.RowIsValid(row) && !strings[row].IsInlined() ? strings[row].GetSize() : 0;
        }
    } else if (physical_type == duckdb::PhysicalType::LIST) {
        byte_count += MeasureVectorBytes(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector));
    } else if (physical_type == duckdb::PhysicalType::ARRAY) {
        byte_count += MeasureVectorBytes(duckdb::ArrayVector::GetEntry(vector),
                                         row_count * duckdb::ArrayType::GetSize(vector.GetType()));
    } else if (physical_type == duckdb::PhysicalType::STRUCT) {
        for (const auto& child : duckdb::StructVector::GetEntries(vector)) {
            byte_count += MeasureVectorBytes(*child, row_count);
        }
    }
    return byte_count;
}

}  // namespace splitplan
