#include "plan/plan_builder.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <utility>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

template <typename Leaf>
duckdb::unique_ptr<Leaf> CopyLeafColumns(const Leaf& leaf) {
    auto copy = duckdb::make_uniq<Leaf>();
    copy->bindings = leaf.bindings;
    copy->column_types = leaf.column_types;
    copy->SetEstimatedCardinality(leaf.estimated_cardinality);
    return copy;
}

OperatorPointer CopyWithoutChildren(duckdb::ClientContext& context, duckdb::LogicalOperator& node) {
    if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node)) {
        auto copy = CopyLeafColumns(*scan);
        copy->table = scan->table;
        copy->at_snapshot_id = scan->at_snapshot_id;
        copy->column_ids = scan->column_ids;
        copy->view_id = scan->view_id;
        copy->ranges = scan->ranges;
        copy->key_filters = scan->key_filters;
        return copy;
    }
    if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
        auto copy = CopyLeafColumns(*input);
        copy->input_id = input->input_id;
        copy->is_partitioned = input->is_partitioned;
        return copy;
    }
    auto children = std::exchange(node.children, {});
    auto copy = node.Copy(context);
    node.children = std::move(children);
    return copy;
}

}  // namespace

TableIndexAllocator::TableIndexAllocator(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        // GetTableIndex omits some indexes, such as that of a mark join's result.
        auto indexes = node.GetTableIndex();
        for (const auto& binding : node.GetColumnBindings()) {
            indexes.push_back(binding.table_index);
        }
        for (const auto index : indexes) {
            next_index_ = std::max(next_index_, index + 1);
        }
    });
}

ExpressionList CopyExpressions(const ExpressionList& expressions) {
    ExpressionList copies;
    for (const auto& expression : expressions) {
        copies.push_back(expression->Copy());
    }
    return copies;
}

ExpressionPointer MakeColumnReference(const duckdb::LogicalType& type, duckdb::ColumnBinding binding) {
    return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, binding);
}

ExpressionList MakeOutputReferences(duckdb::LogicalOperator& plan) {
    plan.ResolveOperatorTypes();
    ExpressionList references;
    for (const auto& binding : plan.GetColumnBindings()) {
        references.push_back(MakeColumnReference(plan.types[references.size()], binding));
    }
    return references;
}

ExpressionPointer MakeConstant(duckdb::Value value) {
    return duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value));
}

ExpressionPointer MakeComparison(duckdb::ExpressionType type, ExpressionPointer left, ExpressionPointer right) {
    return duckdb::make_uniq<duckdb::BoundComparisonExpression>(type, std::move(left), std::move(right));
}

ExpressionPointer MakeUnaryOperator(duckdb::ExpressionType type, const duckdb::LogicalType& return_type,
                                    ExpressionPointer operand) {
    auto result = duckdb::make_uniq<duckdb::BoundOperatorExpression>(type, return_type);
    result->children.push_back(std::move(operand));
    return result;
}

ExpressionPointer MakeIsNotNull(ExpressionPointer operand) {
    return MakeUnaryOperator(duckdb::ExpressionType::OPERATOR_IS_NOT_NULL, duckdb::LogicalTypeId::BOOLEAN,
                             std::move(operand));
}

ExpressionPointer MakeCoalesce(ExpressionList operands) {
    auto coalesce = duckdb::make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::OPERATOR_COALESCE,
                                                                       operands[0]->return_type);
    coalesce->children = std::move(operands);
    return coalesce;
}

ExpressionPointer MakeValueOrNull(ExpressionPointer condition, ExpressionPointer value) {
    auto null = MakeConstant(duckdb::Value(value->return_type));
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(condition), std::move(value), std::move(null));
}

ExpressionPointer AddOutputColumn(ExpressionList& outputs, duckdb::idx_t table_index, ExpressionPointer expression) {
    constexpr size_t kMaxComparisonCount = 64;  // Keeps the cost linear for very wide operators.
    const auto first_candidate = outputs.end() - static_cast<ptrdiff_t>(std::min(outputs.size(), kMaxComparisonCount));
    const auto match = std::find_if(first_candidate, outputs.end(), [&](const auto& output) {
        return AreIdentical(*output, *expression) && !IsVolatile(*expression);
    });
    const auto column_index = static_cast<duckdb::idx_t>(match - outputs.begin());
    if (match == outputs.end()) {
        outputs.push_back(std::move(expression));
    }
    return MakeColumnReference(outputs[column_index]->return_type, {table_index, column_index});
}

