#include "staging/broadcast_join.hpp"

#include <duckdb/planner/expression/bound_unnest_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_unnest.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include <algorithm>
#include <utility>

#include "duckdb_compat/sort_keys.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"
#include "staging/key_semi_join.hpp"
#include "staging/partial_aggregate_merger.hpp"

namespace splitplan::staging {
namespace {

using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using enum duckdb::LogicalOperatorType;

void MoveBroadcastToSide(BroadcastJoin& join, size_t side) {
    if (std::exchange(join.broadcast_side, side) != side) {
        MirrorJoin(*join.node);
    }
}

Fragment JoinInEveryTask(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    std::vector<Fragment> inputs(2);
    inputs[join.broadcast_side] = std::move(join.broadcast_rows);
    inputs[1 - join.broadcast_side] = std::move(join.distributed_rows);
    return ApplyOperator(builder.GetContext(), std::move(join.node), std::move(inputs), required);
}

Fragment JoinInOneTask(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    join.distributed_rows = builder.GatherRows(std::move(join.distributed_rows));
    return JoinInEveryTask(builder, std::move(join), required);
}

/// Returns a join of `type` with the conditions of `join`, `rows` on the left and the broadcast rows on the right.
BroadcastJoin DeriveJoin(StageBuilder& builder, const BroadcastJoin& join, JoinType type, Fragment rows) {
    auto node = CopyPlan(builder.GetContext(), *join.node);
    auto& join_type = node->Cast<duckdb::LogicalJoin>().join_type;
    if (join.broadcast_side == kLeftSide) {
        join_type = JoinType::INNER;
        MirrorJoin(*node);
    }
    join_type = type;
    return {.node = std::move(node),
            .broadcast_side = kRightSide,
            .broadcast_rows = CopyFragment(builder.GetContext(), join.broadcast_rows),
            .distributed_rows = std::move(rows)};
}

/// Drops the distributed rows whose keys match no broadcast row.
void DropUnmatchedKeys(StageBuilder& builder, BroadcastJoin& join) {
    auto semi_join = MakeKeySemiJoin(*join.node, 1 - join.broadcast_side);
    if (!semi_join->conditions.empty()) {
        const auto columns = join.distributed_rows.columns;
        join.distributed_rows =
            ApplyOperator(builder.GetContext(), std::move(semi_join), std::move(join.distributed_rows),
                          CopyFragment(builder.GetContext(), join.broadcast_rows), columns);
    }
}

/// Reduces the distributed rows of a comparison join to each task's distinct operands, and gathers them.
void DeduplicateOperands(StageBuilder& builder, BroadcastJoin& join) {
    const auto group_index = builder.AllocateTableIndex();
    ExpressionList keys;
    for (auto& condition : join.node->Cast<LogicalComparisonJoin>().conditions) {
        auto& operand = GetOperand(condition, 1 - join.broadcast_side);
        operand = AddOutputColumn(keys, group_index, std::move(operand));
    }
    auto grouping = MakeGrouping(group_index, builder.AllocateTableIndex(), std::move(keys));
    const auto columns = grouping->GetColumnBindings();
    const auto merger = MakePartialAggregateMerger(builder, grouping->Cast<duckdb::LogicalAggregate>());
    join.distributed_rows =
        ApplyOperator(builder.GetContext(), std::move(grouping), std::move(join.distributed_rows), columns);
    join.distributed_rows.row_count = join.broadcast_rows.row_count;
    join.distributed_rows = builder.GatherRows(std::move(join.distributed_rows), std::nullopt, merger);
}

/// Reduces the distributed rows to each task's extreme operands of `inequality` for each key, and gathers them. If any
/// row satisfies it, an extreme one does.
void KeepExtremeOperands(StageBuilder& builder, BroadcastJoin& join, duckdb::JoinCondition& inequality) {
    auto& context = builder.GetContext();
    const size_t side = 1 - join.broadcast_side;
    const auto group_index = builder.AllocateTableIndex();
    const auto aggregate_index = builder.AllocateTableIndex();
    ExpressionList keys;
    for (auto* condition : GetKeyConditions(*join.node)) {
        auto& operand = GetOperand(*condition, side);
        operand = AddOutputColumn(keys, group_index, std::move(operand));
    }
    auto grouping = MakeGrouping(group_index, aggregate_index, std::move(keys));
    auto& operand = GetOperand(inequality, side);
    const auto type = operand->return_type;
    ExpressionList extremes;
    for (const char* name : {"min", "max"}) {
        extremes.push_back(AddOutputColumn(grouping->expressions, aggregate_index,
                                           BindAggregateCall(context, name, MakeExpressionList(operand->Copy()))));
    }
    auto columns = grouping->GetColumnBindings();
    const auto merger = MakePartialAggregateMerger(builder, grouping->Cast<duckdb::LogicalAggregate>());
    auto rows = ApplyOperator(context, std::move(grouping), std::move(join.distributed_rows), columns);
    rows.row_count = columns.size() > extremes.size() ? join.broadcast_rows.row_count : 1;
    rows = builder.GatherRows(std::move(rows), std::nullopt, merger);

    auto unnest = duckdb::make_uniq<duckdb::LogicalUnnest>(builder.AllocateTableIndex());
    auto element = duckdb::make_uniq<duckdb::BoundUnnestExpression>(type);
    columns.resize(columns.size() - extremes.size());
    columns.emplace_back(unnest->unnest_index, 0);
    element->child = BindScalarCall(context, "list_value", std::move(extremes));
    unnest->expressions.push_back(std::move(element));
    operand = MakeColumnReference(type, columns.back());
    join.distributed_rows = ApplyOperator(context, std::move(unnest), std::move(rows), columns);
}

/// Appends a unique BIGINT column to complete `rows` and broadcasts them.
Fragment AppendRowNumbers(StageBuilder& builder, Fragment rows) {
    auto row_number = duckdb::make_uniq<duckdb::BoundWindowExpression>(duckdb::ExpressionType::WINDOW_ROW_NUMBER,
                                                                       duckdb::LogicalTypeId::BIGINT, nullptr, nullptr);
    row_number->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
    row_number->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(builder.AllocateTableIndex());
    window->expressions.push_back(std::move(row_number));
    auto columns = rows.columns;
    columns.emplace_back(window->window_index, 0);
    return builder.BroadcastRows(ApplyOperator(builder.GetContext(), std::move(window), std::move(rows), columns));
}

/// Appends row numbers to the broadcast rows, and makes the key filters of the other side read the same new input.
void NumberBroadcastRows(StageBuilder& builder, BroadcastJoin& join) {
    const auto get_input = [&]() -> const LogicalInput& {
        return dynamic_cast<LogicalInput&>(*join.broadcast_rows.branches[0].plan);
    };
    const uint32_t old_input_id = get_input().input_id;
    const BindingList old_columns = get_input().bindings;
    join.broadcast_rows = AppendRowNumbers(builder, std::move(join.broadcast_rows));
    const auto redirect_filters = [&](duckdb::LogicalOperator& node) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        for (proto::KeyFilter& filter :
             scan != nullptr ? std::span(scan->key_filters) : std::span<proto::KeyFilter>()) {
            const auto index = filter.input_id() == old_input_id
                                   ? FindBinding(get_input().bindings, old_columns[filter.input_column_index()])
                                   : std::nullopt;
            if (index) {
                filter.set_input_id(get_input().input_id);
                filter.set_input_column_index(*index);
            }
        }
    };
    for (const Branch& branch : join.distributed_rows.branches) {
        VisitOperators(*branch.plan, redirect_filters);
    }
}

/// Returns the inner join of the distributed rows of `join`, which it consumes, with a copy of the broadcast rows.
Fragment FindMatches(StageBuilder& builder, BroadcastJoin& join, const BindingList& required) {
    auto rows = std::move(join.distributed_rows);
    return JoinInEveryTask(builder, DeriveJoin(builder, join, JoinType::INNER, std::move(rows)), required);
}

/// Returns true if each task should index its own rows and stop at the first match of each broadcast row. The pairs
/// that satisfy inequalities can be most of the cross product, but every task then probes all broadcast rows.
bool PrefersFirstMatches(StageBuilder& builder, BroadcastJoin& join) {
    using enum JoinType;
    const auto type = GetJoinType(*join.node);
    if (join.node->type != LOGICAL_COMPARISON_JOIN ||
        (type != SEMI && type != RIGHT_SEMI && type != ANTI && type != RIGHT_ANTI) ||
        HasVolatileExpression(*join.node)) {
        return false;
    }
    const bool has_index_bound =
        std::ranges::any_of(join.node->Cast<LogicalComparisonJoin>().conditions, [](const auto& condition) {
            const auto& operand_type = condition.left->return_type;
            return IsInequality(condition) && !operand_type.IsNested() &&
                   operand_type.id() != duckdb::LogicalTypeId::INTERVAL &&
                   operand_type.id() != duckdb::LogicalTypeId::TIME_TZ;
        });
    return has_index_bound &&
           (GetKeyConditions(*join.node).empty() ||
            join.broadcast_rows.row_count <= static_cast<double>(builder.GetOptions().max_gather_rows));
}

/// Returns each task's semi join of a copy of the broadcast rows with the distributed rows of `join`, which it
/// consumes.
Fragment FindFirstMatches(StageBuilder& builder, BroadcastJoin& join, const BindingList& required) {
    DropUnmatchedKeys(builder, join);
    auto rows = std::move(join.distributed_rows);
    auto semi_join = DeriveJoin(builder, join, JoinType::INNER, std::move(rows));
    MoveBroadcastToSide(semi_join, kLeftSide);
    semi_join.node->Cast<duckdb::LogicalJoin>().join_type = JoinType::SEMI;
    return JoinInEveryTask(builder, std::move(semi_join), required);
}

/// Returns an equi-join of `numbered_rows` to the numbers that occur in `matches`.
BroadcastJoin JoinByRowNumber(StageBuilder& builder, Fragment numbered_rows, Fragment matches) {
    const auto row_number = numbered_rows.columns.back();
    matches = SelectColumns(std::move(matches), {row_number});
    matches.columns = {{builder.AllocateTableIndex(), 0}};
    auto node = duckdb::make_uniq<LogicalComparisonJoin>(JoinType::INNER);
    node->conditions.push_back(MakeJoinCondition(duckdb::ExpressionType::COMPARE_EQUAL,
                                                 MakeColumnReference(duckdb::LogicalTypeId::BIGINT, matches.columns[0]),
                                                 MakeColumnReference(duckdb::LogicalTypeId::BIGINT, row_number)));
    return {.node = std::move(node),
            .broadcast_side = kRightSide,
            .broadcast_rows = std::move(numbered_rows),
            .distributed_rows = std::move(matches)};
}

/// Returns the broadcast rows with a match if `type` is SEMI, or without one if it is ANTI. Each task reports at most
/// two rows per broadcast row.
Fragment FilterBroadcastRows(StageBuilder& builder, BroadcastJoin join, JoinType type, const BindingList& required) {
    if (IsEquiJoin(*join.node)) {
        DropUnmatchedKeys(builder, join);
        DeduplicateOperands(builder, join);
    } else if (auto* inequality = FindOnlyInequality(builder.GetContext(), *join.node)) {
        DropUnmatchedKeys(builder, join);
        KeepExtremeOperands(builder, join, *inequality);
    } else {
        const auto find_matches = PrefersFirstMatches(builder, join) ? FindFirstMatches : FindMatches;
        NumberBroadcastRows(builder, join);
        auto matches = find_matches(builder, join, {join.broadcast_rows.columns.back()});
        join = JoinByRowNumber(builder, std::move(join.broadcast_rows), std::move(matches));
        DeduplicateOperands(builder, join);
    }
    MoveBroadcastToSide(join, kLeftSide);
    join.node->Cast<duckdb::LogicalJoin>().join_type = type;
    return JoinInOneTask(builder, std::move(join), required);
}

bool CanEvaluateTwice(const Fragment& rows) {
    constexpr size_t kMaxOperatorCount = 200;  // Nested outer joins would otherwise double the plan at each level.
    size_t operator_count = 0;
    return std::ranges::all_of(rows.branches, [&](const Branch& branch) {
        VisitOperators(*branch.plan, [&](duckdb::LogicalOperator&) { ++operator_count; });
        return operator_count <= kMaxOperatorCount && IsDeterministic(*branch.plan);
    });
}

/// Returns the matches of `join` and its unmatched broadcast rows. It probes once, and passes the matches through an
/// exchange, which costs less than probing an index that exceeds the CPU cache twice.
std::pair<Fragment, Fragment> ShareMatches(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    const auto broadcast_columns = join.broadcast_rows.columns;
    NumberBroadcastRows(builder, join);
    auto columns = required;
    columns.push_back(join.broadcast_rows.columns.back());
    auto matches = FindMatches(builder, join, columns);
    const double match_count = matches.row_count;
    matches = MakeFragment(builder.ShareRows(std::move(matches)), match_count);
    auto unmatched = FilterBroadcastRows(
        builder, JoinByRowNumber(builder, std::move(join.broadcast_rows), CopyFragment(builder.GetContext(), matches)),
        JoinType::ANTI, broadcast_columns);
    return {SelectColumns(std::move(matches), required), std::move(unmatched)};
}

/// Computes an outer join that preserves the broadcast rows as the union of a join that does not and of the unmatched
/// broadcast rows. It usually evaluates the distributed rows twice.
Fragment SplitOuterJoin(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    auto& rows = join.distributed_rows;
    if (!CanEvaluateTwice(rows)) {
        auto keys = rows.MakeReferences();
        rows.partition_columns.clear();
        rows = builder.ColocateRows(std::move(rows), MakeKeyList(keys));
    }
    if (rows.IsComplete()) {
        return JoinInOneTask(builder, std::move(join), required);
    }
    const auto type = GetJoinType(*join.node) == JoinType::OUTER ? JoinType::LEFT : JoinType::INNER;
    const auto broadcast_columns = join.broadcast_rows.columns;
    Fragment matched;
    Fragment unmatched;
    if (type == JoinType::INNER && !IsEquiJoin(*join.node) && !GetKeyConditions(*join.node).empty() &&
        join.broadcast_rows.row_count > static_cast<double>(builder.GetOptions().max_gather_rows)) {
        std::tie(matched, unmatched) = ShareMatches(builder, std::move(join), required);
    } else {
        matched = JoinInEveryTask(builder, DeriveJoin(builder, join, type, CopyFragment(builder.GetContext(), rows)),
                                  required);
        unmatched = FilterBroadcastRows(builder, std::move(join), JoinType::ANTI, broadcast_columns);
    }
    ExpressionList values;
    for (size_t index = 0; index < required.size(); ++index) {
        const auto& column_type = matched.types[index];
        values.push_back(FindBinding(broadcast_columns, required[index])
                             ? MakeColumnReference(column_type, required[index])
                             : MakeConstant(duckdb::Value(column_type)));
    }
    unmatched = ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(unmatched),
                                std::move(values), required);
    return ConcatenateFragments(std::move(matched), std::move(unmatched), required);
}

