#include "duckdb_compat/optimizer_guards.hpp"

#include <duckdb/optimizer/rule/comparison_simplification.hpp>
#include <duckdb/optimizer/rule/equal_or_null_simplification.hpp>
#include <duckdb/optimizer/rule/in_clause_simplification.hpp>
#include <duckdb/optimizer/rule/move_constants.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "duckdb_compat/input_projection.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::BoundCastExpression;
using enum duckdb::ExpressionType;
using enum duckdb::LogicalOperatorType;

template <typename BaseRule>
class LosslessCastRule : public BaseRule {
public:
    using BaseRule::BaseRule;

    ExpressionPointer Apply(duckdb::LogicalOperator& node,
                            duckdb::vector<duckdb::reference<duckdb::Expression>>& matches, bool& has_changed,
                            bool is_root) override {
        bool has_lossy_cast = false;
        duckdb::ExpressionIterator::EnumerateChildren(matches[0].get(), [&](const duckdb::Expression& operand) {
            const auto* cast = dynamic_cast<const BoundCastExpression*>(&operand);
            has_lossy_cast |= cast != nullptr && (cast->try_cast || !cast->return_type.IsNumeric() ||
                                                  !cast->child->return_type.IsNumeric());
        });
        return has_lossy_cast ? nullptr : BaseRule::Apply(node, matches, has_changed, is_root);
    }
};

class NonNegatingMoveRule final : public duckdb::MoveConstantsRule {
public:
    using MoveConstantsRule::MoveConstantsRule;

    ExpressionPointer Apply(duckdb::LogicalOperator& node,
                            duckdb::vector<duckdb::reference<duckdb::Expression>>& matches, bool& has_changed,
                            bool is_root) override {
        const duckdb::Value& operand = matches[3].get().Cast<duckdb::BoundConstantExpression>().value;
        const bool is_negation =
            matches[2].get().Cast<duckdb::BoundFunctionExpression>().function.name == "*" && operand.ToString() == "-1";
        return is_negation ? nullptr : MoveConstantsRule::Apply(node, matches, has_changed, is_root);
    }
};

template <typename BaseRule, typename NewRule = LosslessCastRule<BaseRule>>
void ReplaceRule(duckdb::ExpressionRewriter& rewriter) {
    for (auto& rule : rewriter.rules) {
        if (dynamic_cast<BaseRule*>(rule.get()) != nullptr) {
            rule = duckdb::make_uniq<NewRule>(rewriter);
        }
    }
}

/// Applies `rule` to `predicate` and to the operands of its conjunctions, for which NULL has the effect of false.
void SimplifyEqualOrNull(duckdb::Rule& rule, duckdb::LogicalOperator& node, ExpressionPointer& predicate) {
    auto* conjunction = dynamic_cast<duckdb::BoundConjunctionExpression*>(predicate.get());
    if (conjunction == nullptr) {
        return;
    }
    for (auto& operand : conjunction->children) {
        SimplifyEqualOrNull(rule, node, operand);
    }
    duckdb::vector<duckdb::reference<duckdb::Expression>> matches{*predicate};
    bool has_changed = false;
    if (auto comparison = rule.Apply(node, matches, has_changed, false)) {
        predicate = std::move(comparison);
    }
}

/// Adds no second guard, because two guards around a TRY are the result of HideStatistics.
void GuardExpression(ExpressionPointer& expression) {
    if (expression->type != OPERATOR_COALESCE ||
        expression->Cast<duckdb::BoundOperatorExpression>().children.size() != 1) {
        const auto type = expression->return_type;
        expression = MakeUnaryOperator(OPERATOR_COALESCE, type, std::move(expression));
    }
}

/// Returns true if GROUP BY names `selected` by its position or alias. The binder then replaces its name with its
/// index.
bool IsGroupedByReference(const duckdb::Expression& selected) {
    return !selected.alias.empty() && std::ranges::all_of(selected.alias, duckdb::StringUtil::CharacterIsDigit);
}

/// The value is the result of IsGroupedByReference.
using SelectedColumns = duckdb::column_binding_map_t<bool>;

