#include "placement/function_tables.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>

#include <algorithm>
#include <ranges>

#include "placement/site_assignment.hpp"
#include "placement/subtree_copies.hpp"
#include "placement/value_domains.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"
#include "plan/remote_table.hpp"
#include "plan/validation/allow_list.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using Reference = duckdb::BoundColumnRefExpression;
using enum duckdb::LogicalOperatorType;

constexpr auto kMaterializeAlways = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;

/// Returns true if the cluster can group and join values of `type` by their ids, and never merges different ones.
bool IsComparedById(const LogicalType& type) { return HasBinaryEquality(type) && !type.IsNested(); }

bool HasAmbiguousText(const LogicalType& type) {
    return duckdb::TypeVisitor::Contains(type, LogicalTypeId::UNION) ||
           duckdb::TypeVisitor::Contains(type, LogicalTypeId::VARIANT);
}

/// Returns a value that identifies that of `argument`. Text separates 0.0 from -0.0, and 1 month from 30 days.
ExpressionPointer MakeKey(duckdb::ClientContext& context, ExpressionPointer argument) {
    if (IsComparedById(argument->return_type)) {
        return argument;
    }
    // ComputeExpressionsLocally would not move a bare cast.
    auto text = duckdb::BoundCastExpression::AddCastToType(context, std::move(argument), LogicalTypeId::VARCHAR);
    return BindScalarCall(context, "||", MakeExpressionList(std::move(text), MakeConstant(duckdb::Value(""))));
}

ExpressionList ListArguments(const Expression& call) {
    ExpressionList arguments;
    duckdb::ExpressionIterator::VisitExpression<Reference>(call, [&](const Reference& reference) {
        if (std::ranges::none_of(arguments, [&](const auto& argument) { return argument->Equals(reference); })) {
            arguments.push_back(reference.Copy());
        }
    });
    return arguments;
}

ExpressionPointer MakeIsNotTrue(const Expression& condition) {
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(condition.Copy(), MakeConstant(duckdb::Value::BOOLEAN(false)),
                                                          MakeConstant(duckdb::Value::BOOLEAN(true)));
}

/// Returns the condition under which DuckDB evaluates `operand` after `earlier`, or nullptr if it always does. Both are
/// children of `parent`.
ExpressionPointer MakeGuard(const Expression& parent, bool is_condition, const Expression& earlier,
                            const Expression& operand) {
    if (const auto* choice = dynamic_cast<const duckdb::BoundCaseExpression*>(&parent)) {
        for (const auto& check : choice->case_checks) {
            if (check.when_expr.get() == &earlier) {
                return check.then_expr.get() == &operand ? earlier.Copy() : MakeIsNotTrue(earlier);
            }
        }
    } else if (parent.type == ExpressionType::OPERATOR_COALESCE) {
        return MakeIsNotTrue(*MakeIsNotNull(earlier.Copy()));
    } else if (is_condition && IsConjunction(parent)) {
        return parent.type == ExpressionType::CONJUNCTION_AND ? earlier.Copy() : MakeIsNotTrue(earlier);
    }
    return nullptr;
}

/// A largest subexpression that calls a client-only function and reads only local columns.
struct LocalCall {
    ExpressionPointer* expression = nullptr;
    bool is_condition = false;
    ExpressionList guards;  ///< The conditions under which it is evaluated, the last one first.
};

class CallFinder {
public:
    CallFinder(duckdb::ClientContext& context, const ColumnOrigins& origins) : context_(context), origins_(origins) {}

    [[nodiscard]] bool IsLocalCall(Expression& expression) const {
        const ColumnOrigin origin = origins_.GetOrigin(expression);
        return origin.is_local && !origin.is_remote && !expression.IsAggregate() && !expression.IsWindow() &&
               expression.type != ExpressionType::BOUND_UNNEST && FindClientOnlyFunction(context_, expression) &&
               std::ranges::none_of(ListArguments(expression), HasAmbiguousText, &Expression::return_type);
    }