/// For `x IN (distributed rows)`, keeps one row per task for each matching value, one NULL and one other value. The
/// last two decide between FALSE and NULL.
void KeepMembershipWitnesses(StageBuilder& builder, BroadcastJoin& join) {
    const auto columns = join.distributed_rows.columns;
    const duckdb::ColumnBinding mark(builder.AllocateTableIndex(), 0);
    auto marked_columns = columns;
    marked_columns.push_back(mark);
    auto rows = std::move(join.distributed_rows);
    auto reverse_join = DeriveJoin(builder, join, JoinType::MARK, std::move(rows));
    reverse_join.node->Cast<duckdb::LogicalJoin>().mark_index = mark.table_index;
    rows = JoinInEveryTask(builder, std::move(reverse_join), marked_columns);

    const auto& value = *join.node->Cast<LogicalComparisonJoin>().conditions[0].right;
    auto matching_value = MakeValueOrNull(MakeColumnReference(duckdb::LogicalTypeId::BOOLEAN, mark), value.Copy());
    auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(
        MakeExpressionList(std::move(matching_value), MakeIsNotNull(value.Copy())), duckdb::DistinctType::DISTINCT_ON);
    join.distributed_rows = ApplyOperator(builder.GetContext(), std::move(distinct), std::move(rows), columns);
}

