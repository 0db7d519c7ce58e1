#include "views/matching/predicate_normalization.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include <ranges>

namespace splitplan::views {
namespace {

using duckdb::BoundConjunctionExpression;
using enum duckdb::ExpressionType;

constexpr size_t kMaxExpandedValueCount = 4;

/// Appends the operands of `term` if it is a conjunction of `type`, and otherwise `term` itself.
void AppendTerms(duckdb::ExpressionType type, ExpressionPointer term, ExpressionList& terms) {
    if (term->type == type) {
        std::ranges::move(term->Cast<BoundConjunctionExpression>().children, std::back_inserter(terms));
    } else {
        terms.push_back(std::move(term));
    }
}

ExpressionPointer CombineTerms(duckdb::ExpressionType type, ExpressionList terms) {
    if (terms.size() == 1) {
        return std::move(terms[0]);
    }
    auto conjunction = duckdb::make_uniq<BoundConjunctionExpression>(type);
    for (auto& term : terms) {
        AppendTerms(type, std::move(term), conjunction->children);
    }
    return conjunction;
}

ExpressionPointer ExpandList(const duckdb::BoundOperatorExpression& list) {
    const bool is_negated = list.type == COMPARE_NOT_IN;
    ExpressionList comparisons;
    for (const auto& value : list.children | std::views::drop(1)) {
        comparisons.push_back(
            MakeComparison(is_negated ? COMPARE_NOTEQUAL : COMPARE_EQUAL, list.children[0]->Copy(), value->Copy()));
    }
    return CombineTerms(is_negated ? CONJUNCTION_AND : CONJUNCTION_OR, std::move(comparisons));
}

/// Does not descend into the operands that it copies, so the result grows only linearly.
void NormalizePredicate(ExpressionPointer& predicate) {
    if (auto* conjunction = dynamic_cast<BoundConjunctionExpression*>(predicate.get())) {
        std::ranges::for_each(conjunction->children, NormalizePredicate);
        predicate = CombineTerms(predicate->type, std::move(conjunction->children));
    } else if (auto* range = dynamic_cast<duckdb::BoundBetweenExpression*>(predicate.get())) {
        predicate = duckdb::make_uniq<BoundConjunctionExpression>(
            CONJUNCTION_AND, MakeComparison(range->LowerComparisonType(), range->input->Copy(), range->lower->Copy()),
            MakeComparison(range->UpperComparisonType(), range->input->Copy(), range->upper->Copy()));
    } else if (auto* call = dynamic_cast<duckdb::BoundOperatorExpression*>(predicate.get())) {
        if (call->type == OPERATOR_NOT && call->children[0]->type == COMPARE_IN) {
            predicate = std::move(call->children[0]);
            predicate->type = COMPARE_NOT_IN;
            NormalizePredicate(predicate);
        } else if (call->type == OPERATOR_NOT) {
            NormalizePredicate(call->children[0]);
        } else if ((call->type == COMPARE_IN || call->type == COMPARE_NOT_IN) &&
                   call->children.size() <= 1 + kMaxExpandedValueCount) {
            predicate = ExpandList(*call);
        }
    }
}

}  // namespace

void AppendNormalizedConjuncts(const duckdb::Expression& predicate, ExpressionList& conjuncts) {
    auto copy = predicate.Copy();
    NormalizePredicate(copy);
    AppendTerms(CONJUNCTION_AND, std::move(copy), conjuncts);
}

}  // namespace splitplan::views
