#include "staging/operator_distribution.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "pruning/scan_constraints.hpp"
#include "staging/aggregate_distribution.hpp"
#include "staging/cardinality.hpp"
#include "staging/join_distribution.hpp"
#include "staging/outer_join_limit.hpp"
#include "staging/plan_normalization.hpp"
#include "staging/range_partitioning.hpp"
#include "staging/rank_limit.hpp"
#include "staging/sample_distribution.hpp"
#include "staging/window_distribution.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LimitNodeType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns true if `node` identifies the columns of a child by index instead of by binding.
bool ReadsColumnsByIndex(const LogicalOperator& node, size_t child_index) {
    return node.type == LOGICAL_UNION || node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT ||
           node.type == LOGICAL_PIVOT || node.type == LOGICAL_RECURSIVE_CTE ||
           (node.type == LOGICAL_MATERIALIZED_CTE && child_index == 0);
}

BindingList GetRequiredChildColumns(LogicalOperator& node, size_t child_index, const BindingList& required) {
    auto columns = node.children[child_index]->GetColumnBindings();
    if (ReadsColumnsByIndex(node, child_index)) {
        return columns;
    }
    duckdb::column_binding_set_t used_columns(required.begin(), required.end());
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        if (const auto binding = GetReferencedBinding(expression)) {
            used_columns.insert(*binding);
        }
    });
    std::erase_if(columns, [&](const auto& column) { return used_columns.erase(column) == 0; });
    return columns;
}

/// Runs `node` in one task, together with the operators below it that read a CTE or a delim scan. This is valid for
/// every operator, and keeps the iteration of a recursive CTE in one stage.
Fragment RunInOneTask(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    std::vector<Fragment> inputs;
    for (size_t index = 0; index < node->children.size(); ++index) {
        const auto columns = GetRequiredChildColumns(*node, index, required);
        auto& child = node->children[index];
        const bool is_dependent = !child->children.empty() && ContainsOperator(*child, [](LogicalOperator& descendant) {
            return descendant.type == LOGICAL_CTE_REF || descendant.type == LOGICAL_DELIM_GET;
        });
        const auto distribute = is_dependent ? RunInOneTask : DistributeOperator;
        auto input = builder.GatherRows(distribute(builder, std::move(child), columns));
        inputs.push_back(ReadsColumnsByIndex(*node, index) ? builder.AlignColumns(std::move(input)) : std::move(input));
    }
    return ApplyOperator(builder.GetContext(), std::move(node), std::move(inputs), required);
}

Fragment RunInEveryTask(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    auto input = DistributeChild(builder, *node, 0, required);
    if (ReadsColumnsByIndex(*node, 0)) {
        input = builder.AlignColumns(std::move(input));
    }
    return ApplyOperator(builder.GetContext(), std::move(node), std::move(input), required);
}

/// Returns the number of leading input rows that determine the result of a LIMIT, if it is a constant.
std::optional<uint64_t> GetInputRowLimit(LogicalOperator& node) {
    const auto* limit = dynamic_cast<duckdb::LogicalLimit*>(&node);
    if (limit == nullptr || limit->limit_val.Type() != LimitNodeType::CONSTANT_VALUE) {
        return std::nullopt;
    }
    if (limit->offset_val.Type() == LimitNodeType::CONSTANT_VALUE) {
        return limit->limit_val.GetConstantValue() + limit->offset_val.GetConstantValue();
    }
    return limit->offset_val.Type() == LimitNodeType::UNSET ? std::optional(limit->limit_val.GetConstantValue())
                                                            : std::nullopt;
}

bool HasPartialOperator(LogicalOperator& node) {
    return GetInputRowLimit(node) ||
           ((node.type == LOGICAL_TOP_N || node.type == LOGICAL_DISTINCT) && !HasVolatileExpression(node));
}

/// Returns an operator that discards those of one task's rows which cannot affect the result of `node`.
OperatorPointer MakePartialOperator(duckdb::ClientContext& context, LogicalOperator& node) {
    if (const auto row_limit = GetInputRowLimit(node)) {
        return MakeLimit(*row_limit);
    }
    auto partial = CopyPlan(context, node);
    if (auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(partial.get())) {
        top_n->limit += std::exchange(top_n->offset, 0);
    }
    return partial;
}

