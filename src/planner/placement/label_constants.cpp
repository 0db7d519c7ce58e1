#include "planner/placement/label_constants.hpp"

#include <absl/strings/match.h>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_unnest_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cross_product.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>

#include "planner/placement/enum_labels.hpp"
#include "planner/placement/remote_table.hpp"
#include "planner/placement/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool ContainsEnumTypeName(const duckdb::Value& value) {
    if (value.IsNull()) {
        return false;
    }
    if (value.type().id() == duckdb::LogicalTypeId::LIST) {
        return std::ranges::any_of(duckdb::ListValue::GetChildren(value), ContainsEnumTypeName);
    }
    return value.type().id() == duckdb::LogicalTypeId::VARCHAR &&
           absl::StrContains(duckdb::StringValue::Get(value), "ENUM('") &&
           absl::StrContains(duckdb::StringValue::Get(value), "')");
}

/// The binder has already replaced a call of typeof with its result.
bool IsEnumTypeName(const Expression& expression) {
    return expression.type == duckdb::ExpressionType::VALUE_CONSTANT &&
           ContainsEnumTypeName(expression.Cast<duckdb::BoundConstantExpression>().value);
}

/// Matches the operator that transposes the one row of a SUMMARIZE statement's aggregates.
bool IsEnumSummary(LogicalOperator& node) {
    return UnnestsEnumTypeName(node) && node.children[0]->type == LOGICAL_AGGREGATE_AND_GROUP_BY &&
           node.children[0]->Cast<duckdb::LogicalAggregate>().groups.empty();
}

bool ContainsSubexpression(Expression& expression, bool (*matches)(const Expression&)) {
    bool has_match = false;
    ForEachSubexpression(expression, [&](const Expression& node) { has_match |= matches(node); });
    return has_match;
}

/// Returns true if the cluster binds `expression` again, which can depend on the values of its constant arguments.
bool CanBindConstants(const Expression& expression) {
    static const std::set<std::string_view> kNamesBoundByType = {"concat", "list_value", "row", "struct_pack", "||"};
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    return call != nullptr && call->function.bind != nullptr && !kNamesBoundByType.contains(call->function.name);
}

class ConstantLocalizer {
public:
    explicit ConstantLocalizer(duckdb::Binder& binder) : binder_(binder) {}

    /// Returns true if `node` reads remote rows that a cross product can be applied to.
    bool VisitOperator(LogicalOperator& node) {
        const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node);
        bool is_remote =
            reader != nullptr ? remote_cte_indexes_.contains(reader->cte_index) : FindRemoteTable(node) != nullptr;
        for (auto& child : node.children) {
            is_remote |= VisitOperator(*child);
            // A cross product above the reader of a sorted CTE could reorder its rows.
            const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node);
            if (cte != nullptr && is_remote && child == node.children[0] &&
                !ContainsOperator(*child, [](const auto& part) { return part.type == LOGICAL_ORDER_BY; })) {
                remote_cte_indexes_.insert(cte->table_index);
            }
        }
        if (is_remote && (node.type == LOGICAL_PROJECTION || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY ||
                          node.type == LOGICAL_FILTER || node.type == LOGICAL_WINDOW ||
                          (node.type == LOGICAL_UNNEST && !IsEnumSummary(node)))) {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                node, [&](ExpressionPointer* expression) { ReplaceConstants(node, *expression); });
        }
        return is_remote;
    }

private:
    void ReplaceConstants(LogicalOperator& node, ExpressionPointer& expression) {
        if (!ContainsSubexpression(*expression, IsLabelFunction) &&
            !ContainsSubexpression(*expression, IsEnumTypeName)) {
            return;
        }
        if (!expression->IsFoldable()) {
            duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPointer& child) {
                if (!child->IsFoldable() || !CanBindConstants(*expression)) {
                    ReplaceConstants(node, child);
                }
            });
            return;
        }
        if (duckdb::Value value;
            duckdb::TypeVisitor::Contains(expression->return_type, duckdb::LogicalTypeId::VARCHAR) &&
            duckdb::ExpressionExecutor::TryEvaluateScalar(binder_.context, *expression, value)) {
            auto reference = AddColumn(node.children[0], std::move(value));
            reference->alias = expression->alias;
            expression = std::move(reference);
        }
    }

    /// Returns a reference to a new output column of `plan` that equals `value`. A cross product does not preserve
    /// order, so it is inserted below the operators that do.
    ExpressionPointer AddColumn(OperatorPointer& plan, duckdb::Value value) {
        switch (plan->type) {
            case LOGICAL_PROJECTION:
                return AddOutputColumn(plan->expressions, plan->GetTableIndex()[0],
                                       AddColumn(plan->children[0], std::move(value)));
            case LOGICAL_FILTER:
            case LOGICAL_LIMIT:
            case LOGICAL_MATERIALIZED_CTE:
            case LOGICAL_ORDER_BY:
            case LOGICAL_UNNEST:
            case LOGICAL_WINDOW:
                return AddColumn(plan->children.back(), std::move(value));
            default: {
                auto row =
                    MakeProjection(binder_.GenerateTableIndex(), MakeExpressionList(MakeConstant(std::move(value))),
                                   duckdb::make_uniq<duckdb::LogicalDummyScan>(binder_.GenerateTableIndex()));
                auto reference = std::move(MakeOutputReferences(*row)[0]);
                plan = duckdb::make_uniq<duckdb::LogicalCrossProduct>(std::move(plan), std::move(row));
                return reference;
            }
        }
    }

    duckdb::Binder& binder_;
    std::set<duckdb::idx_t> remote_cte_indexes_;
};

}  // namespace

bool UnnestsEnumTypeName(LogicalOperator& node) {
    return node.type == LOGICAL_UNNEST && std::ranges::any_of(node.expressions, [](const ExpressionPointer& unnest) {
               auto& list = *unnest->Cast<duckdb::BoundUnnestExpression>().child;
               return list.IsFoldable() && ContainsSubexpression(list, IsEnumTypeName);
           });
}

void LocalizeLabelConstants(duckdb::Binder& binder, LogicalOperator& plan) {
    ConstantLocalizer(binder).VisitOperator(plan);
}

}  // namespace splitplan
