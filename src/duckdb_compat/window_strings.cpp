#include "duckdb_compat/window_strings.hpp"

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <atomic>
#include <utility>

namespace splitplan {
namespace {

/// DuckDB's callbacks, which all overloads of `string_agg` share. A callback has no closure that could hold them.
struct OriginalCallbacks {
    std::atomic<duckdb::aggregate_combine_t> combine;
    std::atomic<duckdb::aggregate_finalize_t> finalize;
};

OriginalCallbacks& GetOriginalCallbacks() {
    static OriginalCallbacks callbacks;
    return callbacks;
}

void AllocateAndCombine(duckdb::Vector& sources, duckdb::Vector& targets, duckdb::AggregateInputData& input,
                        duckdb::idx_t count) {
    if (input.allocator.IsEmpty()) {
        input.allocator.Allocate(sizeof(uint64_t));
    }
    GetOriginalCallbacks().combine.load()(sources, targets, input, count);
}

void FinalizeAndCopy(duckdb::Vector& states, duckdb::AggregateInputData& input, duckdb::Vector& result,
                     duckdb::idx_t count, duckdb::idx_t offset) {
    GetOriginalCallbacks().finalize.load()(states, input, result, count, offset);
    const bool is_constant = result.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
    const auto& validity =
        is_constant ? duckdb::ConstantVector::Validity(result) : duckdb::FlatVector::Validity(result);
    auto* strings = duckdb::FlatVector::GetData<duckdb::string_t>(result);
    const duckdb::idx_t end_index = is_constant ? 1 : offset + count;
    for (duckdb::idx_t index = is_constant ? 0 : offset; index < end_index; ++index) {
        if (validity.RowIsValid(index)) {
            strings[index] = duckdb::StringVector::AddStringOrBlob(result, strings[index]);
        }
    }
}

bool IsStringAggregate(const duckdb::AggregateFunction& function) {
    return function.name == "string_agg" || function.name == "group_concat" || function.name == "listagg";
}

}  // namespace

void ProtectWindowStrings(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        for (auto& expression : node.expressions) {
            auto* call = dynamic_cast<duckdb::BoundWindowExpression*>(expression.get());
            if (call != nullptr && call->aggregate && IsStringAggregate(*call->aggregate) &&
                call->aggregate->finalize != FinalizeAndCopy) {
                GetOriginalCallbacks().combine = std::exchange(call->aggregate->combine, AllocateAndCombine);
                GetOriginalCallbacks().finalize = std::exchange(call->aggregate->finalize, FinalizeAndCopy);
            }
        }
    });
}

}  // namespace splitplan
