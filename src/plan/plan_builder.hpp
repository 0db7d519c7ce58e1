// Constructors and traversals for DuckDB's bound expressions and logical operators.
#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <optional>
#include <string>

namespace splitplan {

using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;
using ExpressionList = duckdb::vector<ExpressionPointer>;
using OperatorPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;
using BindingList = duckdb::vector<duckdb::ColumnBinding>;

/// Issues table indexes that no operator of a plan uses.
class TableIndexAllocator {
public:
    explicit TableIndexAllocator(duckdb::LogicalOperator& plan);
    duckdb::idx_t AllocateIndex() { return next_index_++; }

private:
    duckdb::idx_t next_index_ = 0;
};

template <typename... Expressions>
ExpressionList MakeExpressionList(Expressions... expressions) {
    ExpressionList list;
    (list.push_back(std::move(expressions)), ...);
    return list;
}

ExpressionList CopyExpressions(const ExpressionList& expressions);
ExpressionPointer MakeColumnReference(const duckdb::LogicalType& type, duckdb::ColumnBinding binding);
/// Returns a reference to each output column of `plan`.
ExpressionList MakeOutputReferences(duckdb::LogicalOperator& plan);
ExpressionPointer MakeConstant(duckdb::Value value);
ExpressionPointer MakeComparison(duckdb::ExpressionType type, ExpressionPointer left, ExpressionPointer right);
ExpressionPointer MakeUnaryOperator(duckdb::ExpressionType type, const duckdb::LogicalType& return_type,
                                    ExpressionPointer operand);
ExpressionPointer MakeIsNotNull(ExpressionPointer operand);
ExpressionPointer MakeCoalesce(ExpressionList operands);
/// Returns `CASE WHEN condition THEN value END`.
ExpressionPointer MakeValueOrNull(ExpressionPointer condition, ExpressionPointer value);

/// Appends `expression` to `outputs`, the columns of `table_index`, unless it was added recently.
/// Returns a reference to it.
ExpressionPointer AddOutputColumn(ExpressionList& outputs, duckdb::idx_t table_index, ExpressionPointer expression);

/// Binds a function of the system catalog. Requires an active transaction.
ExpressionPointer BindScalarCall(duckdb::ClientContext& context, const std::string& name, ExpressionList arguments);
duckdb::unique_ptr<duckdb::BoundAggregateExpression> BindAggregateCall(duckdb::ClientContext& context,
                                                                       const std::string& name,
                                                                       ExpressionList arguments);

OperatorPointer MakeProjection(duckdb::idx_t table_index, ExpressionList expressions, OperatorPointer child);
/// Returns a childless aggregate operator that yields the distinct values of `keys` as the columns of `group_index`.
OperatorPointer MakeGrouping(duckdb::idx_t group_index, duckdb::idx_t aggregate_index, ExpressionList keys);

/// Copies a plan, including the fields of its leaves that are not serialized.
OperatorPointer CopyPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// Returns the binding of `expression` if it is a column reference.
std::optional<duckdb::ColumnBinding> GetReferencedBinding(const duckdb::Expression& expression);
std::optional<size_t> FindBinding(const BindingList& bindings, duckdb::ColumnBinding binding);
/// Returns the index of the child of `node` that outputs `binding`.
std::optional<size_t> FindChildWithBinding(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding);

/// Makes the expressions of `node` refer to `replacements[i]` instead of `bindings[i]`.
void ReplaceBindings(duckdb::LogicalOperator& node, const BindingList& bindings, const BindingList& replacements);

/// Visits parents before their children.
void VisitOperators(duckdb::LogicalOperator& plan, const std::function<void(duckdb::LogicalOperator&)>& visit);
bool ContainsOperator(duckdb::LogicalOperator& plan, const std::function<bool(duckdb::LogicalOperator&)>& matches);
/// Visits every expression and subexpression of `node`, but not those of its children.
void VisitExpressions(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit);

}  // namespace splitplan