void ReduceMarkJoinInput(StageBuilder& builder, BroadcastJoin& join) {
    if (IsMembershipTest(*join.node)) {
        KeepMembershipWitnesses(builder, join);
    } else {
        DropUnmatchedKeys(builder, join);
        DeduplicateOperands(builder, join);
    }
}

/// Keeps each task's nearest right row for each broadcast left row. The overall nearest row is among them.
void KeepAsofCandidates(StageBuilder& builder, BroadcastJoin& join) {
    auto node = CopyPlan(builder.GetContext(), *join.node);
    node->Cast<duckdb::LogicalJoin>().join_type = JoinType::INNER;
    const auto columns = join.distributed_rows.columns;
    join.distributed_rows =
        ApplyOperator(builder.GetContext(), std::move(node), CopyFragment(builder.GetContext(), join.broadcast_rows),
                      std::move(join.distributed_rows), columns);
}

Fragment ApplyAsofJoin(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    if (!PreservesUnmatchedRows(GetJoinType(*join.node), kRightSide)) {
        if (join.broadcast_side == kRightSide) {
            return JoinInEveryTask(builder, std::move(join), required);
        }
        if (!join.node->Cast<LogicalComparisonJoin>().predicate) {
            KeepAsofCandidates(builder, join);
        }
    }
    return JoinInOneTask(builder, std::move(join), required);
}

}  // namespace

