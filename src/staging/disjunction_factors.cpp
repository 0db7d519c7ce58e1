#include "staging/disjunction_factors.hpp"

#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>

#include <algorithm>
#include <ranges>

#include "base/fast_path_metrics.hpp"
#include "plan/column_lineage.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_terms.hpp"

namespace splitplan::staging {
namespace {

using enum duckdb::ExpressionType;

constexpr size_t kMinFactoredOperandCount = 8;

/// Returns the operands of the conjunction `operand` that equate a column with a constant, and cannot fail.
std::vector<duckdb::BoundComparisonExpression*> ListConstantEqualities(duckdb::Expression& operand) {
    std::vector<duckdb::BoundComparisonExpression*> equalities;
    if (operand.type != CONJUNCTION_AND) {
        return equalities;
    }
    for (const auto& term : operand.Cast<duckdb::BoundConjunctionExpression>().children) {
        auto* equality = term->type == COMPARE_EQUAL ? &term->Cast<duckdb::BoundComparisonExpression>() : nullptr;
        if (equality != nullptr && GetEqualColumn(*equality->left) && equality->right->type == VALUE_CONSTANT &&
            !CanFail(*equality)) {
            equalities.push_back(equality);
        }
    }
    return equalities;
}

/// Returns nullptr unless each of `operands` has an equality on `column`.
ExpressionPointer CollectColumnEqualities(const ExpressionList& operands, const duckdb::Expression& column) {
    ExpressionList equalities;
    for (const auto& operand : operands) {
        const auto terms = ListConstantEqualities(*operand);
        const auto term = std::ranges::find_if(terms, [&](auto* term) { return AreIdentical(*term->left, column); });
        if (term == terms.end()) {
            return nullptr;
        }
        equalities.push_back((*term)->Copy());
    }
    return MakeConjunction(CONJUNCTION_OR, std::move(equalities));
}

void FactorFilter(duckdb::LogicalOperator& filter) {
    constexpr size_t kMaxFactorCount = 4;
    ExpressionList factors;
    for (const auto& predicate : filter.expressions) {
        const ExpressionList operands =
            predicate->type == CONJUNCTION_OR ? ListDisjuncts(*predicate) : ExpressionList();
        if (operands.size() < kMinFactoredOperandCount) {
            continue;
        }
        for (const auto* term : ListConstantEqualities(*operands[0]) | std::views::take(kMaxFactorCount)) {
            if (auto factor = CollectColumnEqualities(operands, *term->left)) {
                CountFastPathUse("factor_disjunctions");
                factors.push_back(std::move(factor));
            }
        }
    }
    filter.expressions.insert(filter.expressions.begin(), std::move_iterator(factors.begin()),
                              std::move_iterator(factors.end()));
}

}  // namespace

void FactorDisjunctions(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER && !HasVolatileExpression(node)) {
            FactorFilter(node);
        }
    });
}

}  // namespace splitplan::staging
