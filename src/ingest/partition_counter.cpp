#include "ingest/partition_counter.hpp"

#include <duckdb/main/extension/extension_loader.hpp>

#include <span>

#include "base/digest.hpp"

namespace splitplan {
namespace {

duckdb::unique_ptr<duckdb::FunctionData> BindArgumentType(
    duckdb::ClientContext& /*context*/, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
    function.return_type = arguments[0]->return_type;
    return nullptr;
}

}  // namespace

std::string PartitionCounter::WrapExpression(IngestSession& session, const std::string& expression_sql) {
    const auto count_values = [this](duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
        AddValues(arguments);
        CheckLimit();
        result.Reference(arguments.data[0]);
    };
    duckdb::ScalarFunction function("count_partitions_" + GenerateRandomId(), {duckdb::LogicalTypeId::ANY},
                                    duckdb::LogicalTypeId::ANY, count_values, BindArgumentType);
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    duckdb::ExtensionLoader(*session.GetDatabase().instance, "splitplan").RegisterFunction(function);
    return std::format("{}({})", function.name, expression_sql);
}

void PartitionCounter::CheckLimit() {
    const std::scoped_lock lock(mutex_);
    if (value_hashes_.size() > max_partition_count_) {
        throw Error(ErrorCode::kLimitExceeded,
                    "partition_by='{}' divides the rows into more than {} partitions; use a coarser expression, or "
                    "a cluster key (--cluster-by, or SET SORTED BY) for a column with many values",
                    partition_by_, max_partition_count_);
    }
}

void PartitionCounter::AddValues(duckdb::DataChunk& values) {
    duckdb::Vector hash_vector(duckdb::LogicalTypeId::UBIGINT);
    values.Hash(hash_vector);
    hash_vector.Flatten(values.size());
    const std::span hashes(duckdb::FlatVector::GetData<duckdb::hash_t>(hash_vector), values.size());
    const auto hashes_end = std::ranges::unique(hashes).begin();
    const std::scoped_lock lock(mutex_);
    value_hashes_.insert(hashes.begin(), hashes_end);
}

}  // namespace splitplan