    /// Returns the first call in evaluation order, so its guards contain no other.
    std::optional<LocalCall> FindCall(ExpressionPointer& expression, bool is_condition) const {
        if (IsLocalCall(*expression)) {
            return LocalCall{.expression = &expression, .is_condition = is_condition};
        }
        // The error of a call would escape from the TRY.
        if (expression->type == ExpressionType::OPERATOR_TRY || !FindClientOnlyFunction(context_, *expression)) {
            return std::nullopt;
        }
        std::vector<ExpressionPointer*> operands;
        duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                      [&](ExpressionPointer& child) { operands.push_back(&child); });
        for (size_t index = 0; index < operands.size(); ++index) {
            auto& operand = *operands[index];
            if (IsRangeOperand(*expression, *operand)) {
                continue;
            }
            if (auto call = FindCall(operand, IsCondition(*operand, *expression, is_condition))) {
                for (const auto* earlier : operands | std::views::take(index) | std::views::reverse) {
                    if (auto guard = MakeGuard(*expression, is_condition, **earlier, *operand)) {
                        call->guards.push_back(std::move(guard));
                    }
                }
                return call;
            }
        }
        return std::nullopt;
    }

    std::optional<LocalCall> FindCall(LogicalOperator& node) const {
        const bool is_filter = node.type == LOGICAL_FILTER;
        std::optional<LocalCall> call;
        ExpressionList predicates;
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](ExpressionPointer* expression) {
            if (!call) {
                call = FindCall(*expression, is_filter);
            }
            if (!call && is_filter) {
                predicates.push_back((*expression)->Copy());
            }
        });
        if (call) {
            std::ranges::move(predicates | std::views::reverse, std::back_inserter(call->guards));
        }
        return call;
    }

private:
    duckdb::ClientContext& context_;
    const ColumnOrigins& origins_;
};

/// A join would lose the order of such rows, on which an aggregate such as list can rely.
bool IsSorted(const LogicalOperator& node) {
    return node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_TOP_N ||
           ((node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER) && IsSorted(*node.children[0]));
}

bool CanDropRows(const LogicalOperator& node) {
    return node.type == LOGICAL_FILTER || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY ||
           node.type == LOGICAL_DISTINCT || node.type == LOGICAL_TOP_N || node.type == LOGICAL_LIMIT ||
           node.type == LOGICAL_SAMPLE || (node.children.size() > 1 && node.type != LOGICAL_MATERIALIZED_CTE);
}

std::vector<OperatorPointer*> ListDelimScans(OperatorPointer& plan) {
    auto scans = ListSubtrees(plan);
    std::erase_if(scans, [](const OperatorPointer* node) { return (*node)->type != LOGICAL_DELIM_GET; });
    return scans;
}

class FunctionTabulator {
public:
    FunctionTabulator(duckdb::Binder& binder, OperatorPointer& plan, bool can_upload_values)
        : binder_(binder), plan_(plan), origins_(*plan), can_upload_values_(can_upload_values) {}

    void RewritePlan() {
        RewriteSubtree(plan_, {});
        DefineTables(plan_, 0);
    }

private:
    /// Describes the operators that can run in the cluster once a subtree does.
    struct Consumers {
        bool drops_rows = false;
        bool can_need_values = false;
    };

    struct FunctionTable {
        SubtreeCopier copier;
        duckdb::idx_t cte_index = 0;
        OperatorPointer definition;  ///< nullptr if only the CTEs of `copier` need a definition.
    };

    bool IsPortableAfterTabulation(LogicalOperator& node) const {
        return IsAllowedOperator(node.type) && !HasExpression(node, [&](auto& expression) {
                   return !CanTabulateFunctions(binder_.context, origins_, expression) ||
                          (node.children.size() != 1 && FindClientOnlyFunction(binder_.context, expression));
               });
    }

