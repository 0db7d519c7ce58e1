#include "planner/placement/opaque_ids.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>

#include <algorithm>
#include <map>

#include "planner/plan_builder.hpp"
#include "planner/plan_leaves.hpp"

namespace splitplan {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using enum ColumnExposure;

/// Returns what an aggregate must know about its argument. Below kComputed, its result is a count or an argument value.
ColumnExposure GetArgumentExposure(const duckdb::BoundAggregateExpression& aggregate) {
    static const std::map<std::string, ColumnExposure> kExposures = {
        {"count", kCarried}, {"any_value", kCarried}, {"arbitrary", kCarried}, {"first", kCarried},
        {"last", kCarried},  {"min", kRanked},        {"max", kRanked}};
    const auto exposure = kExposures.find(aggregate.function.name);
    if (exposure == kExposures.end() || aggregate.children.size() != 1) {
        return kComputed;
    }
    return std::max(exposure->second, aggregate.IsDistinct() ? kGrouped : kNone);
}

/// Returns what `parent` must know about the value of its operand `child`.
ColumnExposure GetOperandExposure(const Expression& parent, const Expression& child) {
    if (IsNullTest(parent)) {
        return kCarried;
    }
    if (parent.GetExpressionClass() == duckdb::ExpressionClass::BOUND_AGGREGATE) {
        const auto& aggregate = parent.Cast<duckdb::BoundAggregateExpression>();
        const bool is_argument = !aggregate.children.empty() && aggregate.children[0].get() == &child;
        return is_argument ? GetArgumentExposure(aggregate) : kComputed;
    }
    if (parent.GetExpressionClass() == duckdb::ExpressionClass::BOUND_WINDOW) {
        const auto& window = parent.Cast<duckdb::BoundWindowExpression>();
        if (std::ranges::any_of(window.partitions, [&](const auto& key) { return key.get() == &child; })) {
            return kGrouped;
        }
        // The boundary expressions of a RANGE frame read the sort key themselves.
        if (std::ranges::any_of(window.orders, [&](const auto& order) { return order.expression.get() == &child; })) {
            return kRanked;
        }
    }
    return kComputed;
}

/// Follows each uploaded column through the plan and raises its exposure at every use.
class ExposureAnalysis {
public:
    explicit ExposureAnalysis(RemoteFragment& fragment) : fragment_(fragment) {
        VisitOperator(*fragment.plan);
        for (const auto& binding : fragment.plan->GetColumnBindings()) {
            ExposeColumn(binding, kCarried);
        }
    }

    [[nodiscard]] std::optional<UploadColumnIndex> FindOpaqueSource(ColumnBinding binding) const {
        const auto source = sources_.find(binding);
        if (source == sources_.end() || !GetColumn(source->second).IsOpaque()) {
            return std::nullopt;
        }
        return source->second;
    }

private:
    [[nodiscard]] UploadColumn& GetColumn(UploadColumnIndex index) const {
        return fragment_.uploads[index.input_id][index.column_index];
    }

    void ExposeColumn(ColumnBinding binding, ColumnExposure exposure) {
        if (const auto source = sources_.find(binding); source != sources_.end()) {
            auto& column = GetColumn(source->second);
            const bool is_compared = exposure == kGrouped || exposure == kRanked;
            column.exposure =
                std::max(column.exposure, is_compared && !HasBinaryEquality(column.type) ? kComputed : exposure);
        }
    }

    /// Returns the uploaded column whose values `expression` yields. A column can have only one default value.
    std::optional<ColumnBinding> MatchColumn(const Expression& expression) {
        const auto match = MatchColumnWithDefault(expression);
        if (!match || !sources_.contains(match->binding)) {
            return std::nullopt;
        }
        if (match->default_value.IsNull()) {
            return match->binding;
        }
        auto& column = GetColumn(sources_[match->binding]);
        if (!HasBinaryEquality(column.type) ||
            (!column.default_value.IsNull() && column.default_value != match->default_value)) {
            return std::nullopt;
        }
        column.default_value = match->default_value;
        return match->binding;
    }

