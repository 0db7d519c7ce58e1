#include "placement/column_names.hpp"

#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <format>

#include "plan/column_references.hpp"
#include "plan/validation/compression_functions.hpp"

namespace splitplan {

ColumnNames::ColumnNames(duckdb::LogicalOperator& plan) { AddOperator(plan); }

std::string ColumnNames::GetName(duckdb::ColumnBinding binding) const {
    const auto name = names_.find(binding);
    return name == names_.end() || name->second.empty() ? std::format("#{}", binding.column_index) : name->second;
}

void ColumnNames::AddOperator(duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    for (auto& child : node.children) {
        AddOperator(*child);
    }
    // Some leaves, such as VALUES, have names only in the references to them.
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        if (const auto binding = GetReferencedBinding(expression); binding && expression.HasAlias()) {
            names_.try_emplace(*binding, expression.alias);
        }
    });
    switch (node.type) {
        case LOGICAL_GET: {
            const auto& get = node.Cast<duckdb::LogicalGet>();
            for (size_t index = 0; index < get.GetColumnIds().size(); ++index) {
                names_[{get.table_index, index}] = get.GetColumnName(get.GetColumnIds()[index]);
            }
            break;
        }
        case LOGICAL_CTE_REF: {
            const auto& reader = node.Cast<duckdb::LogicalCTERef>();
            for (size_t index = 0; index < reader.bound_columns.size(); ++index) {
                names_[{reader.table_index, index}] = reader.bound_columns[index];
            }
            break;
        }
        case LOGICAL_AGGREGATE_AND_GROUP_BY: {
            const auto& aggregate = node.Cast<duckdb::LogicalAggregate>();
            AddExpressions(aggregate.group_index, aggregate.groups);
            AddExpressions(aggregate.aggregate_index, aggregate.expressions);
            break;
        }
        case LOGICAL_PROJECTION:
        case LOGICAL_WINDOW:
        case LOGICAL_UNNEST:
            AddExpressions(node.GetTableIndex()[0], node.expressions);
            break;
        case LOGICAL_UNION:
        case LOGICAL_EXCEPT:
        case LOGICAL_INTERSECT: {
            const auto child_bindings = node.children[0]->GetColumnBindings();
            for (const auto& binding : node.GetColumnBindings()) {
                names_[binding] = GetName(child_bindings[binding.column_index]);
            }
            break;
        }
        default:
            break;
    }
}

std::string ColumnNames::DescribeExpression(const duckdb::Expression& expression) const {
    constexpr size_t kMaxInlinedNameBytes = 100;
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    if (call != nullptr && IsCompressionFunction(call->function.name)) {
        return DescribeExpression(*call->children[0]);
    }
    const auto name_reference = [&](const duckdb::BoundColumnRefExpression& reference) {
        auto named_reference = reference.Copy();
        const auto name = GetName(reference.binding);
        named_reference->alias = name.size() <= kMaxInlinedNameBytes || GetReferencedBinding(expression) ? name : "...";
        return named_reference;
    };
    return ReplaceReferences(expression, name_reference)->ToString();
}

void ColumnNames::AddExpressions(duckdb::idx_t table_index,
                                 const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& expressions) {
    for (size_t index = 0; index < expressions.size(); ++index) {
        names_[{table_index, index}] = DescribeExpression(*expressions[index]);
    }
}

}  // namespace splitplan
