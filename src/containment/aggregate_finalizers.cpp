#include "containment/aggregate_finalizers.hpp"

#include <duckdb/common/row_operations/row_operations.hpp>
#include <duckdb/common/types/row/tuple_data_layout.hpp>
#include <duckdb/execution/operator/aggregate/aggregate_object.hpp>
#include <duckdb/execution/operator/aggregate/ungrouped_aggregate_state.hpp>
#include <duckdb/function/window/window_aggregate_states.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <algorithm>

#include "containment/duckdb_hooks.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

/// Such a finalizer makes one or two passes over all values for each requested quantile.
bool IsSelection(const duckdb::AggregateFunction& function) {
    return function.name.starts_with("quantile") || function.name == "median" || function.name == "mad";
}

/// `list_aggregate` runs every finalizer inside an expression too.
void RunFinalizers(bool has_selection, absl::FunctionRef<void()> finalize) {
    if (ExecutionGuard* guard = ExecutionGuard::GetCurrent(); guard != nullptr && has_selection) {
        guard->RunExpression(finalize);
    } else {
        finalize();
    }
}

}  // namespace

void LinkAggregateFinalizerHooks() {}

void RunFinalizer(const duckdb::AggregateFunction& function, absl::FunctionRef<void()> finalize) {
    RunFinalizers(IsSelection(function), finalize);
}

}  // namespace splitplan

namespace duckdb {

void GlobalUngroupedAggregateState::Finalize(DataChunk& result, idx_t column_offset) {
    static const auto kOriginal = splitplan::FindOriginal<void(GlobalUngroupedAggregateState*, DataChunk&, idx_t)>(
        "_ZN6duckdb29GlobalUngroupedAggregateState8FinalizeERNS_9DataChunkEm");
    const bool has_selection = std::ranges::any_of(state.aggregate_expressions, [](const unique_ptr<Expression>& call) {
        return splitplan::IsSelection(call->Cast<BoundAggregateExpression>().function);
    });
    splitplan::RunFinalizers(has_selection, [&] { kOriginal(this, result, column_offset); });
}

void RowOperations::FinalizeStates(RowOperationsState& state, TupleDataLayout& layout, Vector& addresses,
                                   DataChunk& result, idx_t aggr_idx) {
    static const auto kOriginal = splitplan::FindOriginal<decltype(FinalizeStates)>(
        "_ZN6duckdb13RowOperations14FinalizeStatesERNS_18RowOperationsStateERNS_15TupleDataLayoutERNS_6VectorERNS_"
        "9DataChunkEm");
    splitplan::RunFinalizers(
        std::ranges::any_of(layout.GetAggregates(), splitplan::IsSelection, &AggregateObject::function),
        [&] { kOriginal(state, layout, addresses, result, aggr_idx); });
}

void WindowAggregateStates::Finalize(Vector& result) {
    static const auto kOriginal = splitplan::FindOriginal<void(WindowAggregateStates*, Vector&)>(
        "_ZN6duckdb21WindowAggregateStates8FinalizeERNS_6VectorE");
    splitplan::RunFinalizer(aggr.function, [&] { kOriginal(this, result); });
}

}  // namespace duckdb