/// The binder makes two keys of `t.k` and `k`, and the select list reads only one. Adds both to each set that has
/// either. Two keys in `selected_columns` stay apart: they can differ in a cast that the binder has removed.
/// As in DuckDB, a plain column that is grouped by position or alias merges regardless.
void CompleteGroupingSets(duckdb::LogicalAggregate& aggregate, const SelectedColumns& selected_columns) {
    const ExpressionList& groups = aggregate.groups;
    const auto is_selected = [&](size_t index) {
        const auto selected = selected_columns.find({aggregate.group_index, index});
        return selected != selected_columns.end() && !(selected->second && GetReferencedBinding(*groups[index]));
    };
    const auto original_sets = aggregate.grouping_sets;
    for (size_t index = 0; original_sets.size() > 1 && index < groups.size(); ++index) {
        for (size_t other_index = 0; other_index < groups.size(); ++other_index) {
            if (other_index == index || (is_selected(index) && is_selected(other_index)) ||
                groups[index]->IsFoldable() || !AreIdentical(*groups[index], *groups[other_index])) {
                continue;
            }
            for (size_t set_index = 0; set_index < original_sets.size(); ++set_index) {
                if (original_sets[set_index].contains(other_index)) {
                    aggregate.grouping_sets[set_index].insert(index);
                }
            }
        }
    }
}

/// DuckDB merges duplicate keys across grouping sets, and does not adjust the arguments of GROUPING().
void GuardGroups(duckdb::LogicalAggregate& aggregate) {
    for (size_t index = 0; index < aggregate.groups.size(); ++index) {
        if (!aggregate.grouping_functions.empty() ||
            std::ranges::any_of(aggregate.grouping_sets, [&](const auto& set) { return !set.contains(index); })) {
            GuardExpression(aggregate.groups[index]);
        }
    }
}

void GuardAsofInputs(duckdb::LogicalOperator& join) {
    for (const size_t side : {kLeftSide, kRightSide}) {
        if (PreservesUnmatchedRows(GetJoinType(join), 1 - side)) {
            auto guard = duckdb::make_uniq<duckdb::LogicalOrder>(duckdb::vector<duckdb::BoundOrderByNode>());
            guard->AddChild(std::move(join.children[side]));
            join.children[side] = std::move(guard);
        }
    }
}

/// Adds the table index of each column that is a conjunct of `filter`, with or without NOT.
void CollectTestedTables(const duckdb::LogicalOperator& filter, std::set<duckdb::idx_t>& table_indexes) {
    for (const auto& conjunct : filter.expressions) {
        const auto& operand =
            conjunct->type == OPERATOR_NOT ? conjunct->Cast<duckdb::BoundOperatorExpression>().children[0] : conjunct;
        if (const auto binding = GetReferencedBinding(*operand)) {
            table_indexes.insert(binding->table_index);
        }
    }
}

void GuardCorrelatedComparisons(duckdb::LogicalComparisonJoin& join,
                                const std::set<duckdb::idx_t>& tested_table_indexes) {
    std::vector<duckdb::BoundComparisonExpression*> comparisons;
    VisitOperators(*join.children[kRightSide], [&](duckdb::LogicalOperator& node) {
        VisitExpressions(node, [&](duckdb::Expression& expression) {
            auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(&expression);
            if (comparison != nullptr && comparison->type != COMPARE_EQUAL && !comparison->left->IsFoldable() &&
                !comparison->right->IsFoldable()) {
                comparisons.push_back(comparison);
            }
        });
    });
    // A mark join that only a filter tests becomes a semi or anti join, for which `=` with `<>` is merged correctly.
    const bool remains_mark_join =
        join.join_type == duckdb::JoinType::MARK && !tested_table_indexes.contains(join.mark_index);
    if (remains_mark_join ||
        std::ranges::any_of(comparisons, [](const auto* comparison) { return comparison->type != COMPARE_NOTEQUAL; })) {
        for (auto* comparison : comparisons) {
            if (comparison->type != COMPARE_NOT_DISTINCT_FROM) {
                GuardExpression(comparison->left);
            }
        }
    }
}

