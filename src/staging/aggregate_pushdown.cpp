#include "staging/aggregate_pushdown.hpp"

#include <algorithm>
#include <set>

#include "plan/aggregate_decomposition.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "staging/cardinality.hpp"
#include "staging/infallible_expressions.hpp"

namespace splitplan::staging {
namespace {

using duckdb::JoinType;
using duckdb::LogicalAggregate;
using duckdb::LogicalOperator;

/// An aggregate, with its expressions in terms of the join below it.
struct JoinAggregate {
    OperatorPointer* join = nullptr;
    ExpressionList groups;
    ExpressionList calls;
};

std::optional<JoinAggregate> MatchJoinAggregate(LogicalAggregate& aggregate) {
    constexpr int kMaxProjectionCount = 2;  // Each can multiply the size of the expressions.
    JoinAggregate match{.join = aggregate.children.data(),
                        .groups = CopyExpressions(aggregate.groups),
                        .calls = CopyExpressions(aggregate.expressions)};
    for (int count = 0;
         count < kMaxProjectionCount && (*match.join)->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION;
         ++count) {
        if (HasVolatileExpression(**match.join)) {
            return std::nullopt;
        }
        for (ExpressionList* expressions : {&match.groups, &match.calls}) {
            for (ExpressionPointer& expression : *expressions) {
                expression = InlineDefinitions(*expression, (*match.join)->expressions);
            }
        }
        match.join = (*match.join)->children.data();
    }
    LogicalOperator& join = **match.join;
    if (!IsEquiJoin(join) || HasVolatileExpression(join) || HasVolatileExpression(aggregate)) {
        return std::nullopt;
    }
    const JoinType type = GetJoinType(join);
    const bool outputs_pairs =
        type == JoinType::INNER || type == JoinType::LEFT || type == JoinType::RIGHT || type == JoinType::OUTER;
    return outputs_pairs ? std::optional(std::move(match)) : std::nullopt;
}

bool IsColumn(const ExpressionPointer& expression) { return GetReferencedBinding(*expression).has_value(); }

/// Returns true if a row in which every column is NULL does not affect the aggregate `expression`.
bool IgnoresNullRow(const duckdb::Expression& expression) {
    static const std::set<std::string> kNames = {"avg", "count", "max", "min", "sum"};
    const auto& call = expression.Cast<duckdb::BoundAggregateExpression>();
    return kNames.contains(call.function.name) && call.children.size() == 1 && IsColumn(call.children[0]);
}

/// Returns the groups of the aggregate below the join, if `match` can aggregate `side` first.
std::optional<ExpressionList> FindPartialGroups(JoinAggregate& match, size_t side) {
    LogicalOperator& join = **match.join;
    const BindingList columns = join.children[side]->GetColumnBindings();
    const BindingList other_columns = join.children[1 - side]->GetColumnBindings();
    const bool is_padded = PreservesUnmatchedRows(GetJoinType(join), 1 - side);
    for (const ExpressionPointer& call : match.calls) {
        if (!IsDecomposable(*call) || ReadsAnyOf(*call, other_columns) || (is_padded && !IgnoresNullRow(*call))) {
            return std::nullopt;
        }
    }
    ExpressionList groups;
    for (duckdb::JoinCondition* condition : GetKeyConditions(join)) {
        groups.push_back(GetOperand(*condition, side)->Copy());
    }
    for (const ExpressionPointer& group : match.groups) {
        if (ReadsAnyOf(*group, columns)) {
            if (ReadsAnyOf(*group, other_columns) || (is_padded && !IsColumn(group))) {
                return std::nullopt;
            }
            AddOutputColumn(groups, /*table_index=*/0, group->Copy());
        }
    }
    return std::ranges::all_of(groups, HasBinaryEquality, &duckdb::Expression::return_type)
               ? std::optional(std::move(groups))
               : std::nullopt;
}

/// A scan looks up a broadcast row and aggregates by its few groups much faster than it can aggregate by the join key.
/// So the pushdown pays only if the other side is large, and that is impossible or the groups are as many anyway.
bool ShouldPushAggregate(const StageBuilder& builder, LogicalAggregate& aggregate, LogicalOperator& join, size_t side,
                         const ExpressionList& partial_groups) {
    constexpr double kMinRowsPerGroup = 4;
    constexpr double kEstimateTolerance = 2;
    const StagePlannerOptions& options = builder.GetOptions();
    LogicalOperator& input = *join.children[side];
    LogicalOperator& other_input = *join.children[1 - side];
    const double other_row_count = EstimateRowCount(builder, other_input);
    if (other_row_count <= static_cast<double>(options.max_gather_rows) || !IsDistributed(input)) {
        return false;
    }
    const double partial_row_count = EstimateGroupCount(builder, input, partial_groups);
    other_input.ResolveOperatorTypes();
    const bool needs_shuffle =
        other_row_count * EstimateRowBytes(other_input.types) > static_cast<double>(options.max_broadcast_bytes);
    return partial_row_count * kMinRowsPerGroup <=
               std::min(EstimateRowCount(builder, input), EstimateRowCount(builder, join)) &&
           (needs_shuffle || partial_row_count <= kEstimateTolerance * EstimateRowCount(builder, aggregate));
}

/// The partial aggregate also evaluates the rows that the join discards.
bool CanEvaluateAllRows(const StageBuilder& builder, LogicalOperator& input, const ExpressionList& expressions) {
    return std::ranges::all_of(expressions, [&](const ExpressionPointer& expression) {
        return IsInfallible(builder.GetOptions(), input, *expression);
    });
}

OperatorPointer PushAggregate(StageBuilder& builder, LogicalAggregate& aggregate, JoinAggregate match, size_t side) {
    auto& join = (*match.join)->Cast<duckdb::LogicalComparisonJoin>();
    const BindingList columns = join.children[side]->GetColumnBindings();
    const auto make_aggregate = [&] {
        const auto group_index = builder.AllocateTableIndex();
        return duckdb::make_uniq<LogicalAggregate>(group_index, builder.AllocateTableIndex(), ExpressionList());
    };
    auto partial = make_aggregate();
    auto merge = make_aggregate();
    for (duckdb::JoinCondition& condition : join.conditions) {
        ExpressionPointer& key = GetOperand(condition, side);
        key = AddOutputColumn(partial->groups, partial->group_index, std::move(key));
    }
    ExpressionList results;
    for (ExpressionPointer& group : match.groups) {
        results.push_back(MakeColumnReference(group->return_type, {merge->group_index, merge->groups.size()}));
        merge->groups.push_back(ReadsAnyOf(*group, columns)
                                    ? AddOutputColumn(partial->groups, partial->group_index, std::move(group))
                                    : std::move(group));
    }
    AggregateDecomposer decomposer(builder.GetContext(), partial->aggregate_index, merge->aggregate_index);
    for (const ExpressionPointer& call : match.calls) {
        results.push_back(decomposer.DecomposeAggregate(*call));
    }
    partial->expressions = std::move(decomposer.partial_aggregates);
    merge->expressions = std::move(decomposer.merge_aggregates);
    merge->grouping_sets = aggregate.grouping_sets;
    merge->grouping_functions = aggregate.grouping_functions;
    merge->groupings_index = aggregate.groupings_index;
    for (size_t index = 0; index < merge->grouping_functions.size(); ++index) {
        results.push_back(MakeColumnReference(duckdb::LogicalTypeId::BIGINT, {merge->groupings_index, index}));
    }
    partial->AddChild(std::move(join.children[side]));
    join.children[side] = std::move(partial);
    join.left_projection_map.clear();
    join.right_projection_map.clear();
    merge->AddChild(std::move(*match.join));
    auto plan = MakeProjection(builder.AllocateTableIndex(), std::move(results), std::move(merge));
    plan->ResolveOperatorTypes();
    return plan;
}

}  // namespace

OperatorPointer TryPushAggregateBelowJoin(StageBuilder& builder, LogicalAggregate& aggregate) {
    auto match = MatchJoinAggregate(aggregate);
    if (!match) {
        return nullptr;
    }
    LogicalOperator& join = **match->join;
    for (const size_t side : {kLeftSide, kRightSide}) {
        const auto groups = FindPartialGroups(*match, side);
        if (groups && ShouldPushAggregate(builder, aggregate, join, side, *groups) &&
            CanEvaluateAllRows(builder, *join.children[side], *groups) &&
            CanEvaluateAllRows(builder, *join.children[side], match->calls)) {
            return PushAggregate(builder, aggregate, std::move(*match), side);
        }
    }
    return nullptr;
}

}  // namespace splitplan::staging