    /// `exposure` applies if `expression` yields the values of a column.
    void ExposeExpression(const Expression& expression, ColumnExposure exposure) {
        if (const auto binding = MatchColumn(expression)) {
            ExposeColumn(*binding, exposure);
            return;
        }
        duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
            ExposeExpression(child, GetOperandExposure(expression, child));
        });
    }

    void ExposeExpressions(LogicalOperator& node, ColumnExposure exposure) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](duckdb::unique_ptr<Expression>* expression) { ExposeExpression(**expression, exposure); });
    }

    void ForwardColumn(ColumnBinding input, ColumnBinding output) {
        if (const auto source = sources_.find(input); source != sources_.end()) {
            sources_.emplace(output, source->second);
        }
    }

    void ForwardExpression(const Expression& expression, ColumnBinding output) {
        if (const auto binding = MatchColumn(expression)) {
            ForwardColumn(*binding, output);
        }
    }

    void ForwardExpressions(const duckdb::vector<duckdb::unique_ptr<Expression>>& expressions,
                            duckdb::idx_t table_index) {
        for (size_t index = 0; index < expressions.size(); ++index) {
            ForwardExpression(*expressions[index], {table_index, index});
        }
    }

    void VisitChildren(LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_DELIM_JOIN) {
            const auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
            VisitOperator(*node.children[join.delim_flipped ? 1 : 0]);
            delim_joins_.push_back(&join);
            VisitOperator(*node.children[join.delim_flipped ? 0 : 1]);
            delim_joins_.pop_back();
            return;
        }
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_MATERIALIZED_CTE) {
            cte_bindings_[node.GetTableIndex()[0]] = node.children[0]->GetColumnBindings();
        }
        for (auto& child : node.children) {
            VisitOperator(*child);
        }
    }

    void VisitAggregate(duckdb::LogicalAggregate& node) {
        ExposeExpressions(node, kGrouped);
        ForwardExpressions(node.groups, node.group_index);
        for (size_t index = 0; index < node.expressions.size(); ++index) {
            const auto& aggregate = node.expressions[index]->Cast<duckdb::BoundAggregateExpression>();
            if (GetArgumentExposure(aggregate) != kComputed && aggregate.function.name != "count") {
                ForwardExpression(*aggregate.children[0], {node.aggregate_index, index});
            }
        }
    }

    void VisitJoin(const duckdb::LogicalComparisonJoin& join) {
        for (const auto& condition : join.conditions) {
            const bool is_equality = condition.comparison == ExpressionType::COMPARE_EQUAL ||
                                     condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
            ExposeExpression(*condition.left, is_equality ? kJoinKey : kComputed);
            ExposeExpression(*condition.right, is_equality ? kJoinKey : kComputed);
        }
        for (const auto& column : join.duplicate_eliminated_columns) {
            ExposeExpression(*column, kJoinKey);
        }
        if (join.predicate) {
            ExposeExpression(*join.predicate, kComputed);
        }
    }

    /// Handles the leaves, and the operators that read their children's columns by position.
    void VisitOtherOperator(LogicalOperator& node) {
        if (const auto* input = dynamic_cast<const LogicalInput*>(&node)) {
            for (size_t index = 0; index < input->bindings.size(); ++index) {
                sources_[input->bindings[index]] = {.input_id = input->input_id, .column_index = index};
            }
        }
        const bool is_join = node.type == duckdb::LogicalOperatorType::LOGICAL_EXCEPT ||
                             node.type == duckdb::LogicalOperatorType::LOGICAL_INTERSECT;
        for (auto& child : node.children) {
            for (const auto& binding : child->GetColumnBindings()) {
                ExposeColumn(binding, is_join ? kJoinKey : kComputed);
            }
        }
    }

    void VisitOperator(LogicalOperator& node) {
        using enum duckdb::LogicalOperatorType;
        VisitChildren(node);
        switch (node.type) {
            case LOGICAL_PROJECTION:
                ExposeExpressions(node, kNone);
                ForwardExpressions(node.expressions, node.GetTableIndex()[0]);
                break;
            case LOGICAL_AGGREGATE_AND_GROUP_BY:
                VisitAggregate(node.Cast<duckdb::LogicalAggregate>());
                break;
            case LOGICAL_COMPARISON_JOIN:
            case LOGICAL_DELIM_JOIN:
            case LOGICAL_ASOF_JOIN:
                VisitJoin(node.Cast<duckdb::LogicalComparisonJoin>());
                break;
            case LOGICAL_DELIM_GET:
                ForwardExpressions(delim_joins_.back()->duplicate_eliminated_columns, node.GetTableIndex()[0]);
                break;
            case LOGICAL_CTE_REF: {
                const auto& bindings = cte_bindings_[node.Cast<duckdb::LogicalCTERef>().cte_index];
                for (size_t index = 0; index < bindings.size(); ++index) {
                    ForwardColumn(bindings[index], {node.GetTableIndex()[0], index});
                }
                break;
            }
            case LOGICAL_DISTINCT:
                ExposeExpressions(node, node.Cast<duckdb::LogicalDistinct>().order_by ? kRanked : kGrouped);
                break;
            case LOGICAL_ORDER_BY:
            case LOGICAL_TOP_N:
                ExposeExpressions(node, kRanked);
                break;
            case LOGICAL_ANY_JOIN:
            case LOGICAL_CROSS_PRODUCT:
            case LOGICAL_FILTER:
            case LOGICAL_LIMIT:
            case LOGICAL_MATERIALIZED_CTE:
            case LOGICAL_POSITIONAL_JOIN:
            case LOGICAL_SAMPLE:
            case LOGICAL_UNNEST:
            case LOGICAL_WINDOW:
                ExposeExpressions(node, kComputed);
                break;
            default:
                VisitOtherOperator(node);
        }
    }

    RemoteFragment& fragment_;
    /// The columns whose values are those of an uploaded column, or NULL.
    duckdb::column_binding_map_t<UploadColumnIndex> sources_;
    std::vector<const duckdb::LogicalComparisonJoin*> delim_joins_;
    /// The columns of each materialized CTE's definition, by CTE index.
    std::map<duckdb::idx_t, duckdb::vector<ColumnBinding>> cte_bindings_;
};

