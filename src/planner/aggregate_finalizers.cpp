#include "planner/aggregate_finalizers.hpp"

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
    const uint8_t scale = type.id() == LogicalTypeId::DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
    const auto factor = duckdb::Hugeint::Cast<double>(duckdb::Hugeint::POWERS_OF_TEN[scale]);
    duckdb::TernaryExecutor::Execute<duckdb::hugeint_t, int64_t, bool, double>(
        arguments.data[0], arguments.data[1], arguments.data[2], result, arguments.size(),
        [&](duckdb::hugeint_t sum, int64_t count, bool uses_long_double) {
            const auto dividend = duckdb::Hugeint::Cast<long double>(sum);
            return uses_long_double ? static_cast<double>(dividend / (static_cast<long double>(count) * factor))
                                    : static_cast<double>(dividend) / (static_cast<double>(count) * factor);
        });
}

}  // namespace

void RegisterAggregateFinalizers(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    loader.RegisterFunction(duckdb::ScalarFunction(kFinalizeAverageName,
                                                   {LogicalTypeId::ANY, LogicalTypeId::BIGINT, LogicalTypeId::BOOLEAN},
                                                   LogicalTypeId::DOUBLE, FinalizeAverage));
}

}  // namespace splitplan