    void RewriteSubtree(OperatorPointer& node, Consumers consumers) {
        const bool is_portable = IsPortableAfterTabulation(*node);
        if (node->type == LOGICAL_DELIM_JOIN && is_portable && consumers.drops_rows && can_upload_values_) {
            ReplaceDelimJoin(node->Cast<duckdb::LogicalComparisonJoin>());
        }
        consumers = is_portable ? Consumers{.drops_rows = consumers.drops_rows || CanDropRows(*node),
                                            .can_need_values = consumers.can_need_values || CanNeedValues(*node)}
                                : Consumers();
        const size_t child_count = node->type == LOGICAL_RECURSIVE_CTE ? 1 : node->children.size();
        for (auto& child : node->children | std::views::take(child_count)) {
            const size_t outer_table_count = tables_.size();
            RewriteSubtree(child, consumers);
            // The tables are defined as high as possible, so that no copy of an input contains their definitions.
            if (!is_portable || node->type == LOGICAL_MATERIALIZED_CTE || node->type == LOGICAL_RECURSIVE_CTE) {
                DefineTables(child, outer_table_count);
            }
        }
        if (consumers.drops_rows && (can_upload_values_ || !consumers.can_need_values) &&
            FindLocalReason(binder_.context, *node) && !HasVolatileExpression(*node) &&
            CanCopyRows(*node->children[0], 1)) {
            TabulateCalls(node);
        }
    }

    /// Returns true if `subquery` has calls above its DELIM_GET operators, and only those keep it on the client.
    /// It then has no delim join of its own.
    bool CanTabulateSubquery(OperatorPointer& subquery) const {
        bool has_call = false;
        for (auto* subtree : ListSubtrees(subquery)) {
            auto& node = **subtree;
            if (FindRemoteTable(node) != nullptr || node.type == LOGICAL_RECURSIVE_CTE ||
                node.type == LOGICAL_DELIM_JOIN) {
                return false;
            }
            if (ListDelimScans(*subtree).empty() || !FindLocalReason(binder_.context, node)) {
                continue;
            }
            const bool is_repeatable = node.children.size() == 1 && !IsSorted(*node.children[0]) &&
                                       !ContainsOperator(*node.children[0], [](LogicalOperator& input) {
                                           return input.type != LOGICAL_GET && !IsDeterministicOperator(input);
                                       });
            if (!is_repeatable || HasVolatileExpression(node) || !IsPortableAfterTabulation(node)) {
                return false;
            }
            has_call = true;
        }
        return has_call;
    }

    /// A DELIM_GET cannot be copied out of its join. If that prevents the tabulation of a call, replaces each with the
    /// distinct keys of a copy of the outer rows, which makes `join` a plain one.
    void ReplaceDelimJoin(duckdb::LogicalComparisonJoin& join) {
        auto& outer_rows = join.children[join.delim_flipped ? 1 : 0];
        auto& subquery = join.children[join.delim_flipped ? 0 : 1];
        if (join.join_type == duckdb::JoinType::MARK || !CanTabulateSubquery(subquery)) {
            return;
        }
        const auto scans = ListDelimScans(subquery);
        // The table of a call copies each replacement again.
        if (!CanCopyRows(*outer_rows, 4 * scans.size())) {
            return;
        }
        tables_.push_back({.copier = SubtreeCopier(binder_, *plan_, outer_rows)});
        for (auto* scan : scans) {
            auto rows = tables_.back().copier.MakeCopy();
            ExpressionList keys;
            for (const auto& key : join.duplicate_eliminated_columns) {
                keys.push_back(SubstituteColumns(*key, outer_rows->GetColumnBindings(), MakeOutputReferences(*rows)));
            }
            auto grouping = MakeGrouping((*scan)->GetTableIndex()[0], binder_.GenerateTableIndex(), std::move(keys));
            grouping->SetEstimatedCardinality((*scan)->EstimateCardinality(binder_.context));
            grouping->AddChild(std::move(rows));
            *scan = std::move(grouping);
        }
        join.type = LOGICAL_COMPARISON_JOIN;
        join.duplicate_eliminated_columns.clear();
        join.delim_flipped = false;
        origins_ = ColumnOrigins(*plan_);
    }

