#include "duckdb_compat/collations.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "duckdb_compat/sort_keys.hpp"
#include "duckdb_compat/window_builder.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using enum duckdb::LogicalOperatorType;

OperatorPointer MakeDistinctOn(ExpressionList keys, OperatorPointer child) {
    auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(std::move(keys), duckdb::DistinctType::DISTINCT_ON);
    distinct->AddChild(std::move(child));
    return distinct;
}

class CollationRewriter {
public:
    CollationRewriter(const PassContext& context, OperatorPointer& root) : context_(context), root_(root) {}

    void RewriteOperator(OperatorPointer& node) {
        for (auto& child : node->children) {
            RewriteOperator(child);
        }
        RecordCorrelatedColumns(*node);
        if (node->type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
            RewriteAggregate(node->Cast<duckdb::LogicalAggregate>());
        } else if (node->type == LOGICAL_WINDOW) {
            for (auto& expression : node->expressions) {
                if (auto& call = expression->Cast<duckdb::BoundWindowExpression>(); call.distinct && call.aggregate) {
                    UnifyArguments(call.aggregate->name, call.children, call.partitions, call.filter_expr,
                                   node->children[0]);
                }
            }
        } else if (node->type == LOGICAL_INTERSECT || node->type == LOGICAL_EXCEPT ||
                   (node->type == LOGICAL_UNION && !node->Cast<duckdb::LogicalSetOperation>().setop_all)) {
            RewriteSetOperation(node);
        }
    }

private:
    /// Replaces `expression` by its key under the collation of `type`. Returns false if that is binary.
    bool PushCollation(ExpressionPointer& expression, const duckdb::LogicalType& type) const {
        return type.id() == duckdb::LogicalTypeId::VARCHAR && !IsCorrelated(*expression) &&
               duckdb::ExpressionBinder::PushCollation(context_.client, expression, type);
    }

    [[nodiscard]] bool IsCorrelated(const duckdb::Expression& expression) const {
        const auto binding = GetReferencedBinding(expression);
        return binding && correlated_columns_.contains(*binding);
    }

    [[nodiscard]] bool IsCorrelatedOutput(duckdb::LogicalOperator& node, size_t index) const {
        switch (node.type) {
            case LOGICAL_DELIM_GET:
                return true;
            case LOGICAL_CTE_REF: {
                const auto& reference = node.Cast<duckdb::LogicalCTERef>();
                return index + reference.correlated_columns >= reference.chunk_types.size();
            }
            case LOGICAL_PROJECTION:
                return IsCorrelated(*node.expressions[index]);
            case LOGICAL_AGGREGATE_AND_GROUP_BY: {
                const auto& groups = node.Cast<duckdb::LogicalAggregate>().groups;
                return index < groups.size() && IsCorrelated(*groups[index]);
            }
            case LOGICAL_UNION:
            case LOGICAL_INTERSECT:
            case LOGICAL_EXCEPT:
                return std::ranges::all_of(node.children, [&](const auto& child) {
                    return correlated_columns_.contains(child->GetColumnBindings()[index]);
                });
            default:
                return false;
        }
    }

    void RecordCorrelatedColumns(duckdb::LogicalOperator& node) {
        if (correlated_columns_.empty() && !node.children.empty()) {
            return;
        }
        const auto bindings = node.GetColumnBindings();
        for (size_t index = 0; index < bindings.size(); ++index) {
            if (IsCorrelatedOutput(node, index)) {
                correlated_columns_.insert(bindings[index]);
            }
        }
    }

    void CollateGroups(duckdb::LogicalAggregate& aggregate) {
        for (size_t index = 0; index < aggregate.groups.size(); ++index) {
            auto& group = aggregate.groups[index];
            const auto& original = *group;
            if (PushCollation(group, original.return_type)) {
                const BindingList key = {{aggregate.group_index, index}};
                const BindingList first_value = {{aggregate.aggregate_index, aggregate.expressions.size()}};
                aggregate.expressions.push_back(
                    BindAggregateCall(context_.client, "first", MakeExpressionList(original.Copy())));
                VisitOperators(*root_, [&](duckdb::LogicalOperator& node) { ReplaceBindings(node, key, first_value); });
            }
        }
    }

