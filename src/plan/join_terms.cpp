#include "plan/join_terms.hpp"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using enum duckdb::ExpressionType;

void CollectConjuncts(const Expression& predicate, ExpressionList& conjuncts) {
    if (predicate.type == CONJUNCTION_AND) {
        for (const auto& child : predicate.Cast<duckdb::BoundConjunctionExpression>().children) {
            CollectConjuncts(*child, conjuncts);
        }
    } else if (const auto* between = dynamic_cast<const duckdb::BoundBetweenExpression*>(&predicate)) {
        conjuncts.push_back(
            MakeComparison(between->lower_inclusive ? COMPARE_GREATERTHANOREQUALTO : COMPARE_GREATERTHAN,
                           between->input->Copy(), between->lower->Copy()));
        conjuncts.push_back(MakeComparison(between->upper_inclusive ? COMPARE_LESSTHANOREQUALTO : COMPARE_LESSTHAN,
                                           between->input->Copy(), between->upper->Copy()));
    } else {
        conjuncts.push_back(predicate.Copy());
    }
}

/// Makes the operands of `side` that can fail NULL for the rows that an infallible residual of that side rejects.
void GuardOperands(const JoinSides& sides, size_t side, JoinTerms& terms) {
    ExpressionList guards;
    for (const auto& residual : terms.residuals) {
        if (sides.FindOnlySide(*residual) == side && !CanFail(*residual)) {
            guards.push_back(residual->Copy());
        }
    }
    const auto guard = MakeConjunction(CONJUNCTION_AND, std::move(guards));
    for (auto& comparison : terms.comparisons) {
        if (auto& operand = GetOperand(comparison, side); guard && CanFail(*operand)) {
            operand = MakeValueOrNull(guard->Copy(), std::move(operand));
        }
    }
}

}  // namespace

JoinSides::JoinSides(duckdb::LogicalOperator& left_child) {
    const auto bindings = left_child.GetColumnBindings();
    left_columns_.insert(bindings.begin(), bindings.end());
}

std::optional<size_t> JoinSides::FindOnlySide(const Expression& expression) const {
    std::array<bool, 2> is_read{};
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
        expression, [&](const duckdb::BoundColumnRefExpression& reference) {
            is_read[left_columns_.contains(reference.binding) ? kLeftSide : kRightSide] = true;
        });
    if (is_read[kLeftSide] == is_read[kRightSide]) {
        return std::nullopt;
    }
    return is_read[kLeftSide] ? kLeftSide : kRightSide;
}

JoinTerms JoinSides::SplitPredicate(const Expression& predicate) const {
    ExpressionList conjuncts;
    CollectConjuncts(predicate, conjuncts);
    JoinTerms terms;
    for (auto& conjunct : conjuncts) {
        auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(conjunct.get());
        const auto first_side = comparison != nullptr ? FindOnlySide(*comparison->left) : std::nullopt;
        if (!first_side || FindOnlySide(*comparison->right) != 1 - *first_side) {
            terms.residuals.push_back(std::move(conjunct));
        } else if (first_side == kLeftSide) {
            terms.comparisons.push_back(
                MakeJoinCondition(comparison->type, std::move(comparison->left), std::move(comparison->right)));
        } else {
            terms.comparisons.push_back(MakeJoinCondition(duckdb::FlipComparisonExpression(comparison->type),
                                                          std::move(comparison->right), std::move(comparison->left)));
        }
    }
    GuardOperands(*this, kLeftSide, terms);
    GuardOperands(*this, kRightSide, terms);
    return terms;
}

bool CanFail(Expression& expression) { return expression.CanThrow() || FindFallibleFunction(expression); }

bool IsEquality(const duckdb::JoinCondition& comparison) {
    return comparison.comparison == COMPARE_EQUAL || comparison.comparison == COMPARE_NOT_DISTINCT_FROM;
}

bool IsInequality(const duckdb::JoinCondition& comparison) {
    return comparison.comparison == COMPARE_LESSTHAN || comparison.comparison == COMPARE_LESSTHANOREQUALTO ||
           comparison.comparison == COMPARE_GREATERTHAN || comparison.comparison == COMPARE_GREATERTHANOREQUALTO;
}

duckdb::JoinCondition MakeTruthComparison(ExpressionPointer predicate, size_t side) {
    const auto truth = duckdb::Value::BOOLEAN(true);
    auto comparison = MakeJoinCondition(COMPARE_EQUAL, MakeConstant(truth), MakeConstant(truth));
    GetOperand(comparison, side) = std::move(predicate);
    return comparison;
}

ExpressionList ListDisjuncts(const Expression& predicate) {
    ExpressionList disjuncts;
    if (predicate.type == CONJUNCTION_OR) {
        for (const auto& child : predicate.Cast<duckdb::BoundConjunctionExpression>().children) {
            auto nested_disjuncts = ListDisjuncts(*child);
            if (nested_disjuncts.empty()) {
                disjuncts.push_back(child->Copy());
            }
            std::ranges::move(nested_disjuncts, std::back_inserter(disjuncts));
        }
    } else if (predicate.type == COMPARE_IN) {
        const auto& operands = predicate.Cast<duckdb::BoundOperatorExpression>().children;
        for (const auto& element : operands | std::views::drop(1)) {
            disjuncts.push_back(MakeComparison(COMPARE_EQUAL, operands[0]->Copy(), element->Copy()));
        }
    }
    return disjuncts;
}

bool ComparesSides(const JoinSides& sides, const ExpressionList& disjuncts) {
    return std::ranges::any_of(
        disjuncts, [&](const auto& disjunct) { return !sides.SplitPredicate(*disjunct).comparisons.empty(); });
}

ExpressionPointer MakeConjunction(duckdb::ExpressionType type, ExpressionList operands) {
    if (operands.size() <= 1) {
        return operands.empty() ? nullptr : std::move(operands[0]);
    }
    auto conjunction = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(type);
    conjunction->children = std::move(operands);
    return conjunction;
}

ExpressionPointer CombineTerms(JoinTerms terms) {
    ExpressionList conjuncts;
    for (auto& comparison : terms.comparisons) {
        conjuncts.push_back(duckdb::JoinCondition::CreateExpression(std::move(comparison)));
    }
    std::ranges::move(terms.residuals, std::back_inserter(conjuncts));
    return MakeConjunction(CONJUNCTION_AND, std::move(conjuncts));
}

bool IsRewritableAnyJoin(duckdb::LogicalOperator& node) {
    const auto* join = dynamic_cast<duckdb::LogicalAnyJoin*>(&node);
    return join != nullptr && join->join_type != duckdb::JoinType::MARK &&
           join->join_type != duckdb::JoinType::SINGLE && !node.HasProjectionMap() && !IsVolatile(*join->condition);
}

OperatorPointer MakeComparisonJoin(duckdb::LogicalOperator& join, JoinTerms terms) {
    auto result = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(GetJoinType(join));
    result->children = std::move(join.children);
    result->conditions = std::move(terms.comparisons);
    result->predicate = MakeConjunction(CONJUNCTION_AND, std::move(terms.residuals));
    result->SetEstimatedCardinality(join.estimated_cardinality);
    return result;
}

}  // namespace splitplan