/// Distributes a unary operator that needs all rows with equal partition keys, or all rows if it has no such keys.
Fragment RunAfterExchange(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    const double row_count = EstimateRowCount(builder, *node);
    if (const auto row_limit = GetInputRowLimit(*node)) {
        LimitOuterJoinInput(builder, node->children[0], *row_limit);
    }
    auto input = DistributeChild(builder, *node, 0, required);
    node->children.clear();
    const auto keys = GetPartitionKeys(*node);
    if (!IsColocated(input, keys)) {
        PartialMerger apply_partial;
        if (HasPartialOperator(*node)) {
            apply_partial = [&](Fragment rows) {
                const auto columns = rows.columns;
                return ApplyOperator(builder.GetContext(), MakePartialOperator(builder.GetContext(), *node),
                                     std::move(rows), columns);
            };
            input = apply_partial(std::move(input));
            input.row_count = row_count;
        }
        input = keys.empty() ? builder.GatherRows(std::move(input), GetInputRowLimit(*node), apply_partial)
                             : builder.ColocateRows(std::move(input), keys, apply_partial);
    }
    return ApplyOperator(builder.GetContext(), std::move(node), std::move(input), required);
}

/// Distributes a filter on the ranks of a window. Each task first discards the rows that its own rows outrank.
Fragment DistributeRankLimit(StageBuilder& builder, OperatorPointer filter, const BindingList& required) {
    auto& context = builder.GetContext();
    const RankLimit limit = FindRankLimit(*filter).value_or(RankLimit());
    const auto window_columns = GetRequiredChildColumns(*filter, 0, required);
    auto window = std::move(filter->children[0]);
    auto rows = DistributeChild(builder, *window, 0, window_columns);
    window->children.clear();
    const auto keys = GetPartitionKeys(*window);
    if (!IsColocated(rows, keys)) {
        const auto keep_first_rows = [&](Fragment candidates) {
            return KeepFirstRanks(builder, std::move(candidates),
                                  window->expressions[limit.rank_column.column_index]->Copy(), limit.max_rank);
        };
        rows = builder.ColocateRows(keep_first_rows(std::move(rows)), keys, keep_first_rows);
    }
    rows = ApplyOperator(context, std::move(window), std::move(rows), window_columns);
    return ApplyOperator(context, std::move(filter), std::move(rows), required);
}

/// Distributes UNION ALL, EXCEPT ALL or INTERSECT ALL.
Fragment DistributeSetOperation(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    std::vector<Fragment> inputs;
    inputs.push_back(DistributeChild(builder, *node, kLeftSide, required));
    inputs.push_back(DistributeChild(builder, *node, kRightSide, required));
    const bool is_complete = inputs[0].IsComplete() && inputs[1].IsComplete();
    if (node->type == LOGICAL_UNION && !is_complete) {
        return SelectColumns(
            ConcatenateFragments(std::move(inputs[0]), std::move(inputs[1]), node->GetColumnBindings()), required);
    }
    const bool is_small =
        inputs[0].row_count + inputs[1].row_count <= static_cast<double>(builder.GetOptions().max_gather_rows);
    for (auto& input : inputs) {
        auto keys = input.MakeReferences();
        input = is_complete || is_small ? builder.GatherRows(std::move(input))
                                        : builder.ShuffleRows(std::move(input), MakeKeyList(keys));
        input = builder.AlignColumns(std::move(input));
    }
    return ApplyOperator(builder.GetContext(), std::move(node), std::move(inputs), required);
}

using DistributionRule = Fragment (*)(StageBuilder&, OperatorPointer, const BindingList&);

template <DistributionRule DistributeBody>
Fragment DistributeCte(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    std::vector<double> distinct_counts;
    for (auto& column : MakeOutputReferences(*node->children[0])) {
        distinct_counts.push_back(
            EstimateGroupCount(builder, *node->children[0], MakeExpressionList(std::move(column))));
    }
    const auto input = builder.ShareRows(DistributeChild(builder, *node, 0, required), distinct_counts);
    auto body = std::move(node->children[1]);
    ReplaceCteReferences(builder.GetContext(), body, node->Cast<duckdb::LogicalMaterializedCTE>().table_index, *input);
    pruning::DeriveKeyFilters(*body);
    return DistributeBody(builder, std::move(body), required);
}