    void RewriteAggregate(duckdb::LogicalAggregate& aggregate) {
        // The binder collates the keys of an explicit GROUP BY, and gives this alias to their original values.
        const bool is_collated = std::ranges::any_of(
            aggregate.expressions, [](const auto& call) { return call->alias == "__collated_group"; });
        const bool has_grouping_sets = aggregate.grouping_sets.size() > 1;
        if (!is_collated && !has_grouping_sets) {
            CollateGroups(aggregate);
        }
        const ExpressionList no_groups;
        for (auto& expression : aggregate.expressions) {
            if (auto& call = expression->Cast<duckdb::BoundAggregateExpression>(); call.IsDistinct()) {
                UnifyArguments(call.function.name, call.children, has_grouping_sets ? no_groups : aggregate.groups,
                               call.filter, aggregate.children[0]);
            }
        }
    }

    /// Gives the arguments of a DISTINCT call the same bytes in all rows of a group in which they compare equal.
    void UnifyArguments(const std::string& function_name, ExpressionList& arguments, const ExpressionList& groups,
                        const ExpressionPointer& filter, OperatorPointer& input) {
        for (auto& argument : arguments) {
            auto key = argument->Copy();
            if (!PushCollation(key, argument->return_type)) {
                continue;
            }
            if (function_name == "count") {
                argument = std::move(key);
                continue;
            }
            auto first_value =
                MakeWindowCall(ExpressionType::WINDOW_FIRST_VALUE, argument->return_type, CopyExpressions(groups));
            first_value->partitions.push_back(std::move(key));
            if (filter) {
                first_value->partitions.push_back(filter->Copy());
            }
            first_value->children.push_back(std::move(argument));
            argument = AddWindowColumn(context_, input, std::move(first_value));
        }
    }

    void RewriteSetOperation(OperatorPointer& node) {
        auto& operation = node->Cast<duckdb::LogicalSetOperation>();
        auto& left = node->children[0];
        auto& right = node->children[1];
        auto outputs = MakeOutputReferences(*left);
        auto left_keys = CopyExpressions(outputs);
        auto right_keys = MakeOutputReferences(*right);
        bool needs_rewrite = false;
        for (size_t index = 0; index < outputs.size(); ++index) {
            const bool uses_right_collation = duckdb::StringType::GetCollation(outputs[index]->return_type).empty();
            const auto type = (uses_right_collation ? right_keys : outputs)[index]->return_type;
            // DuckDB's plan for EXCEPT ALL and INTERSECT ALL sorts by bare columns.
            needs_rewrite |= operation.setop_all && IsChangedBySort(context_.client, type);
            if (type.id() == duckdb::LogicalTypeId::VARCHAR && !IsCorrelatedOutput(operation, index)) {
                for (auto* keys : {&left_keys, &right_keys}) {
                    needs_rewrite |= duckdb::ExpressionBinder::PushCollation(context_.client, (*keys)[index], type);
                }
            }
        }
        if (!needs_rewrite) {
            return;
        }
        if (node->type == LOGICAL_UNION) {
            operation.setop_all = true;
            const auto bindings = left->GetColumnBindings();
            node = MakeDistinctOn(std::move(left_keys), std::move(node));
            ReplaceBindings(*node, bindings, operation.GetColumnBindings());
            return;
        }
        if (operation.setop_all) {
            left_keys.push_back(AddWindowColumn(context_, left, MakeRowNumber(CopyExpressions(left_keys))));
            right_keys.push_back(AddWindowColumn(context_, right, MakeRowNumber(CopyExpressions(right_keys))));
        } else {
            left = MakeDistinctOn(CopyExpressions(left_keys), std::move(left));
        }
        auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(
            node->type == LOGICAL_EXCEPT ? duckdb::JoinType::ANTI : duckdb::JoinType::SEMI);
        for (size_t index = 0; index < left_keys.size(); ++index) {
            join->conditions.push_back(MakeJoinCondition(ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                         std::move(left_keys[index]), std::move(right_keys[index])));
        }
        join->children = std::move(node->children);
        node = MakeProjection(operation.table_index, std::move(outputs), std::move(join));
    }

    const PassContext& context_;
    OperatorPointer& root_;
    /// The columns that identify the outer row in a decorrelated subquery. They must be compared by their bytes.
    duckdb::column_binding_set_t correlated_columns_;
};

}  // namespace

void ApplyCollations(const PassContext& context, OperatorPointer& plan) {
    CollationRewriter(context, plan).RewriteOperator(plan);
}

}  // namespace splitplan
