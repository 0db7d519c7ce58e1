// Divides a join's predicate into comparisons between its sides and residual predicates.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// A conjunction. The left operand of a comparison reads only the left side, and its right operand only the right side.
struct JoinTerms {
    duckdb::vector<duckdb::JoinCondition> comparisons;
    ExpressionList residuals;
};

class JoinSides {
public:
    explicit JoinSides(duckdb::LogicalOperator& left_child);

    /// Returns the side if `expression` reads columns of exactly one.
    [[nodiscard]] std::optional<size_t> FindOnlySide(const duckdb::Expression& expression) const;
    /// An operand that can fail is evaluated only for the rows that pass the infallible residuals of its side.
    [[nodiscard]] JoinTerms SplitPredicate(const duckdb::Expression& predicate) const;

private:
    duckdb::column_binding_set_t left_columns_;
};

/// Returns false only if `expression` succeeds on every row.
bool CanFail(duckdb::Expression& expression);

bool IsEquality(const duckdb::JoinCondition& comparison);
bool IsInequality(const duckdb::JoinCondition& comparison);

/// Returns the comparison `predicate = true` with `predicate` as the operand of `side`.
duckdb::JoinCondition MakeTruthComparison(ExpressionPointer predicate, size_t side);

/// Returns the operands of an OR or the equalities of an IN list, and otherwise nothing.
ExpressionList ListDisjuncts(const duckdb::Expression& predicate);

/// Returns true if a conjunct of one of `disjuncts` compares the two sides.
bool ComparesSides(const JoinSides& sides, const ExpressionList& disjuncts);

/// `type` is CONJUNCTION_AND or CONJUNCTION_OR. Returns nullptr for no `operands`.
ExpressionPointer MakeConjunction(duckdb::ExpressionType type, ExpressionList operands);

/// Returns nullptr for no terms.
ExpressionPointer CombineTerms(JoinTerms terms);

/// Returns true for a join on an arbitrary, non-volatile condition, other than a mark or single join.
bool IsRewritableAnyJoin(duckdb::LogicalOperator& node);

/// Returns a join on `terms` that takes the type and children of `join`. The residuals become its `predicate`, which
/// only the workers' join operators evaluate.
OperatorPointer MakeComparisonJoin(duckdb::LogicalOperator& join, JoinTerms terms);

}  // namespace splitplan
