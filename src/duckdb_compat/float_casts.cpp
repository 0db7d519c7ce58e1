#include "duckdb_compat/float_casts.hpp"

#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/function/cast/bound_cast_data.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <cmath>
#include <limits>

namespace splitplan {
namespace {

using duckdb::LogicalType;

template <typename Float, typename Integer>
bool CastFloats(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                duckdb::CastParameters& parameters) {
    using Limits = std::numeric_limits<Integer>;
    bool has_converted_all = true;
    duckdb::UnaryExecutor::ExecuteWithNulls<Float, Integer>(
        source, result, row_count, [&](Float input, duckdb::ValidityMask& validity, duckdb::idx_t row_index) {
            // Every maximum is odd, so a tie above it rounds up. NaN fails both comparisons.
            if (const auto value = static_cast<double>(input); value >= Limits::min() && value < Limits::max() + 0.5) {
                return static_cast<Integer>(std::nearbyint(value));
            }
            duckdb::HandleCastError::AssignError(duckdb::CastExceptionText<Float, Integer>(input), parameters);
            validity.SetInvalid(row_index);
            has_converted_all = false;
            return Integer();
        });
    return has_converted_all;
}

/// Returns nullptr for any other `target_type` than a narrow integer.
template <typename Float>
duckdb::cast_function_t FindCastFunction(duckdb::LogicalTypeId target_type) {
    switch (target_type) {
        case duckdb::LogicalTypeId::TINYINT:
            return CastFloats<Float, int8_t>;
        case duckdb::LogicalTypeId::SMALLINT:
            return CastFloats<Float, int16_t>;
        case duckdb::LogicalTypeId::INTEGER:
            return CastFloats<Float, int32_t>;
        case duckdb::LogicalTypeId::UTINYINT:
            return CastFloats<Float, uint8_t>;
        case duckdb::LogicalTypeId::USMALLINT:
            return CastFloats<Float, uint16_t>;
        case duckdb::LogicalTypeId::UINTEGER:
            return CastFloats<Float, uint32_t>;
        default:
            return nullptr;
    }
}

const LogicalType& GetElementType(const LogicalType& type) {
    return type.id() == duckdb::LogicalTypeId::ARRAY ? duckdb::ArrayType::GetChildType(type)
                                                     : duckdb::ListType::GetChildType(type);
}

bool HasElements(const LogicalType& type) {
    return type.InternalType() == duckdb::PhysicalType::LIST || type.InternalType() == duckdb::PhysicalType::ARRAY;
}

}  // namespace

void CorrectFloatCast(duckdb::BoundCastInfo& cast, const LogicalType& source, const LogicalType& target) {
    using enum duckdb::LogicalTypeId;
    duckdb::BoundCastData* data = cast.cast_data.get();
    // A cast that the client has registered has cast_data.
    if (source.IsFloating() && data == nullptr) {
        const auto find_function = source.id() == FLOAT ? FindCastFunction<float> : FindCastFunction<double>;
        if (const auto function = find_function(target.id())) {
            cast.function = function;
        }
    } else if (HasElements(source) && HasElements(target)) {
        if (auto* list = dynamic_cast<duckdb::ListBoundCastData*>(data)) {
            CorrectFloatCast(list->child_cast_info, GetElementType(source), GetElementType(target));
        } else if (auto* array = dynamic_cast<duckdb::ArrayBoundCastData*>(data)) {
            CorrectFloatCast(array->child_cast_info, GetElementType(source), GetElementType(target));
        }
    } else if (auto* fields = dynamic_cast<duckdb::StructBoundCastData*>(data);
               fields != nullptr && source.id() == STRUCT && target.id() == STRUCT) {
        for (size_t index = 0; index < fields->child_cast_info.size(); ++index) {
            CorrectFloatCast(fields->child_cast_info[index],
                             duckdb::StructType::GetChildType(source, fields->source_indexes[index]),
                             duckdb::StructType::GetChildType(target, fields->target_indexes[index]));
        }
    }
}

void CheckRoundedRange(duckdb::Expression& expression) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) {
        CorrectFloatCast(cast->bound_cast, cast->child->return_type, cast->return_type);
    }
}

}  // namespace splitplan
