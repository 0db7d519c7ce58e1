#include "placement/deferred_steps.hpp"

#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>
#include <utility>

#include "plan/column_references.hpp"

namespace splitplan {

using Reference = duckdb::BoundColumnRefExpression;

bool HasPredicate(const DeferredSteps& steps) {
    return std::ranges::any_of(steps, [](const auto& step) { return !step.column; });
}

bool ReadsDeferredColumn(const duckdb::Expression& expression, const DeferredSteps& steps) {
    const auto references = ListReferences(expression);
    return std::ranges::any_of(steps,
                               [&](const auto& step) { return step.column && FindBinding(references, *step.column); });
}

void StepEditor::UpdateReferences(ExpressionPointer& expression) const {
    duckdb::ExpressionIterator::VisitExpressionMutable<Reference>(
        expression, [&](Reference& reference, ExpressionPointer&) {
            while (replacements_.contains(reference.binding)) {
                reference.binding = replacements_.at(reference.binding);
            }
        });
}

void StepEditor::UpdateReferences(duckdb::LogicalOperator& node) const {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        node, [&](ExpressionPointer* expression) { UpdateReferences(*expression); });
}

ExpressionPointer StepEditor::DeferExpression(DeferredSteps& steps, ExpressionPointer expression) {
    const duckdb::ColumnBinding column(binder_.GenerateTableIndex(), 0);
    auto reference = MakeColumnReference(expression->return_type, column);
    steps.push_back({.expression = std::move(expression), .column = column});
    return reference;
}

void StepEditor::DeferColumn(DeferredSteps& steps, duckdb::ColumnBinding column, ExpressionPointer expression) {
    if (!GetReferencedBinding(*expression)) {
        expression = DeferExpression(steps, std::move(expression));
    }
    replacements_[column] = expression->Cast<Reference>().binding;
}

void StepEditor::ForwardOperands(DeferredSteps& steps, ExpressionList& outputs, duckdb::idx_t table_index) const {
    for (auto& step : steps) {
        UpdateReferences(step.expression);
        step.expression = ReplaceReferences(*step.expression, [&](const Reference& reference) {
            return ReadsDeferredColumn(reference, steps) ? reference.Copy()
                                                         : AddOutputColumn(outputs, table_index, reference.Copy());
        });
    }
}

ExpressionPointer StepEditor::GuardSteps(OperatorPointer& plan, DeferredSteps& steps) {
    auto has_row = MakeIsNotNull(AppendColumn(plan, MakeConstant(duckdb::Value::BOOLEAN(true))));
    for (auto& [expression, column, in_list_join] : steps) {
        auto fallback = MakeConstant(column ? duckdb::Value(expression->return_type) : duckdb::Value::BOOLEAN(true));
        expression =
            duckdb::make_uniq<duckdb::BoundCaseExpression>(has_row->Copy(), std::move(expression), std::move(fallback));
    }
    return has_row;
}

void StepEditor::ApplySteps(OperatorPointer& plan, DeferredSteps& steps) {
    // Consecutive independent columns share a projection, because each projection has a vector for every column.
    BindingList forwarded_columns;
    // So does each filter. The first ones are separate, because DuckDB can reorder the predicates of one filter.
    constexpr size_t kMaxFilterCount = 16;
    size_t filter_count = 0;
    for (auto& [expression, column, in_list_join] : std::exchange(steps, {})) {
        UpdateReferences(expression);
        if (in_list_join) {
            forwarded_columns.clear();
            in_list_join->Cast<duckdb::LogicalComparisonJoin>().conditions[0].left = std::move(expression);
            in_list_join->children[0] = std::move(plan);
            plan = std::move(in_list_join);
        } else if (column && !forwarded_columns.empty() &&
                   (ReadsOnly(*expression, forwarded_columns) || ListReferences(*expression).empty())) {
            plan->expressions.push_back(ReplaceReferences(*expression, [&](const Reference& reference) {
                return plan->expressions[reference.binding.column_index]->Copy();
            }));
            replacements_[*column] = plan->GetColumnBindings().back();
        } else if (column) {
            replacements_[*column] = AppendColumn(plan, std::move(expression))->Cast<Reference>().binding;
            forwarded_columns = plan->GetColumnBindings();
            forwarded_columns.pop_back();
        } else if (filter_count >= kMaxFilterCount && plan->type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
            plan->expressions.push_back(std::move(expression));
        } else {
            ++filter_count;
            forwarded_columns.clear();
            auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(expression));
            filter->AddChild(std::move(plan));
            plan = std::move(filter);
        }
    }
}

void StepEditor::SelectColumns(OperatorPointer& plan, ExpressionList columns) {
    const auto is_selected = [&] {
        return std::ranges::equal(columns, plan->GetColumnBindings(), {},
                                  [](const auto& column) { return column->template Cast<Reference>().binding; });
    };
    // A statement such as EXPLAIN has arbitrary bindings, which can equal those of a replaced column.
    if (is_selected()) {
        return;
    }
    for (auto& column : columns) {
        UpdateReferences(column);
    }
    if (!is_selected()) {
        AddProjection(plan, std::move(columns));
    }
}

ExpressionPointer StepEditor::AppendColumn(OperatorPointer& plan, ExpressionPointer expression) {
    AddProjection(plan, MakeOutputReferences(*plan));
    plan->expressions.push_back(std::move(expression));
    return MakeColumnReference(plan->expressions.back()->return_type, plan->GetColumnBindings().back());
}

void StepEditor::AddProjection(OperatorPointer& plan, ExpressionList columns) {
    const auto table_index = binder_.GenerateTableIndex();
    for (size_t index = 0; index < columns.size(); ++index) {
        // The placeholder of a deferred column already has a replacement.
        replacements_.try_emplace(columns[index]->Cast<Reference>().binding, table_index, index);
    }
    plan = MakeProjection(table_index, std::move(columns), std::move(plan));
}

}  // namespace splitplan