ExpressionPointer BindScalarCall(duckdb::ClientContext& context, const std::string& name, ExpressionList arguments) {
    auto& entry = duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::ScalarFunctionCatalogEntry>(
        context, DEFAULT_SCHEMA, name);
    duckdb::ErrorData error;
    auto call = duckdb::FunctionBinder(context).BindScalarFunction(entry, std::move(arguments), error);
    if (!call) {
        error.Throw();
    }
    return call;
}

duckdb::unique_ptr<duckdb::BoundAggregateExpression> BindAggregateCall(duckdb::ClientContext& context,
                                                                       const std::string& name,
                                                                       ExpressionList arguments) {
    auto& entry = duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::AggregateFunctionCatalogEntry>(
        context, DEFAULT_SCHEMA, name);
    duckdb::vector<duckdb::LogicalType> types;
    for (const auto& argument : arguments) {
        types.push_back(argument->return_type);
    }
    return duckdb::FunctionBinder(context).BindAggregateFunction(entry.functions.GetFunctionByArguments(context, types),
                                                                 std::move(arguments));
}

OperatorPointer MakeProjection(duckdb::idx_t table_index, ExpressionList expressions, OperatorPointer child) {
    auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(table_index, std::move(expressions));
    projection->children.push_back(std::move(child));
    return projection;
}

OperatorPointer MakeGrouping(duckdb::idx_t group_index, duckdb::idx_t aggregate_index, ExpressionList keys) {
    auto grouping = duckdb::make_uniq<duckdb::LogicalAggregate>(group_index, aggregate_index, ExpressionList());
    grouping->groups = std::move(keys);
    return grouping;
}

OperatorPointer CopyPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    auto copy = CopyWithoutChildren(context, plan);
    for (auto& child : plan.children) {
        copy->children.push_back(CopyPlan(context, *child));
    }
    return copy;
}

std::optional<duckdb::ColumnBinding> GetReferencedBinding(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) {
        return std::nullopt;
    }
    return expression.Cast<duckdb::BoundColumnRefExpression>().binding;
}

std::optional<size_t> FindBinding(const BindingList& bindings, duckdb::ColumnBinding binding) {
    const auto match = std::ranges::find(bindings, binding);
    return match == bindings.end() ? std::nullopt : std::optional<size_t>(match - bindings.begin());
}

std::optional<size_t> FindChildWithBinding(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding) {
    for (size_t index = 0; index < node.children.size(); ++index) {
        if (FindBinding(node.children[index]->GetColumnBindings(), binding)) {
            return index;
        }
    }
    return std::nullopt;
}

void ReplaceBindings(duckdb::LogicalOperator& node, const BindingList& bindings, const BindingList& replacements) {
    if (bindings == replacements) {
        return;
    }
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        const auto binding = GetReferencedBinding(expression);
        if (const auto index = binding ? FindBinding(bindings, *binding) : std::nullopt) {
            expression.Cast<duckdb::BoundColumnRefExpression>().binding = replacements[*index];
        }
    });
}

void VisitOperators(duckdb::LogicalOperator& plan, const std::function<void(duckdb::LogicalOperator&)>& visit) {
    visit(plan);
    for (auto& child : plan.children) {
        VisitOperators(*child, visit);
    }
}

bool ContainsOperator(duckdb::LogicalOperator& plan, const std::function<bool(duckdb::LogicalOperator&)>& matches) {
    return matches(plan) ||
           std::ranges::any_of(plan.children, [&](auto& child) { return ContainsOperator(*child, matches); });
}

void VisitExpressions(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        node, [&](ExpressionPointer* root) { duckdb::ExpressionIterator::EnumerateExpression(*root, visit); });
}

}  // namespace splitplan