duckdb::JoinCondition* FindOnlyInequality(duckdb::ClientContext& context, duckdb::LogicalOperator& join) {
    if (join.type != LOGICAL_COMPARISON_JOIN || HasResidualPredicate(join) || HasVolatileExpression(join)) {
        return nullptr;
    }
    auto& conditions = join.Cast<LogicalComparisonJoin>().conditions;
    const auto condition = std::ranges::find_if_not(conditions, IsEquality);
    if (GetKeyConditions(join).size() + 1 != conditions.size() ||
        (!IsInequality(*condition) && condition->comparison != duckdb::ExpressionType::COMPARE_NOTEQUAL)) {
        return nullptr;
    }
    // min and max would apply a collation again, and do not order nested NULLs or time zones as a join does.
    const auto& type = condition->left->return_type;
    const bool is_collated =
        type.id() == duckdb::LogicalTypeId::VARCHAR &&
        (IsChangedBySort(context, type) || IsChangedBySort(context, condition->right->return_type));
    // DuckDB's nested loop semi join does not support intervals.
    const bool is_unsupported = type.id() == duckdb::LogicalTypeId::INTERVAL && conditions.size() == 1;
    return is_unsupported || type.IsNested() || type.id() == duckdb::LogicalTypeId::TIME_TZ || is_collated
               ? nullptr
               : &*condition;
}

