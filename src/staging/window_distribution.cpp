#include "staging/window_distribution.hpp"

#include <algorithm>

#include "duckdb_compat/window_builder.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "staging/operator_distribution.hpp"
#include "staging/range_partitioning.hpp"
#include "staging/range_windows.hpp"
#include "staging/sliding_windows.hpp"

namespace splitplan::staging {
namespace {

using duckdb::BoundWindowExpression;

/// The indexes of functions that one exchange serves. The first has the keys of that exchange.
using FunctionSet = std::vector<size_t>;

bool CanShareExchange(const BoundWindowExpression& first, const BoundWindowExpression& other) {
    if (!first.partitions.empty() || !other.partitions.empty()) {
        return AreIdentical(first.partitions, other.partitions);
    }
    return other.orders.empty() || std::ranges::equal(first.orders, other.orders, AreIdenticalOrders);
}

/// Returns no sets if a function needs all rows in one task.
std::vector<FunctionSet> GroupFunctions(const duckdb::LogicalOperator& window) {
    const auto get_function = [&](size_t index) -> auto& {
        return window.expressions[index]->Cast<BoundWindowExpression>();
    };
    std::vector<FunctionSet> sets;
    for (const bool is_ordered : {true, false}) {
        for (size_t index = 0; index < window.expressions.size(); ++index) {
            const auto& function = get_function(index);
            if (function.orders.empty() == is_ordered) {
                continue;
            }
            const auto set = std::ranges::find_if(
                sets, [&](const FunctionSet& other) { return CanShareExchange(get_function(other[0]), function); });
            if (function.partitions.empty() &&
                (!(CanEvaluateByRanges(function) || IsSlidingWindow(function)) || (!is_ordered && set == sets.end()))) {
                return {};
            }
            (set == sets.end() ? sets.emplace_back() : *set).push_back(index);
        }
    }
    return sets;
}

/// The sliding windows must be the last of `functions`.
Fragment EvaluateUnpartitioned(StageBuilder& builder, Fragment rows, ExpressionList functions) {
    const auto first_sliding = std::ranges::find_if(functions, [](const auto& function) {
        return IsSlidingWindow(function->template Cast<BoundWindowExpression>());
    });
    ExpressionList sliding_functions(std::make_move_iterator(first_sliding), std::make_move_iterator(functions.end()));
    functions.erase(first_sliding, functions.end());
    if (sliding_functions.empty()) {
        return EvaluateByRanges(builder, std::move(rows), functions);
    }
    if (!functions.empty()) {
        // The row number makes the second sort order ties as the first did.
        auto row_number = MakeRowNumber({});
        row_number->orders = std::move(sliding_functions[0]->Cast<BoundWindowExpression>().orders);
        functions.insert(functions.begin(), std::move(row_number));
        const size_t index = rows.columns.size();
        rows = EvaluateByRanges(builder, std::move(rows), functions);
        for (auto& function : sliding_functions) {
            auto& orders = function->Cast<BoundWindowExpression>().orders;
            orders.clear();
            orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                                std::move(rows.MakeReferences()[index]));
        }
    }
    return EvaluateSlidingWindows(builder, std::move(rows), std::move(sliding_functions));
}

}  // namespace

bool ShouldDistributeWindow(const StageBuilder& builder, duckdb::LogicalOperator& window) {
    return GetPartitionKeys(window).empty() && !HasVolatileExpression(window) && !GroupFunctions(window).empty() &&
           IsProbablyLarge(builder, *window.children[0]);
}

Fragment DistributeWindow(StageBuilder& builder, OperatorPointer window, const BindingList& required) {
    const auto window_index = window->GetTableIndex()[0];
    auto rows = DistributeChild(builder, *window, 0, required);
    for (FunctionSet& set : GroupFunctions(*window)) {
        std::ranges::stable_partition(set, [&](size_t index) {
            return !IsSlidingWindow(window->expressions[index]->Cast<BoundWindowExpression>());
        });
        ExpressionList functions;
        for (const size_t index : set) {
            functions.push_back(std::move(window->expressions[index]));
        }
        auto keys = CopyExpressions(functions[0]->Cast<BoundWindowExpression>().partitions);
        if (keys.empty() && !rows.IsComplete()) {
            rows = EvaluateUnpartitioned(builder, std::move(rows), std::move(functions));
        } else {
            rows = AppendWindowColumns(builder, builder.ColocateRows(std::move(rows), MakeKeyList(keys)),
                                       std::move(functions));
        }
        std::ranges::transform(set, rows.columns.end() - std::ssize(set),
                               [&](size_t index) { return duckdb::ColumnBinding(window_index, index); });
    }
    return SelectColumns(std::move(rows), required);
}

}  // namespace splitplan::staging
