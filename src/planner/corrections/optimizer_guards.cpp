#include "planner/corrections/optimizer_guards.hpp"

#include <duckdb/optimizer/rule/comparison_simplification.hpp>
#include <duckdb/optimizer/rule/in_clause_simplification.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>

#include "planner/staging/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::BoundCastExpression;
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

template <typename BaseRule>
void ReplaceRule(duckdb::ExpressionRewriter& rewriter) {
    for (auto& rule : rewriter.rules) {
        if (dynamic_cast<BaseRule*>(rule.get()) != nullptr) {
            rule = duckdb::make_uniq<LosslessCastRule<BaseRule>>(rewriter);
        }
    }
}

void GuardGroups(duckdb::LogicalAggregate& aggregate) {
    for (size_t index = 0; index < aggregate.groups.size(); ++index) {
        if (std::ranges::any_of(aggregate.grouping_sets, [&](const auto& set) { return !set.contains(index); })) {
            auto& group = aggregate.groups[index];
            const auto type = group->return_type;
            group = MakeUnaryOperator(duckdb::ExpressionType::OPERATOR_COALESCE, type, std::move(group));
        }
    }
}

void GuardAsofInputs(duckdb::LogicalOperator& join) {
    for (const size_t side : {staging::kLeftSide, staging::kRightSide}) {
        if (staging::PreservesUnmatchedRows(staging::GetJoinType(join), 1 - side)) {
            auto guard = duckdb::make_uniq<duckdb::LogicalOrder>(duckdb::vector<duckdb::BoundOrderByNode>());
            guard->AddChild(std::move(join.children[side]));
            join.children[side] = std::move(guard);
        }
    }
}

void RemoveGroupGuards(duckdb::LogicalAggregate& aggregate) {
    for (auto& group : aggregate.groups) {
        if (group->type == duckdb::ExpressionType::OPERATOR_COALESCE) {
            if (auto& operands = group->Cast<duckdb::BoundOperatorExpression>().children; operands.size() == 1) {
                group = std::move(operands[0]);
            }
        }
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

void AddOptimizerGuards(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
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
    if (plan->type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
        RemoveGroupGuards(plan->Cast<duckdb::LogicalAggregate>());
    } else if (plan->type == LOGICAL_ORDER_BY && plan->Cast<duckdb::LogicalOrder>().orders.empty()) {
        RemoveInputGuard(plan);
    }
}

}  // namespace splitplan