/// Binds `aggregate` to the overload for its argument, which now is an opaque id.
void RebindAggregate(duckdb::ClientContext& context, duckdb::BoundAggregateExpression& aggregate) {
    auto rebound = BindAggregateCall(context, aggregate.function.name, std::move(aggregate.children));
    aggregate.function = rebound->function;
    aggregate.children = std::move(rebound->children);
    aggregate.bind_info = std::move(rebound->bind_info);
    aggregate.return_type = rebound->return_type;
}

void RetypeOperator(duckdb::ClientContext& context, const ExposureAnalysis& analysis, LogicalOperator& node) {
    const auto retype_reference = [&](Expression& expression) {
        const auto match = MatchColumnWithDefault(expression);
        if (!match || !analysis.FindOpaqueSource(match->binding)) {
            return false;
        }
        expression.return_type = kOpaqueIdType;
        if (!match->default_value.IsNull()) {
            auto& operands = expression.Cast<duckdb::BoundOperatorExpression>().children;
            operands[1] = MakeConstant(duckdb::Value::INTEGER(0));
        }
        return true;
    };
    VisitExpressions(node, [&](Expression& expression) {
        retype_reference(expression);
        if (expression.type == ExpressionType::BOUND_AGGREGATE) {
            auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
            if (!aggregate.children.empty() && retype_reference(*aggregate.children[0])) {
                RebindAggregate(context, aggregate);
            }
        }
    });

    const auto retype_leaf = [&](duckdb::vector<duckdb::LogicalType>& types) {
        const auto bindings = node.GetColumnBindings();
        for (size_t index = 0; index < types.size(); ++index) {
            types[index] = analysis.FindOpaqueSource(bindings[index]) ? kOpaqueIdType : types[index];
        }
    };
    if (auto* input = dynamic_cast<LogicalInput*>(&node)) {
        retype_leaf(input->column_types);
    } else if (node.type == duckdb::LogicalOperatorType::LOGICAL_CTE_REF) {
        retype_leaf(node.Cast<duckdb::LogicalCTERef>().chunk_types);
    }
}

}  // namespace

void AssignOpaqueIds(duckdb::ClientContext& context, RemoteFragment& fragment) {
    const ExposureAnalysis analysis(fragment);
    VisitOperators(*fragment.plan, [&](LogicalOperator& node) { RetypeOperator(context, analysis, node); });
    fragment.plan->ResolveOperatorTypes();
    const auto bindings = fragment.plan->GetColumnBindings();
    for (size_t index = 0; index < bindings.size(); ++index) {
        fragment.downloads[index].opaque_source = analysis.FindOpaqueSource(bindings[index]);
    }
}

std::optional<ColumnWithDefault> MatchColumnWithDefault(const Expression& expression) {
    const Expression* column = &expression;
    duckdb::Value default_value;
    if (expression.type == ExpressionType::OPERATOR_COALESCE) {
        const auto& operands = expression.Cast<duckdb::BoundOperatorExpression>().children;
        if (operands.size() == 2 && operands[1]->type == ExpressionType::VALUE_CONSTANT) {
            default_value = operands[1]->Cast<duckdb::BoundConstantExpression>().value;
            column = default_value.IsNull() ? column : operands[0].get();
        }
    }
    const auto binding = GetReferencedBinding(*column);
    return binding ? std::optional<ColumnWithDefault>({.binding = *binding, .default_value = default_value})
                   : std::nullopt;
}

bool IsNullTest(const Expression& expression) {
    return expression.type == ExpressionType::OPERATOR_IS_NULL ||
           expression.type == ExpressionType::OPERATOR_IS_NOT_NULL;
}

bool HasBinaryEquality(const duckdb::LogicalType& type) {
    // DuckDB applies collations through explicit function calls, so a bare string column compares by its bytes.
    const auto physical_type = type.InternalType();
    return type.id() != duckdb::LogicalTypeId::TIME_TZ &&
           (duckdb::TypeIsIntegral(physical_type) || physical_type == duckdb::PhysicalType::BOOL ||
            physical_type == duckdb::PhysicalType::VARCHAR);
}

}  // namespace splitplan
