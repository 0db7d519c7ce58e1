#include "planner/corrections/volatile_operands.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>

#include "planner/corrections/input_projection.hpp"
#include "planner/corrections/single_evaluation.hpp"
#include "planner/determinism.hpp"
#include "planner/placement/column_references.hpp"
#include "planner/placement/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionIterator;
using duckdb::ExpressionType;

/// The copies of one expression of the statement.
using OperandCopies = std::vector<ExpressionPointer*>;

/// Skips the casts and collation calls that the binder has added, which have no location of their own in the statement.
ExpressionPointer& SkipConversions(ExpressionPointer& expression) {
    ExpressionPointer* operand = nullptr;
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(expression.get())) {
        operand = &cast->child;
    } else if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(expression.get());
               call != nullptr && call->children.size() == 1 && !call->GetQueryLocation().IsValid()) {
        operand = call->children.data();
    }
    const auto location = expression->GetQueryLocation();
    return operand != nullptr && (!location.IsValid() || location == (*operand)->GetQueryLocation())
               ? SkipConversions(*operand)
               : expression;
}

/// In a lambda function, each occurrence of a captured column has its own index.
ExpressionPointer CopyWithoutReferenceIndexes(const duckdb::Expression& expression) {
    auto copy = expression.Copy();
    ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
        copy, [](duckdb::BoundReferenceExpression& reference, ExpressionPointer&) { reference.index = 0; });
    return copy;
}

std::vector<duckdb::idx_t> ListLocations(duckdb::Expression& expression) {
    std::vector<duckdb::idx_t> locations;
    ForEachSubexpression(expression, [&](const duckdb::Expression& node) {
        if (node.GetQueryLocation().IsValid()) {
            locations.push_back(node.GetQueryLocation().GetIndex());
        }
    });
    return locations;
}

/// Unlike an expression that the statement repeats, a copy has the locations of its original.
bool IsCopyOf(duckdb::Expression& expression, duckdb::Expression& original) {
    const auto locations = ListLocations(original);
    return !locations.empty() && ListLocations(expression) == locations &&
           CopyWithoutReferenceIndexes(expression)->Equals(*CopyWithoutReferenceIndexes(original));
}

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

/// Returns the copies of a volatile `x` in the expansion of `nullif(x, y)` or `CASE x WHEN`.
OperandCopies FindCaseOperandCopies(duckdb::Expression& expression) {
    OperandCopies copies = ListPossibleCopies(expression);
    if (copies.empty()) {
        return {};
    }
    duckdb::Expression& operand = **copies[0];
    if (!IsVolatile(operand)) {
        return {};
    }
    std::erase_if(copies, [&](const ExpressionPointer* copy) { return !IsCopyOf(**copy, operand); });
    return copies;
}

void ShareCaseOperand(duckdb::ClientContext& context, ExpressionPointer& expression) {
    const auto copies = FindCaseOperandCopies(*expression);
    if (copies.size() < 2) {
        return;
    }
    ExpressionList arguments;
    const auto operand = AddArgument(arguments, std::move(*copies[0]));
    const std::function<void(ExpressionPointer&)> capture_inputs = [&](ExpressionPointer& node) {
        if (std::ranges::count(copies, &node) > 0) {
            node = operand->Copy();
        } else if (node->type == ExpressionType::BOUND_COLUMN_REF || node->type == ExpressionType::BOUND_REF ||
                   node->type == ExpressionType::VALUE_PARAMETER) {
            node = AddArgument(arguments, std::move(node));
        } else {
            ExpressionIterator::EnumerateChildren(*node, capture_inputs);
        }
    };
    *copies[0] = operand->Copy();
    capture_inputs(expression);
    const auto location = expression->GetQueryLocation();
    auto alias = expression->alias;
    expression = EvaluateOnce(context, std::move(arguments), std::move(expression));
    expression->SetQueryLocation(location);
    expression->alias = std::move(alias);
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
OperandCopies FindRepeatedOperand(duckdb::LogicalOperator& node) {
    std::vector<ExpressionPointer*> operands;
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
        join != nullptr && join->join_type == duckdb::JoinType::MARK && join->conditions.size() > 1) {
        for (auto& condition : join->conditions) {
            operands.push_back(&condition.left);
        }
    } else if (auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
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
    VisitPaths(*plan, [&](const AncestorPath& path) {
        duckdb::LogicalOperator& node = *path.back();
        for (auto copies = FindRepeatedOperand(node); !copies.empty(); copies = FindRepeatedOperand(node)) {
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

void ShareCaseOperands(const PassContext& context, OperatorPointer& plan) {
    RewriteSubexpressions(*plan, std::bind_front(ShareCaseOperand, std::ref(context.client)));
}

}  // namespace splitplan
