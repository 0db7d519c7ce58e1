#include "placement/eager_aggregation.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "placement/input_join.hpp"
#include "placement/input_reduction.hpp"
#include "plan/aggregate_decomposition.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::JoinType;
using duckdb::LogicalAggregate;
using enum duckdb::LogicalOperatorType;

/// Returns the lowest aggregate in the chain of unary operators that starts at `plan`.
LogicalAggregate* FindLowestAggregate(duckdb::LogicalOperator& plan) {
    LogicalAggregate* aggregate = nullptr;
    for (auto* node = &plan; node->children.size() == 1; node = node->children[0].get()) {
        aggregate = node->type == LOGICAL_AGGREGATE_AND_GROUP_BY ? &node->Cast<LogicalAggregate>() : aggregate;
    }
    return aggregate;
}

void InlineProjections(LogicalAggregate& aggregate) {
    auto& child = aggregate.children[0];
    while (child->type == LOGICAL_PROJECTION && !HasVolatileExpression(*child)) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(aggregate, [&](ExpressionPointer* expression) {
            *expression = InlineDefinitions(**expression, child->expressions);
        });
        child = std::move(child->children[0]);
    }
}

bool IgnoresDuplicates(const duckdb::Expression& expression) {
    const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
    return aggregate.IsDistinct() ||
           aggregate.function.distinct_dependent == duckdb::AggregateDistinctDependent::NOT_DISTINCT_DEPENDENT;
}

bool IsRewritable(LogicalAggregate& aggregate, const InputJoin& match) {
    const auto type = match.join->join_type;
    const auto keys = match.CopyKeys(match.input_side);
    const auto local_columns = match.GetInput().GetColumnBindings();
    const auto remote_columns = match.GetRemoteSide().GetColumnBindings();
    const auto is_valid_key = [](const auto& key) { return key->type == ExpressionType::BOUND_COLUMN_REF; };
    const auto is_valid_group = [&](const auto& group) {
        return !ReadsAnyOf(*group, local_columns) || !ReadsAnyOf(*group, remote_columns);
    };
    const auto is_valid_aggregate = [&](const auto& call) {
        return ReadsAnyOf(*call, local_columns) ? ReadsOnly(*call, local_columns) && IgnoresDuplicates(*call)
                                                : IsDecomposable(*call);
    };
    return aggregate.children[0].get() == match.join && !HasVolatileExpression(aggregate) &&
           !HasVolatileExpression(*match.join) &&
           (type == JoinType::INNER || type == JoinType::LEFT || type == JoinType::RIGHT) &&
           keys.size() == match.join->conditions.size() && std::ranges::all_of(keys, is_valid_key) &&
           std::ranges::all_of(aggregate.groups, is_valid_group) &&
           std::ranges::all_of(aggregate.expressions, is_valid_aggregate);
}

/// Returns the pointer that owns `node`, which is in the chain of unary operators that starts at `plan`.
OperatorPointer& FindOwner(OperatorPointer& plan, const duckdb::LogicalOperator& node) {
    return plan.get() == &node ? plan : FindOwner(plan->children[0], node);
}

/// Makes the join of `match` read the output of `distinct_keys` instead of its input.
void ReplaceInputWithKeys(const InputJoin& match, duckdb::LogicalOperator& distinct_keys) {
    auto keys = MakeOutputReferences(distinct_keys);
    for (size_t index = 0; index < keys.size(); ++index) {
        auto& condition = match.join->conditions[index];
        (match.input_side == 0 ? condition.left : condition.right) = std::move(keys[index]);
    }
    match.join->children[match.input_side] = MakeInputForSubtree(distinct_keys, match.GetInput().input_id);
    match.join->left_projection_map.clear();
    match.join->right_projection_map.clear();
}

