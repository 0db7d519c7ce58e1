#include "placement/client_calls.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <ranges>

#include "placement/enum_labels.hpp"
#include "placement/value_domains.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/expression_identity.hpp"
#include "plan/portability.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

bool HasAmbiguousText(const LogicalType& type) {
    return duckdb::TypeVisitor::Contains(type, LogicalTypeId::UNION) ||
           duckdb::TypeVisitor::Contains(type, LogicalTypeId::VARIANT);
}

ExpressionPointer MakeIsNotTrue(const Expression& condition) {
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(condition.Copy(), MakeConstant(duckdb::Value::BOOLEAN(false)),
                                                          MakeConstant(duckdb::Value::BOOLEAN(true)));
}

/// Returns the condition under which DuckDB evaluates `operand` after `earlier`, or nullptr if it always does. Both are
/// children of `parent`.
ExpressionPointer MakeGuard(const Expression& parent, bool is_condition, const Expression& earlier,
                            const Expression& operand) {
    if (const auto* choice = dynamic_cast<const duckdb::BoundCaseExpression*>(&parent)) {
        for (const auto& check : choice->case_checks) {
            if (check.when_expr.get() == &earlier) {
                return check.then_expr.get() == &operand ? earlier.Copy() : MakeIsNotTrue(earlier);
            }
        }
    } else if (parent.type == ExpressionType::OPERATOR_COALESCE) {
        return MakeIsNotTrue(*MakeIsNotNull(earlier.Copy()));
    } else if (is_condition && IsConjunction(parent)) {
        return parent.type == ExpressionType::CONJUNCTION_AND ? earlier.Copy() : MakeIsNotTrue(earlier);
    }
    return nullptr;
}

std::vector<ExpressionPointer*> ListOperandSlots(Expression& expression) {
    std::vector<ExpressionPointer*> operands;
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](ExpressionPointer& child) { operands.push_back(&child); });
    return operands;
}

/// Returns true if `expression` can skip an operand, or catch its error.
bool EvaluatesConditionally(const Expression& expression) {
    return IsConjunction(expression) || expression.type == ExpressionType::CASE_EXPR ||
           expression.type == ExpressionType::OPERATOR_COALESCE || expression.type == ExpressionType::OPERATOR_TRY;
}

/// Returns true if `expression` needs the client whatever its operands are.
bool IsClientFunction(duckdb::ClientContext& context, const Expression& expression) {
    const auto root = expression.Copy();
    for (auto* operand : ListOperandSlots(*root)) {
        *operand = MakeConstant(duckdb::Value((*operand)->return_type));
    }
    return FindClientOnlyFunction(context, *root).has_value();
}

}  // namespace

bool IsComparedById(const LogicalType& type) { return HasBinaryEquality(type) && !type.IsNested(); }

bool CallFinder::IsCall(Expression& expression) const {
    if (expression.IsAggregate() || expression.IsWindow() || expression.type == ExpressionType::BOUND_UNNEST ||
        !FindClientOnlyFunction(context_, expression)) {
        return false;
    }
    const ColumnOrigin origin = origins_.GetOrigin(expression);
    return (origin.is_remote ? includes_remote_columns_ && IsCallOnRemoteColumns(expression) : origin.is_local) &&
           std::ranges::none_of(ListArguments(expression), HasAmbiguousText, &Expression::return_type);
}

bool CallFinder::IsCallOnRemoteColumns(Expression& expression) const {
    if (expression.type == ExpressionType::OPERATOR_TRY || IsClientFunction(context_, expression)) {
        return true;
    }
    const ExpressionList arguments = ListArguments(expression);
    return std::ranges::any_of(ListOperandSlots(expression), [&](ExpressionPointer* operand) {
        const ExpressionList operand_arguments = ListArguments(**operand);
        return std::ranges::all_of(
                   arguments, [&](const auto& argument) { return ContainsIdentical(operand_arguments, *argument); }) &&
               IsCall(**operand);
    });
}

void CallFinder::VisitArguments(ExpressionPointer& call, const std::function<void(ExpressionPointer&)>& visit) const {
    const ColumnOrigin origin = origins_.GetOrigin(*call);
    bool has_enum = false;  // The cluster would need its labels.
    ForEachSubexpression(*call, [&](Expression& node) { has_enum |= ContainsEnum(node.return_type); });
    if (GetReferencedBinding(*call) || (origin.is_remote && !origin.is_local && IsComparedById(call->return_type) &&
                                        !has_enum && !FindClientOnlyFunction(context_, *call))) {
        visit(call);
    } else if (EvaluatesConditionally(*call)) {
        duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
            call, [&](duckdb::BoundColumnRefExpression& /*column*/, ExpressionPointer& slot) { visit(slot); });
    } else {
        for (auto* operand : ListOperandSlots(*call)) {
            VisitArguments(*operand, visit);
        }
    }
}

ExpressionList CallFinder::ListArguments(const Expression& call) const {
    ExpressionList arguments;
    auto copy = call.Copy();
    VisitArguments(copy, [&](ExpressionPointer& argument) {
        if (!ContainsIdentical(arguments, *argument)) {
            arguments.push_back(argument->Copy());
        }
    });
    return arguments;
}

std::optional<ClientCall> CallFinder::FindCall(ExpressionPointer& expression, bool is_condition) const {
    if (IsCall(*expression)) {
        return ClientCall{.expression = &expression, .is_condition = is_condition};
    }
    // The error of a call would escape from the TRY.
    if (expression->type == ExpressionType::OPERATOR_TRY || !FindClientOnlyFunction(context_, *expression)) {
        return std::nullopt;
    }
    const auto operands = ListOperandSlots(*expression);
    for (size_t index = 0; index < operands.size(); ++index) {
        auto& operand = *operands[index];
        if (IsRangeOperand(*expression, *operand)) {
            continue;
        }
        if (auto call = FindCall(operand, IsCondition(*operand, *expression, is_condition))) {
            for (const auto* earlier : operands | std::views::take(index) | std::views::reverse) {
                if (auto guard = MakeGuard(*expression, is_condition, **earlier, *operand)) {
                    call->guards.push_back(std::move(guard));
                }
            }
            return call;
        }
    }
    return std::nullopt;
}

std::optional<ClientCall> CallFinder::FindCall(duckdb::LogicalOperator& node) const {
    const bool is_filter = node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER;
    std::optional<ClientCall> call;
    ExpressionList predicates;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](ExpressionPointer* expression) {
        if (!call) {
            call = FindCall(*expression, is_filter);
        }
        if (!call && is_filter) {
            predicates.push_back((*expression)->Copy());
        }
    });
    if (call) {
        std::ranges::move(predicates | std::views::reverse, std::back_inserter(call->guards));
    }
    return call;
}

bool CallFinder::CanRemoveFunctions(const Expression& expression) const {
    auto remainder = expression.Copy();
    while (const auto call = FindCall(remainder, false)) {
        *call->expression = MakeConstant(duckdb::Value((*call->expression)->return_type));
    }
    return !FindClientOnlyFunction(context_, *remainder);
}

size_t CountClientCalls(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    const std::function<size_t(Expression&)> count_calls = [&](Expression& expression) -> size_t {
        if (!FindClientOnlyFunction(context, expression)) {
            return 0;
        }
        size_t call_count = 0;
        for (auto* operand : ListOperandSlots(expression)) {
            call_count += count_calls(**operand);
        }
        return std::max<size_t>(call_count, 1);
    };
    size_t call_count = 0;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* expression) { call_count += count_calls(**expression); });
    });
    return call_count;
}

}  // namespace splitplan
