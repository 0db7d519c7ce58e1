#include "staging/text_keys.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "base/fast_path_metrics.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "staging/cardinality.hpp"

namespace splitplan::staging {
namespace {

/// Parsing and checking a text takes as long as formatting and looking up several integers.
constexpr double kMinIntegerRowsPerText = 16;

void ParseTextKey(const StageBuilder& builder, duckdb::LogicalOperator& join, duckdb::JoinCondition& condition,
                  size_t integer_side) {
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(GetOperand(condition, integer_side).get());
    ExpressionPointer& text = GetOperand(condition, 1 - integer_side);
    // Under IS NOT DISTINCT FROM, a text that is no integer would match NULL.
    if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL || cast == nullptr ||
        cast->return_type != duckdb::LogicalType::VARCHAR || !cast->child->return_type.IsIntegral() ||
        IsVolatile(*text) ||
        EstimateRowCount(builder, *join.children[integer_side]) <
            kMinIntegerRowsPerText * EstimateRowCount(builder, *join.children[1 - integer_side])) {
        return;
    }
    CountFastPathUse("parse_text_keys");
    auto integer = duckdb::BoundCastExpression::AddCastToType(builder.GetContext(), text->Copy(),
                                                              cast->child->return_type, /*try_cast=*/true);
    auto canonical_text =
        duckdb::BoundCastExpression::AddCastToType(builder.GetContext(), integer->Copy(), duckdb::LogicalType::VARCHAR);
    text = MakeValueOrNull(
        MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL, std::move(canonical_text), std::move(text)),
        std::move(integer));
    GetOperand(condition, integer_side) = std::move(cast->child);
}

}  // namespace

void ParseTextKeys(StageBuilder& builder, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        for (duckdb::JoinCondition* condition : GetKeyConditions(node)) {
            ParseTextKey(builder, node, *condition, kLeftSide);
            ParseTextKey(builder, node, *condition, kRightSide);
        }
    });
}

}  // namespace splitplan::staging
