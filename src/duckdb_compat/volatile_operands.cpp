#include "duckdb_compat/volatile_operands.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <set>

#include "duckdb_compat/input_projection.hpp"
#include "duckdb_compat/operand_copies.hpp"
#include "duckdb_compat/single_evaluation.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionIterator;
using duckdb::ExpressionType;

/// Returns the parts of `expression` that are copies of `x` if it is the expansion of `nullif(x, y)` or `CASE x WHEN`.
OperandCopies ListPossibleCopies(duckdb::Expression& expression) {
    auto* case_expression = dynamic_cast<duckdb::BoundCaseExpression*>(&expression);
    if (case_expression == nullptr) {
        return {};
    }
    OperandCopies copies;
    for (auto& check : case_expression->case_checks) {
        if (check.when_expr->type != ExpressionType::COMPARE_EQUAL) {
            return {};
        }
        copies.push_back(&SkipConversions(check.when_expr->Cast<duckdb::BoundComparisonExpression>().left));
    }
    copies.push_back(&SkipConversions(case_expression->else_expr));
    return copies;
}

/// Keeps the copies of the first operand of each group, and the groups in which it is volatile and repeated.
void KeepVolatileCopies(std::vector<OperandCopies>& groups) {
    std::erase_if(groups, [](const OperandCopies& copies) { return copies.size() < 2 || !IsVolatile(**copies[0]); });
    for (OperandCopies& copies : groups) {
        duckdb::Expression& operand = **copies[0];
        std::erase_if(copies, [&](const ExpressionPointer* copy) { return !IsCopyOf(**copy, operand); });
    }
    std::erase_if(groups, [](const OperandCopies& copies) { return copies.size() < 2; });
}

void ShareOperands(duckdb::ClientContext& context, const BuiltInMacros& macros, ExpressionPointer& expression) {
    std::vector<OperandCopies> groups{ListPossibleCopies(*expression)};
    KeepVolatileCopies(groups);
    if (groups.empty()) {
        groups = macros.FindArgumentCopies(*expression);
        KeepVolatileCopies(groups);
    }
    if (groups.empty()) {
        return;
    }
    ExpressionList arguments;
    std::set<const ExpressionPointer*> shared_operands;
    for (const OperandCopies& copies : groups) {
        const auto operand = AddArgument(arguments, std::move(*copies[0]));
        for (ExpressionPointer* copy : copies) {
            *copy = operand->Copy();
            shared_operands.insert(copy);
        }
    }
    const std::function<void(ExpressionPointer&)> capture_inputs = [&](ExpressionPointer& node) {
        if (shared_operands.contains(&node)) {
            return;
        }
        if (node->type == ExpressionType::BOUND_COLUMN_REF || node->type == ExpressionType::BOUND_REF ||
            node->type == ExpressionType::VALUE_PARAMETER) {
            node = AddArgument(arguments, std::move(node));
        } else {
            ExpressionIterator::EnumerateChildren(*node, capture_inputs);
        }
    };
    capture_inputs(expression);
    const auto location = expression->GetQueryLocation();
    auto alias = expression->alias;
    expression = EvaluateOnce(context, std::move(arguments), std::move(expression));
    expression->SetQueryLocation(location);
    expression->alias = std::move(alias);
}

/// `list_intersect` has its second list in a lambda function, which runs for each element. Makes it a captured value.
void CaptureIntersectedList(const BuiltInMacros& macros, duckdb::Expression& expression) {
    ExpressionPointer* list = macros.FindIntersectedList(expression);
    if (list == nullptr || !IsVolatile(**list)) {
        return;
    }
    // Index 0 is the element in the body, and the first list among the arguments.
    auto& arguments = expression.Cast<duckdb::BoundFunctionExpression>().children;
    ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
        *list, [&](const duckdb::BoundReferenceExpression& reference, ExpressionPointer& node) {
            node = arguments.at(reference.index)->Copy();
        });
    arguments.push_back(std::move(*list));
    *list = duckdb::make_uniq<duckdb::BoundReferenceExpression>(arguments.back()->return_type, arguments.size() - 1);
}

