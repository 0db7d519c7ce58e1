#include "plan/aggregate_finalizers.hpp"

#include <duckdb/common/operator/interpolate.hpp>
#include <duckdb/common/types/hugeint.hpp>
#include <duckdb/common/vector_operations/ternary_executor.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <algorithm>
#include <array>
#include <cmath>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

void FinalizeAverage(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    const auto& type = arguments.data[0].GetType();
    if (type.InternalType() != duckdb::PhysicalType::INT128) {
        throw duckdb::InvalidInputException("%s requires a 128-bit sum, not %s", kFinalizeAverageName, type.ToString());
    }
    const double factor = GetScaleFactor(type);
    duckdb::TernaryExecutor::Execute<duckdb::hugeint_t, int64_t, bool, double>(
        arguments.data[0], arguments.data[1], arguments.data[2], result, arguments.size(),
        [&](duckdb::hugeint_t sum, int64_t count, bool uses_long_double) {
            return ComputeAverage(sum, count, factor, uses_long_double);
        });
}

template <typename Number>
void Interpolate(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
    duckdb::TernaryExecutor::Execute<Number, Number, double, Number>(
        arguments.data[0], arguments.data[1], arguments.data[2], result, arguments.size(),
        [](Number lower, Number upper, double position) {
            const double weight = position - std::floor(position);
            return weight == 0 ? lower : duckdb::InterpolateOperator::Operation<Number>(lower, weight, upper);
        });
}

duckdb::scalar_function_t GetInterpolation(const duckdb::LogicalType& type) {
    switch (type.InternalType()) {
        case duckdb::PhysicalType::INT16:
            return Interpolate<int16_t>;
        case duckdb::PhysicalType::INT32:
            return Interpolate<int32_t>;
        case duckdb::PhysicalType::INT64:
            if (type.IsNumeric()) {
                return Interpolate<int64_t>;
            }
            return type.id() == LogicalTypeId::TIME ? Interpolate<duckdb::dtime_t> : Interpolate<duckdb::timestamp_t>;
        case duckdb::PhysicalType::INT128:
            return Interpolate<duckdb::hugeint_t>;
        case duckdb::PhysicalType::FLOAT:
            return Interpolate<float>;
        case duckdb::PhysicalType::DOUBLE:
            return Interpolate<double>;
        default:
            throw duckdb::BinderException("%s does not accept %s", kInterpolateName, type.ToString());
    }
}

duckdb::unique_ptr<duckdb::FunctionData> BindInterpolation(
    duckdb::ClientContext& /*context*/, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
    function.return_type = function.arguments[0] = function.arguments[1] = arguments[0]->return_type;
    function.function = GetInterpolation(function.return_type);
    return nullptr;
}

}  // namespace

bool CanInterpolate(const duckdb::LogicalType& type) {
    using enum LogicalTypeId;
    constexpr std::array kTemporalTypes{DATE,         TIME,          TIME_TZ,      TIMESTAMP,
                                        TIMESTAMP_TZ, TIMESTAMP_SEC, TIMESTAMP_MS, TIMESTAMP_NS};
    return type.IsNumeric() || std::ranges::count(kTemporalTypes, type.id()) > 0;
}

double ComputeAverage(duckdb::hugeint_t sum, int64_t count, double scale_factor, bool uses_long_double) {
    const auto dividend = duckdb::Hugeint::Cast<long double>(sum);
    return uses_long_double ? static_cast<double>(dividend / (static_cast<long double>(count) * scale_factor))
                            : static_cast<double>(dividend) / (static_cast<double>(count) * scale_factor);
}

double GetScaleFactor(const duckdb::LogicalType& type) {
    const uint8_t scale = type.id() == LogicalTypeId::DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
    return duckdb::Hugeint::Cast<double>(duckdb::Hugeint::POWERS_OF_TEN[scale]);
}

void RegisterAggregateFinalizers(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    loader.RegisterFunction(duckdb::ScalarFunction(kFinalizeAverageName,
                                                   {LogicalTypeId::ANY, LogicalTypeId::BIGINT, LogicalTypeId::BOOLEAN},
                                                   LogicalTypeId::DOUBLE, FinalizeAverage));
    loader.RegisterFunction(duckdb::ScalarFunction(kInterpolateName,
                                                   {LogicalTypeId::ANY, LogicalTypeId::ANY, LogicalTypeId::DOUBLE},
                                                   LogicalTypeId::ANY, nullptr, BindInterpolation));
}

}  // namespace splitplan
