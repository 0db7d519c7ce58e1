#include "plan/column_references.hpp"

#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

namespace splitplan {

using Reference = duckdb::BoundColumnRefExpression;

bool HasExpression(duckdb::LogicalOperator& node, const std::function<bool(duckdb::Expression&)>& matches) {
    bool has_match = false;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        node, [&](ExpressionPointer* expression) { has_match = has_match || matches(**expression); });
    return has_match;
}

BindingList ListReferences(const duckdb::Expression& expression) {
    BindingList bindings;
    duckdb::ExpressionIterator::VisitExpression<Reference>(
        expression, [&](const Reference& reference) { bindings.push_back(reference.binding); });
    return bindings;
}

bool ReadsOnly(const duckdb::Expression& expression, const BindingList& bindings) {
    const auto references = ListReferences(expression);
    return !references.empty() &&
           std::ranges::all_of(references, [&](auto binding) { return FindBinding(bindings, binding).has_value(); });
}

bool ReadsAnyOf(const duckdb::Expression& expression, const BindingList& bindings) {
    return std::ranges::find_first_of(bindings, ListReferences(expression)) != bindings.end();
}

ExpressionPointer ReplaceReferences(const duckdb::Expression& expression,
                                    const std::function<ExpressionPointer(const Reference&)>& replace) {
    auto copy = expression.Copy();
    duckdb::ExpressionIterator::VisitExpressionMutable<Reference>(
        copy, [&](Reference& reference, ExpressionPointer& owner) { owner = replace(reference); });
    return copy;
}

ExpressionPointer InlineDefinitions(const duckdb::Expression& expression, const ExpressionList& definitions) {
    return ReplaceReferences(
        expression, [&](const Reference& reference) { return definitions[reference.binding.column_index]->Copy(); });
}

ExpressionPointer SubstituteColumns(const duckdb::Expression& expression, const BindingList& columns,
                                    const ExpressionList& definitions) {
    return ReplaceReferences(expression, [&](const Reference& reference) {
        return definitions[std::ranges::find(columns, reference.binding) - columns.begin()]->Copy();
    });
}

}  // namespace splitplan