/// Turns `aggregate` into the step that merges the output of `partial`, and fills in the groups and aggregates of
/// `partial`. Returns the original output columns as expressions over the new ones.
ExpressionList SplitAggregate(duckdb::ClientContext& context, LogicalAggregate& aggregate, LogicalAggregate& partial,
                              const InputJoin& match) {
    const auto remote_columns = match.GetRemoteSide().GetColumnBindings();
    auto outputs = MakeOutputReferences(aggregate);
    for (auto& group : aggregate.groups) {
        if (ReadsAnyOf(*group, remote_columns)) {
            group = AddOutputColumn(partial.groups, partial.group_index, std::move(group));
        }
    }
    AggregateDecomposer decomposer(context, partial.aggregate_index, aggregate.aggregate_index);
    for (size_t index = 0; index < aggregate.expressions.size(); ++index) {
        auto& call = aggregate.expressions[index];
        outputs[aggregate.groups.size() + index] =
            ReadsAnyOf(*call, match.GetInput().bindings)
                ? AddOutputColumn(decomposer.merge_aggregates, aggregate.aggregate_index, call->Copy())
                : decomposer.DecomposeAggregate(*call);
    }
    aggregate.expressions = std::move(decomposer.merge_aggregates);
    aggregate.distinct_validity = duckdb::TupleDataValidityType::CAN_HAVE_NULL_VALUES;
    partial.expressions = std::move(decomposer.partial_aggregates);
    partial.expressions.push_back(BindAggregateCall(context, "count_star", {}));
    return outputs;
}

/// Joins `input` to the downloaded `partial` aggregates, whose first columns are the join keys.
OperatorPointer JoinPartialAggregates(const InputJoin& match, duckdb::LogicalOperator& partial, OperatorPointer input,
                                      ExpressionList input_keys) {
    // The partial rows with NULL keys stand for the unmatched rows of whichever side the remote join preserves.
    return MakeKeyJoin(
        match.PreservesRemoteRows() ? JoinType::RIGHT : JoinType::INNER,
        match.PreservesInputRows() ? ExpressionType::COMPARE_NOT_DISTINCT_FROM : ExpressionType::COMPARE_EQUAL,
        std::move(input), std::move(input_keys), MakeInputForSubtree(partial, kDownloadedInputId),
        MakeOutputReferences(partial));
}

}  // namespace

std::optional<EagerAggregation> PlanEagerAggregation(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                     uint32_t input_id) {
    EagerAggregation plans{.result = CopyPlan(context, plan)};
    auto* aggregate = FindLowestAggregate(*plans.result);
    const auto match = FindInputJoin(*plans.result, input_id);
    if (aggregate == nullptr || !match) {
        return std::nullopt;
    }
    InlineProjections(*aggregate);
    if (!IsRewritable(*aggregate, *match)) {
        return std::nullopt;
    }

    TableIndexAllocator indexes(plan);
    auto input = CopyPlan(context, match->GetInput());
    auto input_keys = match->CopyKeys(match->input_side);
    plans.distinct_keys = MakeSort(MakeDistinct(indexes, CopyExpressions(input_keys), CopyPlan(context, *input)));

    const auto output_bindings = aggregate->GetColumnBindings();
    const auto partial_group_index = indexes.AllocateIndex();
    plans.partial_aggregates =
        MakeGrouping(partial_group_index, indexes.AllocateIndex(), MakeOutputReferences(*plans.distinct_keys));
    auto outputs = SplitAggregate(context, *aggregate, plans.partial_aggregates->Cast<LogicalAggregate>(), *match);
    ReplaceInputWithKeys(*match, *plans.distinct_keys);
    plans.partial_aggregates->AddChild(std::move(aggregate->children[0]));
    aggregate->children[0] =
        JoinPartialAggregates(*match, *plans.partial_aggregates, std::move(input), std::move(input_keys));

    auto& projection = FindOwner(plans.result, *aggregate);
    projection = MakeProjection(indexes.AllocateIndex(), std::move(outputs), std::move(projection));
    for (auto* node = plans.result.get(); node != projection.get(); node = node->children[0].get()) {
        ReplaceBindings(*node, output_bindings, projection->GetColumnBindings());
    }
    return plans;
}

}  // namespace splitplan