    /// Returns false only if opaque ids certainly suffice for `node`.
    bool CanNeedValues(LogicalOperator& node) const {
        const auto needs_values = [&](Expression& expression) {
            const bool is_id =
                (GetReferencedBinding(expression) || CallFinder(binder_.context, origins_).IsLocalCall(expression)) &&
                std::ranges::all_of(ListArguments(expression), IsComparedById, &Expression::return_type);
            return origins_.GetOrigin(expression).is_local &&
                   (!is_id || !IsComparedById(expression.return_type) || node.type == LOGICAL_FILTER);
        };
        return (node.children.size() > 1 && node.type != LOGICAL_MATERIALIZED_CTE) || node.type == LOGICAL_PIVOT ||
               HasExpression(node, needs_values);
    }

    bool CanCopyRows(LogicalOperator& input, size_t copy_count) const {
        const SiteAssignment sites(binder_.context, *plan_);
        return !sites.GetSite(input).empty() && !sites.ContainsDownload(input) && !IsSorted(input) &&
               SubtreeCopier::CanCopy(input, copy_count);
    }

    void TabulateCalls(OperatorPointer& node) {
        const size_t input_column_count = node->children[0]->GetColumnBindings().size();
        while (CallFinder(binder_.context, origins_).FindCall(*node) && SubtreeCopier::CanCopy(*node->children[0], 1)) {
            // This changes the bindings of the local columns.
            SubtreeCopier copier(binder_, *plan_, node->children[0]);
            origins_ = ColumnOrigins(*plan_);
            if (auto call = CallFinder(binder_.context, origins_).FindCall(*node)) {
                tables_.push_back({.copier = std::move(copier), .cte_index = binder_.GenerateTableIndex()});
                tables_.back().definition = MakeTable(*node->children[0], tables_.back().copier.MakeCopy(), *call);
                JoinTable(node->children[0], tables_.back(), *call->expression);
                origins_ = ColumnOrigins(*plan_);
            }
        }
        // An operator that passes the columns of its input must not gain the results.
        const BindingList input_columns = node->children[0]->GetColumnBindings();
        const BindingList results(input_columns.begin() + static_cast<ptrdiff_t>(input_column_count),
                                  input_columns.end());
        BindingList outputs = node->GetColumnBindings();
        std::erase_if(outputs, [&](auto column) { return FindBinding(results, column).has_value(); });
        SelectOutputColumns(node, outputs);
    }