Fragment ApplyBroadcastJoin(StageBuilder& builder, BroadcastJoin join, const BindingList& required) {
    if (join.distributed_rows.IsComplete()) {
        if (IsEquiJoin(*join.node) && duckdb::HasInverseJoinType(GetJoinType(*join.node))) {
            // DuckDB builds its hash table on the right side.
            MoveBroadcastToSide(
                join, join.broadcast_rows.row_count <= join.distributed_rows.row_count ? kRightSide : kLeftSide);
        }
        return JoinInOneTask(builder, std::move(join), required);
    }
    if (join.node->type == LOGICAL_ASOF_JOIN) {
        return ApplyAsofJoin(builder, std::move(join), required);
    }
    const auto type = GetJoinType(*join.node);
    if (type == (join.broadcast_side == kLeftSide ? JoinType::SEMI : JoinType::RIGHT_SEMI)) {
        return FilterBroadcastRows(builder, std::move(join), JoinType::SEMI, required);
    }
    if (!PreservesUnmatchedRows(type, join.broadcast_side)) {
        // DuckDB builds its hash table on the right side, and the scan fuses joins with an input on the right.
        MoveBroadcastToSide(join, kRightSide);
        return JoinInEveryTask(builder, std::move(join), required);
    }
    // The remaining rewrites evaluate the conditions twice.
    if (HasVolatileExpression(*join.node)) {
        return JoinInOneTask(builder, std::move(join), required);
    }
    if (type == JoinType::ANTI || type == JoinType::RIGHT_ANTI) {
        return FilterBroadcastRows(builder, std::move(join), JoinType::ANTI, required);
    }
    if (type == JoinType::SINGLE) {
        DropUnmatchedKeys(builder, join);
    } else if (type != JoinType::MARK) {
        return SplitOuterJoin(builder, std::move(join), required);
    } else if (join.node->type == LOGICAL_COMPARISON_JOIN) {
        ReduceMarkJoinInput(builder, join);
    }
    return JoinInOneTask(builder, std::move(join), required);
}

}  // namespace splitplan::staging