/// TRY has no statistics. The two guards around it tell it from a TRY of the query.
void HideStatistics(ExpressionPointer& expression) {
    const auto type = expression->return_type;
    expression = MakeUnaryOperator(OPERATOR_TRY, type, std::move(expression));
    GuardExpression(expression);
    expression = MakeUnaryOperator(OPERATOR_COALESCE, type, std::move(expression));
}

/// Scans have no statistics here, so only an expression that returns constants gives a column any.
bool CanHaveStatistics(const ExpressionPointer& expression) {
    bool has_case = false;
    duckdb::ExpressionIterator::VisitExpressionClass(*expression, duckdb::ExpressionClass::BOUND_CASE,
                                                     [&](const duckdb::Expression&) { has_case = true; });
    return has_case || expression->IsFoldable();
}

/// Moves the expressions of `projection` to a new one below it, so that constant folding cannot remove their guards.
void HideColumnStatistics(duckdb::Binder& binder, duckdb::LogicalProjection& projection) {
    auto source =
        duckdb::make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(projection.expressions));
    projection.expressions.clear();
    for (const auto& expression : source->expressions) {
        const duckdb::ColumnBinding binding(source->table_index, projection.expressions.size());
        projection.expressions.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
            expression->GetName(), expression->return_type, binding));
        if (CanHaveStatistics(expression)) {
            HideStatistics(projection.expressions.back());
        }
    }
    source->children.swap(projection.children);
    projection.AddChild(std::move(source));
}

/// DuckDB makes an anti join empty if statistics prove its condition, although an empty right side keeps every row.
void GuardAntiJoins(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
    bool has_anti_join = false;
    std::set<const duckdb::LogicalOperator*> unread_projections{&plan};
    std::vector<duckdb::LogicalProjection*> projections;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            if (node.type == LOGICAL_DELIM_JOIN && join->join_type == duckdb::JoinType::MARK) {
                has_anti_join = true;  // NOT EXISTS becomes one.
                unread_projections.insert(node.children[kRightSide].get());
            } else if (join->join_type == duckdb::JoinType::ANTI) {
                has_anti_join = true;
                for (auto& condition : join->conditions) {
                    if (CanHaveStatistics(condition.right)) {
                        HideStatistics(condition.right);
                    }
                }
            }
        } else if (node.type == LOGICAL_PROJECTION && !unread_projections.contains(&node) &&
                   std::ranges::any_of(node.expressions, CanHaveStatistics)) {
            projections.push_back(&node.Cast<duckdb::LogicalProjection>());
        }
    });
    for (auto* projection : has_anti_join ? std::span(projections) : std::span<duckdb::LogicalProjection*>()) {
        HideColumnStatistics(binder, *projection);
    }
}

bool HasLongInList(duckdb::LogicalOperator& node) {
    constexpr size_t kMinMarkJoinValueCount = 5;
    bool has_list = false;
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        has_list |= (expression.type == COMPARE_IN || expression.type == COMPARE_NOT_IN) &&
                    expression.Cast<duckdb::BoundOperatorExpression>().children.size() > kMinMarkJoinValueCount;
    });
    return has_list;
}

bool IsDistinctOrSorted(const duckdb::LogicalOperator& node) {
    return node.type == LOGICAL_FILTER ? IsDistinctOrSorted(*node.children[0])
                                       : node.type == LOGICAL_DISTINCT || node.type == LOGICAL_ORDER_BY;
}

/// Returns the operand of `expression` if that is an operator of `type` with one operand, and otherwise nullptr.
ExpressionPointer* FindOperand(ExpressionPointer* expression, duckdb::ExpressionType type) {
    if (expression == nullptr || (*expression)->type != type) {
        return nullptr;
    }
    auto& operands = (*expression)->Cast<duckdb::BoundOperatorExpression>().children;
    return operands.size() == 1 ? operands.data() : nullptr;
}

