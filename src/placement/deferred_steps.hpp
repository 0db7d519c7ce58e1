// Predicates and columns that have been removed from a plan, to be evaluated by the client above it.
#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Reads the output columns of the plan and the columns of earlier steps.
struct DeferredStep {
    ExpressionPointer expression;
    std::optional<duckdb::ColumnBinding> column;  ///< Unset for a predicate.
    /// If set, `column` is the mark of this join to an IN list, which lacks its left child and operand, `expression`.
    OperatorPointer in_list_join;
};

/// In evaluation order.
using DeferredSteps = std::vector<DeferredStep>;

bool HasPredicate(const DeferredSteps& steps);
bool ReadsDeferredColumn(const duckdb::Expression& expression, const DeferredSteps& steps);

/// Edits a plan from its leaves up. Records each column whose binding changes, so that the operators above can be
/// updated when the traversal reaches them.
class StepEditor {
public:
    explicit StepEditor(duckdb::Binder& binder) : binder_(binder) {}

    void UpdateReferences(ExpressionPointer& expression) const;
    void UpdateReferences(duckdb::LogicalOperator& node) const;

    /// Appends a step that computes `expression`, and returns a reference to its column.
    ExpressionPointer DeferExpression(DeferredSteps& steps, ExpressionPointer expression);
    /// Appends a step that computes `expression` and takes the role of `column`.
    void DeferColumn(DeferredSteps& steps, duckdb::ColumnBinding column, ExpressionPointer expression);
    /// Appends the plan's columns that `steps` read to `outputs`, the columns of `table_index`.
    void ForwardOperands(DeferredSteps& steps, ExpressionList& outputs, duckdb::idx_t table_index) const;
    /// Makes `steps` skip the rows in which an outer join or a union sets the columns of `plan` to NULL. Returns a
    /// condition that is false for those rows.
    ExpressionPointer GuardSteps(OperatorPointer& plan, DeferredSteps& steps);
    /// Moves `steps` into operators above `plan`.
    void ApplySteps(OperatorPointer& plan, DeferredSteps& steps);
    /// Makes `plan` output exactly `columns`, which are column references.
    void SelectColumns(OperatorPointer& plan, ExpressionList columns);

private:
    /// Returns a reference to the new column.
    ExpressionPointer AppendColumn(OperatorPointer& plan, ExpressionPointer expression);
    void AddProjection(OperatorPointer& plan, ExpressionList columns);

    duckdb::Binder& binder_;
    duckdb::column_binding_map_t<duckdb::ColumnBinding> replacements_;
};

}  // namespace splitplan