    /// Returns a plan with one row for each distinct list of arguments of `call`: their keys, and then its result.
    OperatorPointer MakeTable(LogicalOperator& input, OperatorPointer rows, const LocalCall& call) {
        const BindingList columns = input.GetColumnBindings();
        const ExpressionList copied_columns = MakeOutputReferences(*rows);
        if (!call.guards.empty()) {
            auto is_evaluated = MakeConstant(duckdb::Value::BOOLEAN(true));
            for (const auto& guard : call.guards) {
                is_evaluated =
                    MakeValueOrNull(SubstituteColumns(*guard, columns, copied_columns), std::move(is_evaluated));
            }
            auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(is_evaluated));
            filter->AddChild(std::move(rows));
            rows = std::move(filter);
        }
        const auto group_index = binder_.GenerateTableIndex();
        const auto aggregate_index = binder_.GenerateTableIndex();
        ExpressionList keys;
        ExpressionList aggregates;
        ExpressionList outputs;
        BindingList arguments;
        ExpressionList values;
        for (const auto& argument : ListArguments(**call.expression)) {
            auto column = SubstituteColumns(*argument, columns, copied_columns);
            keys.push_back(MakeKey(binder_.context, column->Copy()));
            outputs.push_back(MakeColumnReference(keys.back()->return_type, {group_index, keys.size() - 1}));
            arguments.push_back(argument->Cast<Reference>().binding);
            values.push_back(IsComparedById(argument->return_type)
                                 ? outputs.back()->Copy()
                                 : AddOutputColumn(aggregates, aggregate_index,
                                                   BindAggregateCall(binder_.context, "first",
                                                                     MakeExpressionList(std::move(column)))));
        }
        auto result = SubstituteColumns(**call.expression, arguments, values);
        outputs.push_back(call.is_condition && IsConjunction(*result)
                              ? MakeValueOrNull(std::move(result), MakeConstant(duckdb::Value::BOOLEAN(true)))
                              : std::move(result));
        auto grouping = MakeGrouping(group_index, aggregate_index, std::move(keys));
        grouping->expressions = std::move(aggregates);
        grouping->AddChild(std::move(rows));
        return MakeProjection(binder_.GenerateTableIndex(), std::move(outputs), std::move(grouping));
    }

    /// Appends the result of `call` to the columns of `input`, and replaces `call` with a reference to it.
    void JoinTable(OperatorPointer& input, const FunctionTable& table, ExpressionPointer& call) {
        ExpressionList arguments = ListArguments(*call);
        duckdb::vector<std::string> names;
        for (const auto& argument : arguments) {
            names.push_back(argument->GetName());
        }
        names.push_back(call->GetName());
        table.definition->ResolveOperatorTypes();
        auto reader = duckdb::make_uniq<duckdb::LogicalCTERef>(binder_.GenerateTableIndex(), table.cte_index,
                                                               table.definition->types, names, kMaterializeAlways);
        ExpressionList columns = MakeOutputReferences(*reader);

        auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::LEFT);
        for (size_t index = 0; index < arguments.size(); ++index) {
            join->conditions.push_back(MakeJoinCondition(ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                         MakeKey(binder_.context, std::move(arguments[index])),
                                                         std::move(columns[index])));
        }
        join->right_projection_map = {arguments.size()};
        join->SetEstimatedCardinality(input->EstimateCardinality(binder_.context));
        join->AddChild(std::move(input));
        join->AddChild(std::move(reader));
        input = std::move(join);
        call = std::move(columns.back());
        call->alias = names.back();
    }

    /// Defines all but the first `outer_table_count` tables above `scope`. A table can read the earlier ones.
    void DefineTables(OperatorPointer& scope, size_t outer_table_count) {
        for (; tables_.size() > outer_table_count; tables_.pop_back()) {
            auto& [copier, cte_index, definition] = tables_.back();
            if (definition) {
                const size_t column_count = definition->expressions.size();
                scope = duckdb::make_uniq<duckdb::LogicalMaterializedCTE>("function_results", cte_index, column_count,
                                                                          std::move(definition), std::move(scope),
                                                                          kMaterializeAlways);
            }
            copier.DefineLocalCtes(scope);
        }
    }

    duckdb::Binder& binder_;
    OperatorPointer& plan_;
    ColumnOrigins origins_;
    bool can_upload_values_;
    std::vector<FunctionTable> tables_;  ///< Those that have a reader but no definition in the plan yet.
};

}  // namespace

bool CanTabulateFunctions(duckdb::ClientContext& context, const ColumnOrigins& origins, const Expression& expression) {
    auto remainder = expression.Copy();
    while (const auto call = CallFinder(context, origins).FindCall(remainder, false)) {
        *call->expression = MakeConstant(duckdb::Value((*call->expression)->return_type));
    }
    return !FindClientOnlyFunction(context, *remainder);
}

void TabulateClientFunctions(duckdb::Binder& binder, OperatorPointer& plan, bool can_upload_values) {
    FunctionTabulator(binder, plan, can_upload_values).RewritePlan();
}

}  // namespace splitplan