void RemoveExpressionGuards(ExpressionPointer& expression) {
    if (auto* hidden =
            FindOperand(FindOperand(FindOperand(&expression, OPERATOR_COALESCE), OPERATOR_COALESCE), OPERATOR_TRY)) {
        expression = std::move(*hidden);
        RemoveExpressionGuards(expression);
        return;
    }
    duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                  [](ExpressionPointer& child) { RemoveExpressionGuards(child); });
    if (auto* operand = FindOperand(&expression, OPERATOR_COALESCE)) {
        expression = std::move(*operand);
    }
}

void RemoveInputGuard(OperatorPointer& guard) {
    auto projection_map = std::move(guard->Cast<duckdb::LogicalOrder>().projection_map);
    guard = std::move(guard->children[0]);
    if (!projection_map.empty()) {
        auto selection = duckdb::make_uniq<duckdb::LogicalFilter>();
        selection->projection_map = std::move(projection_map);
        selection->AddChild(std::move(guard));
        guard = std::move(selection);
    }
}

}  // namespace

void KeepLossyCasts(const PassContext& context, OperatorPointer& /*plan*/) {
    ReplaceRule<duckdb::ComparisonSimplificationRule>(context.optimizer->rewriter);
    ReplaceRule<duckdb::InClauseSimplificationRule>(context.optimizer->rewriter);
}

void KeepNegatingProducts(const PassContext& context, OperatorPointer& /*plan*/) {
    ReplaceRule<duckdb::MoveConstantsRule, NonNegatingMoveRule>(context.optimizer->rewriter);
}

void RestrictEqualOrNullRule(const PassContext& context, OperatorPointer& plan) {
    std::erase_if(context.optimizer->rewriter.rules, [](const auto& rule) {
        return dynamic_cast<duckdb::EqualOrNullSimplification*>(rule.get()) != nullptr;
    });
    duckdb::EqualOrNullSimplification rule(context.optimizer->rewriter);
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type == LOGICAL_FILTER) {
            for (auto& predicate : node.expressions) {
                SimplifyEqualOrNull(rule, node, predicate);
            }
        } else if (auto* join = dynamic_cast<duckdb::LogicalAnyJoin*>(&node);
                   join != nullptr && join->join_type != duckdb::JoinType::MARK) {
            SimplifyEqualOrNull(rule, node, join->condition);
        }
    });
}

void IsolateJoinInputs(const PassContext& context, OperatorPointer& plan) {
    if (!ContainsOperator(*plan, HasLongInList)) {
        return;
    }
    VisitPaths(*plan, [&](const AncestorPath& path) {
        for (size_t side = 0; IsJoin(*path.back()) && side < path.back()->children.size(); ++side) {
            if (IsDistinctOrSorted(*path.back()->children[side])) {
                ProjectInput(context.optimizer->binder, path, side);
            }
        }
    });
}

void AddOptimizerGuards(const PassContext& context, OperatorPointer& plan) {
    GuardAntiJoins(context.optimizer->binder, *plan);
    std::set<duckdb::idx_t> tested_table_indexes;
    SelectedColumns selected_columns;
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type == LOGICAL_FILTER) {
            CollectTestedTables(node, tested_table_indexes);
        } else if (node.type == LOGICAL_DELIM_JOIN) {
            GuardCorrelatedComparisons(node.Cast<duckdb::LogicalComparisonJoin>(), tested_table_indexes);
        } else if (node.type == LOGICAL_PROJECTION) {
            for (const auto& expression : node.expressions) {
                selected_columns[GetReferencedBinding(*expression).value_or(duckdb::ColumnBinding())] |=
                    IsGroupedByReference(*expression);
            }
        } else if (node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
            CompleteGroupingSets(node.Cast<duckdb::LogicalAggregate>(), selected_columns);
            GuardGroups(node.Cast<duckdb::LogicalAggregate>());
        } else if (node.type == LOGICAL_ASOF_JOIN) {
            GuardAsofInputs(node);
        }
    });
}

void RemoveOptimizerGuards(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        RemoveOptimizerGuards(context, child);
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        *plan, [](ExpressionPointer* root) { RemoveExpressionGuards(*root); });
    if (plan->type == LOGICAL_ORDER_BY && plan->Cast<duckdb::LogicalOrder>().orders.empty()) {
        RemoveInputGuard(plan);
    }
}

}  // namespace splitplan
