#include "planner/staging/window_distribution.hpp"

#include <algorithm>

#include "planner/determinism.hpp"
#include "planner/staging/operator_distribution.hpp"
#include "planner/staging/range_partitioning.hpp"
#include "planner/staging/range_windows.hpp"

namespace splitplan::staging {
namespace {

using duckdb::BoundWindowExpression;

/// The indexes of functions that one exchange serves. The first has the keys of that exchange.
using FunctionSet = std::vector<size_t>;

bool CanShareExchange(const BoundWindowExpression& first, const BoundWindowExpression& other) {
    if (!first.partitions.empty() || !other.partitions.empty()) {
        return duckdb::Expression::ListEquals(first.partitions, other.partitions);
    }
    return other.orders.empty() || std::ranges::equal(first.orders, other.orders, &duckdb::BoundOrderByNode::Equals);
}

/// Returns no sets if a function needs all rows in one task.
std::vector<FunctionSet> GroupFunctions(const duckdb::LogicalOperator& window) {
    const auto get_function = [&](size_t index) -> auto& { return window.expressions[index]->Cast<BoundWindowExpression>(); };
    std::vector<FunctionSet> sets;
    for (const bool is_ordered : {true, false}) {
        for (size_t index = 0; index < window.expressions.size(); ++index) {
            const auto& function = get_function(index);
            if (function.orders.empty() == is_ordered) {
                continue;
            }
            const auto set = std::ranges::find_if(
                sets, [&](const FunctionSet& other) { return CanShareExchange(get_function(other[0]), function); });
            if (function.partitions.empty() && (!CanEvaluateByRanges(function) || (!is_ordered && set == sets.end()))) {
                return {};
            }
            (set == sets.end() ? sets.emplace_back() : *set).push_back(index);
        }
    }
    return sets;
}

}  // namespace

bool ShouldDistributeWindow(const StageBuilder& builder, duckdb::LogicalOperator& window) {
    return GetPartitionKeys(window).empty() && !HasVolatileExpression(window) && !GroupFunctions(window).empty() &&
           IsProbablyLarge(builder, *window.children[0]);
}

Fragment DistributeWindow(StageBuilder& builder, OperatorPointer window, const BindingList& required) {
    const auto window_index = window->GetTableIndex()[0];
    auto rows = DistributeChild(builder, *window, 0, required);
    for (const FunctionSet& set : GroupFunctions(*window)) {
        ExpressionList functions;
        for (const size_t index : set) {
            functions.push_back(std::move(window->expressions[index]));
        }
        auto keys = CopyExpressions(functions[0]->Cast<BoundWindowExpression>().partitions);
        if (keys.empty() && !rows.IsComplete()) {
            rows = EvaluateByRanges(builder, std::move(rows), functions);
        } else {
            rows = AppendWindowColumns(builder, builder.ColocateRows(std::move(rows), MakeKeyList(keys)), std::move(functions));
        }
        std::ranges::transform(set, rows.columns.end() - std::ssize(set),
                               [&](size_t index) { return duckdb::ColumnBinding(window_index, index); });
    }
    return SelectColumns(std::move(rows), required);
}

}  // namespace splitplan::staging
