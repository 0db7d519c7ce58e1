#include "planner/corrections/float_casts.hpp"

#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <cmath>
#include <limits>

namespace splitplan {
namespace {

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

}  // namespace

void CheckRoundedRange(duckdb::Expression& expression) {
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
    // A cast that the client has registered has cast_data.
    if (cast == nullptr || !cast->child->return_type.IsFloating() || cast->bound_cast.cast_data) {
        return;
    }
    const auto find_function = cast->child->return_type.id() == duckdb::LogicalTypeId::FLOAT ? FindCastFunction<float>
                                                                                             : FindCastFunction<double>;
    if (const auto function = find_function(cast->return_type.id())) {
        cast->bound_cast.function = function;
    }
}

}  // namespace splitplan
