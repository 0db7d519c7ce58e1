#include "duckdb_compat/constant_groups.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/operator/projection/physical_projection.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "duckdb_compat/pass_through.hpp"

namespace splitplan {
namespace {

using enum duckdb::LogicalOperatorType;

bool FlattenSingleRow(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                      duckdb::CastParameters& /*parameters*/) {
    result.Reference(source);
    if (row_count == 1) {
        result.Flatten(row_count);
    }
    return true;
}

void FlattenExpression(ExpressionPointer& expression) {
    const auto type = expression->return_type;
    expression = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(expression), type, FlattenSingleRow);
}

/// For operators that can only group by columns of their input, which the binder computes in a projection.
void FlattenColumn(duckdb::LogicalOperator& node, size_t column_index) {
    if (node.type == LOGICAL_PROJECTION) {
        FlattenExpression(node.expressions[column_index]);
    } else if (node.type == LOGICAL_UNION || node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT) {
        for (auto& child : node.children) {
            FlattenColumn(*child, column_index);
        }
    }
}

void FlattenAggregateKeys(duckdb::LogicalAggregate& aggregate) {
    std::ranges::for_each(aggregate.groups, FlattenExpression);
    for (auto& expression : aggregate.expressions) {
        if (auto& call = expression->Cast<duckdb::BoundAggregateExpression>(); call.IsDistinct()) {
            std::ranges::for_each(call.children, FlattenExpression);
        }
    }
}

void FlattenDistinctKey(duckdb::LogicalDistinct& distinct) {
    auto& key = distinct.distinct_targets.front();
    auto& input = *distinct.children[0];
    if (const auto binding = GetReferencedBinding(*key)) {
        FlattenColumn(input, FindBinding(input.GetColumnBindings(), *binding).value_or(0));
    } else {
        FlattenExpression(key);
    }
}

/// A projection that flattens one column.
class LogicalKeyFlattener final : public LogicalPassThrough {
public:
    LogicalKeyFlattener(OperatorPointer child, ExpressionPointer key) : LogicalPassThrough(std::move(child)) {
        expressions.push_back(std::move(key));
    }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        ExpressionList columns;
        for (const duckdb::LogicalType& type : types) {
            columns.push_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, columns.size()));
        }
        FlattenExpression(columns[expressions[0]->Cast<duckdb::BoundReferenceExpression>().index]);
        auto& input = planner.CreatePlan(*children[0]);
        auto& projection = planner.Make<duckdb::PhysicalProjection>(types, std::move(columns), estimated_cardinality);
        projection.children.push_back(input);
        return projection;
    }
};

/// A delim join groups one input by its correlated columns, which must be column references.
void FlattenDelimKey(duckdb::LogicalComparisonJoin& join) {
    if (!join.duplicate_eliminated_columns.empty()) {
        auto& input = join.children[join.delim_flipped ? 1 : 0];
        input = duckdb::make_uniq<LogicalKeyFlattener>(std::move(input), join.duplicate_eliminated_columns[0]->Copy());
    }
}

bool FlattenAllRows(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                    duckdb::CastParameters& /*parameters*/) {
    result.Reference(source);
    result.Flatten(row_count);
    return true;
}

bool HasListKey(const duckdb::JoinCondition& condition) {
    return duckdb::TypeVisitor::Contains(condition.left->return_type, [](const duckdb::LogicalType& part) {
        return part.InternalType() == duckdb::PhysicalType::LIST || part.InternalType() == duckdb::PhysicalType::ARRAY;
    });
}

void FlattenJoinKeys(duckdb::LogicalComparisonJoin& join) {
    for (auto& condition : join.conditions) {
        if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL &&
            condition.comparison != duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
            continue;
        }
        for (auto* key : {&condition.left, &condition.right}) {
            const auto type = (*key)->return_type;
            *key = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(*key), type, FlattenAllRows);
        }
    }
}

}  // namespace

void FlattenSingleRowGroups(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
            FlattenAggregateKeys(node.Cast<duckdb::LogicalAggregate>());
        } else if (node.type == LOGICAL_DISTINCT) {
            FlattenDistinctKey(node.Cast<duckdb::LogicalDistinct>());
        } else if (node.type == LOGICAL_DELIM_JOIN) {
            FlattenDelimKey(node.Cast<duckdb::LogicalComparisonJoin>());
        } else if (auto* operation = dynamic_cast<duckdb::LogicalSetOperation*>(&node);
                   operation != nullptr && !operation->setop_all) {
            FlattenColumn(node, 0);
        }
    });
}

void FlattenNestedJoinKeys(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if ((node.type == LOGICAL_COMPARISON_JOIN || node.type == LOGICAL_DELIM_JOIN) &&
            std::ranges::any_of(node.Cast<duckdb::LogicalComparisonJoin>().conditions, HasListKey)) {
            FlattenJoinKeys(node.Cast<duckdb::LogicalComparisonJoin>());
        }
    });
}

}  // namespace splitplan
