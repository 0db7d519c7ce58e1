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

/// Uses the pairwise update of Chan, Golub and LeVeque, which does not subtract large squares.
void MergeMoments(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    auto& lists = arguments.data[0];
    lists.Flatten(arguments.size());
    auto& triples = duckdb::ListVector::GetEntry(lists);
    triples.Flatten(duckdb::ListVector::GetListSize(lists));
    const auto* moments = duckdb::FlatVector::GetData<double>(duckdb::ArrayVector::GetEntry(triples));
    duckdb::UnaryExecutor::Execute<duckdb::list_entry_t, double>(
        lists, result, arguments.size(), [&](duckdb::list_entry_t list) {
            double count = 0;
            double mean = 0;
            double squared_deviation = 0;
            for (auto index = list.offset; index < list.offset + list.length; ++index) {
                const double* partial = moments + (3 * index);
                const double weight = partial[0] / (count + partial[0]);
                const double delta = partial[1] - mean;
                squared_deviation += (partial[2] * partial[0]) + (count * weight * delta * delta);
                mean += delta * weight;
                count += partial[0];
            }
            return squared_deviation;
        });
}

}  // namespace

void RegisterAggregateFinalizers(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    loader.RegisterFunction(duckdb::ScalarFunction(kFinalizeAverageName,
                                                   {LogicalTypeId::ANY, LogicalTypeId::BIGINT, LogicalTypeId::BOOLEAN},
                                                   LogicalTypeId::DOUBLE, FinalizeAverage));
    const auto moments_type = duckdb::LogicalType::LIST(duckdb::LogicalType::ARRAY(LogicalTypeId::DOUBLE, 3));
    loader.RegisterFunction(
        duckdb::ScalarFunction(kMergeMomentsName, {moments_type}, LogicalTypeId::DOUBLE, MergeMoments));
}

}  // namespace splitplan
