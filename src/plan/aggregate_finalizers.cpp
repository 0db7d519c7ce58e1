#include "plan/aggregate_finalizers.hpp"

#include <duckdb/common/types/hugeint.hpp>
#include <duckdb/common/vector_operations/ternary_executor.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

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

}  // namespace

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
}

}  // namespace splitplan
