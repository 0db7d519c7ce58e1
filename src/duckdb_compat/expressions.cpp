#include "duckdb_compat/expressions.hpp"

#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "duckdb_compat/cast_wrappers.hpp"
#include "duckdb_compat/float_casts.hpp"
#include "duckdb_compat/row_evaluation.hpp"
#include "duckdb_compat/text_parsing.hpp"
#include "duckdb_compat/union_casts.hpp"
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

void SplitNestedBetween(ExpressionPointer& expression) {
    duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                  [](ExpressionPointer& child) { SplitNestedBetween(child); });
    auto* between = dynamic_cast<duckdb::BoundBetweenExpression*>(expression.get());
    if (between != nullptr && between->input->return_type.IsNested()) {
        auto lower = MakeComparison(between->LowerComparisonType(), between->input->Copy(), std::move(between->lower));
        auto upper = MakeComparison(between->UpperComparisonType(), between->input->Copy(), std::move(between->upper));
        expression = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(duckdb::ExpressionType::CONJUNCTION_AND,
                                                                           std::move(lower), std::move(upper));
    }
}

using PredicateVisitor = void (*)(ExpressionPointer&);

void VisitFilterPredicates(duckdb::TableFilter& filter, PredicateVisitor visit) {
    if (filter.filter_type == duckdb::TableFilterType::EXPRESSION_FILTER) {
        visit(filter.Cast<duckdb::ExpressionFilter>().expr);
    } else if (filter.filter_type == duckdb::TableFilterType::CONJUNCTION_AND) {
        for (auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
            VisitFilterPredicates(*child, visit);
        }
    }
}

/// Visits the predicates that the optimizer has moved into `node`, if it is a scan.
void VisitScanPredicates(duckdb::LogicalOperator& node, PredicateVisitor visit) {
    if (node.type == duckdb::LogicalOperatorType::LOGICAL_GET) {
        for (auto& [column_index, filter] : node.Cast<duckdb::LogicalGet>().table_filters.filters) {
            VisitFilterPredicates(*filter, visit);
        }
    }
}

/// Visits every subexpression of `plan`, including those in the predicates of its scans.
template <void (*Visit)(duckdb::Expression&)>
void VisitPlanSubexpressions(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, Visit);
        VisitScanPredicates(node, [](ExpressionPointer& predicate) { ForEachSubexpression(*predicate, Visit); });
    });
}

/// TRY does not catch the SyntaxException that these functions raise for an invalid pattern or escape.
void ConvertLikeErrors(duckdb::ScalarFunction& function) {
    function.function = [evaluate = function.function](duckdb::DataChunk& arguments, duckdb::ExpressionState& state,
                                                       duckdb::Vector& result) {
        try {
            evaluate(arguments, state, result);
        } catch (const duckdb::SyntaxException& exception) {
            throw duckdb::InvalidInputException(duckdb::ErrorData(exception).RawMessage());
        }
    };
}

void BufferTryOperand(duckdb::Expression& expression) {
    if (expression.type == duckdb::ExpressionType::OPERATOR_TRY) {
        auto& operand = expression.Cast<duckdb::BoundOperatorExpression>().children[0];
        ForEachSubexpression(*operand, [](duckdb::Expression& node) {
            if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&node)) {
                call->function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
                if (call->function.name.ends_with("like_escape")) {
                    ConvertLikeErrors(call->function);
                }
            }
        });
        const auto type = operand->return_type;
        operand =
            duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(operand), type, duckdb::DefaultCasts::NopCast);
    }
}

void IsolateCalendarRows(duckdb::Expression& expression) {
    const auto is_instant = [](const duckdb::Expression& node) {
        return node.return_type.id() == duckdb::LogicalTypeId::TIMESTAMP_TZ;
    };
    bool has_instant = is_instant(expression);
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](duckdb::Expression& child) { has_instant |= is_instant(child); });
    if (!has_instant) {
        return;
    }
    // The bind data of an ICU function holds its calendar.
    if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
        call != nullptr && call->bind_info && call->function.bind_lambda == nullptr) {
        EvaluateByRow(call->function);
    } else if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) {
        WrapCast(cast->bound_cast, CastByRow);
    }
}

}  // namespace

void SplitNestedBetweens(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        std::ranges::for_each(node.expressions, SplitNestedBetween);
        VisitScanPredicates(node, SplitNestedBetween);
    });
}

void BufferTryOperands(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitPlanSubexpressions<BufferTryOperand>(*plan);
}

void CompleteUnionCasts(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitPlanSubexpressions<CompleteUnionCast>(*plan);
}

void CorrectTextCasts(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitPlanSubexpressions<CorrectTextCast>(*plan);
}

void IsolateDependentRows(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitPlanSubexpressions<IsolateCallRows>(*plan);
}

void IsolateSlowCalendarRows(const PassContext& context, OperatorPointer& plan) {
    if (duckdb::Value setting; context.client.TryGetCurrentSetting("Calendar", setting)) {
        const std::string calendar = duckdb::StringUtil::Lower(setting.ToString());
        if (calendar == "hebrew" || calendar.starts_with("islamic")) {
            VisitPlanSubexpressions<IsolateCalendarRows>(*plan);
        }
    }
}

void CheckFloatCasts(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitPlanSubexpressions<CheckRoundedRange>(*plan);
}

}  // namespace splitplan