DistributionRule GetDistributionRule(const StageBuilder& builder, LogicalOperator& node) {
    switch (node.type) {
        case LOGICAL_FILTER:
            return FindRankLimit(node) ? DistributeRankLimit : RunInEveryTask;
        case LOGICAL_PROJECTION:
        case LOGICAL_UNNEST:
        case LOGICAL_PIVOT:
            return RunInEveryTask;
        case LOGICAL_SAMPLE:
            if (CanSampleByRandomKeys(builder, node.Cast<duckdb::LogicalSample>())) {
                return SampleByRandomKeys;
            }
            return SamplesRowsIndependently(builder, node.Cast<duckdb::LogicalSample>()) ? RunInEveryTask
                                                                                         : RunAfterExchange;
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
            return DistributeAggregate;
        case LOGICAL_UNION:
        case LOGICAL_EXCEPT:
        case LOGICAL_INTERSECT:
            // Normalization removes the distinct forms, except in the recursive term of a CTE.
            return node.Cast<duckdb::LogicalSetOperation>().setop_all ? DistributeSetOperation : RunInOneTask;
        case LOGICAL_MATERIALIZED_CTE:
            return DistributeCte<DistributeOperator>;
        case LOGICAL_WINDOW:
            return ShouldDistributeWindow(builder, node) ? DistributeWindow : RunAfterExchange;
        default:
            if (node.children.size() == 1) {
                return RunAfterExchange;
            }
            return IsJoin(node) ? DistributeJoin : RunInOneTask;
    }
}

}  // namespace

Fragment DistributeOperator(StageBuilder& builder, OperatorPointer plan, const BindingList& required) {
    const double row_count = EstimateRowCount(builder, *plan);
    if (plan->children.empty() || !IsDistributed(*plan)) {
        return SelectColumns(MakeFragment(std::move(plan), row_count), required);
    }
    if (plan->type == LOGICAL_WINDOW &&
        std::ranges::count(required, plan->GetTableIndex()[0], &duckdb::ColumnBinding::table_index) == 0) {
        return DistributeOperator(builder, std::move(plan->children[0]), required);  // DuckDB keeps an unused window.
    }
    const auto distribute = GetDistributionRule(builder, *plan);
    auto fragment = distribute(builder, std::move(plan), required);
    fragment.row_count = row_count;
    return fragment;
}

Fragment DistributeResult(StageBuilder& builder, OperatorPointer plan, const BindingList& required) {
    if (plan->type == LOGICAL_MATERIALIZED_CTE && IsDistributed(*plan)) {
        return DistributeCte<DistributeResult>(builder, std::move(plan), required);
    }
    if (plan->type == LOGICAL_PROJECTION && IsDistributed(*plan)) {
        const auto columns = GetRequiredChildColumns(*plan, 0, required);
        auto rows = DistributeResult(builder, std::move(plan->children[0]), columns);
        return ApplyOperator(builder.GetContext(), std::move(plan), std::move(rows), required);
    }
    if (plan->type != LOGICAL_ORDER_BY || HasVolatileExpression(*plan) ||
        !IsProbablyLarge(builder, *plan->children[0])) {
        return DistributeOperator(builder, std::move(plan), required);
    }
    auto rows = DistributeChild(builder, *plan, 0, required);
    if (!rows.IsComplete()) {
        rows = PartitionByRanges(builder, std::move(rows), plan->Cast<duckdb::LogicalOrder>().orders);
    }
    return ApplyOperator(builder.GetContext(), std::move(plan), std::move(rows), required);
}

Fragment DistributeChild(StageBuilder& builder, LogicalOperator& node, size_t child_index,
                         const BindingList& required) {
    const auto columns = GetRequiredChildColumns(node, child_index, required);
    return DistributeOperator(builder, std::move(node.children[child_index]), columns);
}

}  // namespace splitplan::staging