void CollectCopies(ExpressionPointer& root, duckdb::Expression& original, OperandCopies& copies) {
    if (IsCopyOf(*root, original)) {
        copies.push_back(&root);
    } else {
        ExpressionIterator::EnumerateChildren(
            *root, [&](ExpressionPointer& child) { CollectCopies(child, original, copies); });
    }
}

/// Returns the sort key of `call`, and its copies in RANGE bounds, if it is volatile and has any.
OperandCopies FindRangeKeyCopies(duckdb::BoundWindowExpression& call) {
    if (call.orders.size() != 1 || !IsVolatile(*call.orders[0].expression)) {
        return {};
    }
    OperandCopies copies{&SkipConversions(call.orders[0].expression)};
    for (ExpressionPointer* bound : {&call.start_expr, &call.end_expr}) {
        if (*bound) {
            CollectCopies(*bound, **copies[0], copies);
        }
    }
    return copies.size() > 1 ? copies : OperandCopies();
}

/// Finds one volatile expression over the first child of `node` that would be evaluated several times for a row.
OperandCopies FindRepeatedOperand(const BuiltInMacros& macros, duckdb::LogicalOperator& node) {
    std::vector<ExpressionPointer*> operands;
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
        join != nullptr && join->join_type == duckdb::JoinType::MARK && join->conditions.size() > 1) {
        for (auto& condition : join->conditions) {
            operands.push_back(&condition.left);
        }
    } else if (auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
        auto argument_groups = macros.FindArgumentCopies(*aggregate);
        KeepVolatileCopies(argument_groups);
        if (!argument_groups.empty()) {
            return argument_groups[0];
        }
        for (auto& group : aggregate->groups) {
            operands.push_back(&group);
        }
    } else if (node.type == duckdb::LogicalOperatorType::LOGICAL_WINDOW) {
        for (auto& expression : node.expressions) {
            auto& call = expression->Cast<duckdb::BoundWindowExpression>();
            if (auto copies = FindRangeKeyCopies(call); !copies.empty()) {
                return copies;
            }
            const bool is_copied = call.type == ExpressionType::WINDOW_FILL || !call.arg_orders.empty();
            ExpressionIterator::EnumerateChildren(call, [&](ExpressionPointer& operand) {
                if (is_copied || &operand == &call.start_expr || &operand == &call.end_expr) {
                    operands.push_back(&operand);
                }
            });
        }
    }
    const auto operand = std::ranges::find_if(operands, [](const auto* entry) { return IsVolatile(**entry); });
    return operand != operands.end() ? OperandCopies{*operand} : OperandCopies();
}

}  // namespace

void ProjectVolatileOperands(const PassContext& context, OperatorPointer& plan) {
    const BuiltInMacros macros(context.client);
    VisitPaths(*plan, [&](const AncestorPath& path) {
        duckdb::LogicalOperator& node = *path.back();
        for (auto copies = FindRepeatedOperand(macros, node); !copies.empty();
             copies = FindRepeatedOperand(macros, node)) {
            auto operand = (*copies[0])->Copy();
            auto& projection = ProjectInput(context.optimizer->binder, path, /*child_index=*/0);
            const duckdb::ColumnBinding column(projection.GetTableIndex()[0], projection.expressions.size());
            for (ExpressionPointer* copy : copies) {
                *copy = MakeColumnReference(operand->return_type, column);
            }
            projection.expressions.push_back(std::move(operand));
        }
    });
}

void ShareVolatileOperands(const PassContext& context, OperatorPointer& plan) {
    const BuiltInMacros macros(context.client);
    RewriteSubexpressions(*plan, [&](ExpressionPointer& expression) {
        CaptureIntersectedList(macros, *expression);
        ShareOperands(context.client, macros, expression);
    });
}

}  // namespace splitplan
