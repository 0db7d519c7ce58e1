#include "placement/function_tables.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>
#include <ranges>

#include "placement/client_calls.hpp"
#include "placement/distinct_estimates.hpp"
#include "placement/raw_downloads.hpp"
#include "placement/remote_write.hpp"
#include "placement/site_assignment.hpp"
#include "placement/subtree_copies.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"
#include "plan/remote_table.hpp"
#include "plan/subexpressions.hpp"
#include "plan/validation/allow_list.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalTypeId;
using enum duckdb::LogicalOperatorType;

constexpr auto kMaterializeAlways = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;

/// Each table costs a remote call and a scan.
constexpr size_t kMaxRemoteCallCount = 16;

/// Returns a value that identifies that of `argument`. Text separates 0.0 from -0.0, and 1 month from 30 days.
ExpressionPointer MakeKey(duckdb::ClientContext& context, ExpressionPointer argument) {
    if (IsComparedById(argument->return_type)) {
        return argument;
    }
    // ComputeExpressionsLocally would not move a bare cast.
    auto text = duckdb::BoundCastExpression::AddCastToType(context, std::move(argument), LogicalTypeId::VARCHAR);
    return BindScalarCall(context, "||", MakeExpressionList(std::move(text), MakeConstant(duckdb::Value(""))));
}

/// Returns `value` where all `guards` hold, and NULL elsewhere.
ExpressionPointer ApplyGuards(const ExpressionList& guards, ExpressionPointer value) {
    for (const auto& guard : guards) {
        value = MakeValueOrNull(guard->Copy(), std::move(value));
    }
    return value;
}

OperatorPointer FilterRows(OperatorPointer rows, ExpressionPointer predicate) {
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(predicate));
    filter->AddChild(std::move(rows));
    return filter;
}

/// Returns true if two evaluations of the expressions of `node` on one row agree.
bool HasRepeatableExpressions(LogicalOperator& node) {
    bool reads_clock = false;
    ForEachSubexpression(node, [&](Expression& expression) { reads_clock |= ReadsCurrentTime(expression); });
    return !reads_clock && !HasVolatileExpression(node);
}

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
    FunctionTabulator(duckdb::Binder& binder, OperatorPointer& plan, const PlacementOptions& options)
        : binder_(binder),
          plan_(plan),
          origins_(*plan),
          private_origins_(*plan, &binder.context),
          options_(options),
          // An operator that moves to the cluster would send its constants.
          includes_remote_columns_(options.possible_labels.empty() &&
                                   CountClientCalls(binder.context, *plan) <= kMaxRemoteCallCount) {}

    ArgumentDownloads RewritePlan() {
        FindBudgets();
        RewriteSubtree(plan_, {});
        DefineTables(plan_, 0);
        return std::move(argument_downloads_);
    }

private:
    /// Set if the download budget applies to some rows.
    using Budget = std::optional<RawDownload>;

    /// Describes the operators that can run in the cluster once a subtree does.
    struct Consumers {
        bool drops_rows = false;
        bool can_need_values = false;
        Budget budget;  ///< That of the outer rows, in a subquery whose delim join has been replaced.
    };

    struct FunctionTable {
        SubtreeCopier copier;
        duckdb::idx_t cte_index = 0;
        OperatorPointer definition;  ///< nullptr if only the CTEs of `copier` need a definition.
    };

    [[nodiscard]] CallFinder MakeFinder(bool includes_remote_columns = true) const {
        return {binder_.context, origins_, includes_remote_columns && includes_remote_columns_};
    }

    void FindBudgets() {
        const SiteAssignment sites(binder_.context, *plan_);
        const auto downloads = FindRawDownloads(binder_, *plan_, sites, !options_.possible_labels.empty());
        VisitOperators(*plan_, [&](LogicalOperator& node) {
            for (const auto& child : node.children) {
                // A LIMIT that can end the download of rows early cannot end that of arguments.
                if (const auto download = downloads.find(child.get());
                    sites.GetSite(node).empty() && download != downloads.end() && download->second &&
                    !download->second->feeds_limit) {
                    budgets_[&node] = download->second;
                }
            }
        });
    }

    bool IsPortableAfterTabulation(LogicalOperator& node, const CallFinder& finder) const {
        return IsAllowedOperator(node.type) && !HasExpression(node, [&](auto& expression) {
                   return FindClientOnlyFunction(binder_.context, expression) &&
                          (node.children.size() != 1 || IsVolatile(expression) ||
                           !finder.CanRemoveFunctions(expression));
               });
    }

    /// Returns the budget of the rows that the subtree would download without its tables.
    Budget RewriteSubtree(OperatorPointer& node, Consumers consumers) {
        Budget budget = budgets_.contains(node.get()) ? budgets_.at(node.get()) : consumers.budget;
        const bool is_portable = IsPortableAfterTabulation(*node, MakeFinder());
        if (node->type == LOGICAL_DELIM_JOIN && is_portable && consumers.drops_rows && options_.can_upload_values &&
            ReplaceDelimJoin(node->Cast<duckdb::LogicalComparisonJoin>(),
                             MakeFinder(budget && options_.has_default_budget))) {
            consumers.budget = budget;
        }
        // A write sends none of its rows to the client.
        consumers.drops_rows |= CanDropRows(*node) || dynamic_cast<LogicalRemoteWrite*>(node.get()) != nullptr;
        consumers.can_need_values = consumers.can_need_values || (!options_.can_upload_values && CanNeedValues(*node));
        consumers = is_portable ? consumers : Consumers();
        const size_t child_count = node->type == LOGICAL_RECURSIVE_CTE ? 1 : node->children.size();
        for (auto& child : node->children | std::views::take(child_count)) {
            const size_t outer_table_count = tables_.size();
            const Budget child_budget = RewriteSubtree(child, consumers);
            budget = budget ? budget : child_budget;
            // The tables are defined as high as possible, so that no copy of an input contains their definitions.
            if (!is_portable || node->type == LOGICAL_MATERIALIZED_CTE || node->type == LOGICAL_RECURSIVE_CTE) {
                DefineTables(child, outer_table_count);
            }
        }
        const bool ends_raw_rows = EndsRawRows(*node);
        if (consumers.drops_rows && !consumers.can_need_values && FindLocalReason(binder_.context, *node) &&
            HasRepeatableExpressions(*node) && CanCopyRows(*node->children[0], 1) && ShouldTabulate(*node, budget)) {
            TabulateCalls(node, budget);
        }
        return ends_raw_rows ? std::nullopt : budget;
    }

    /// Returns false if a download of the input of `node` is expected to be no worse than one of its calls' arguments.
    bool ShouldTabulate(LogicalOperator& node, const Budget& budget) const {
        constexpr double kMinRowsPerArgument = 10;
        constexpr double kMaxArgumentCount = 100'000;
        if (budget && options_.has_default_budget) {
            return true;
        }
        LogicalOperator& input = *node.children[0];
        const double max_argument_count = std::min(
            kMaxArgumentCount, static_cast<double>(input.EstimateCardinality(binder_.context)) / kMinRowsPerArgument);
        return !HasExpression(node, [&](Expression& expression) {
            auto remainder = expression.Copy();
            while (const auto call = MakeFinder().FindCall(remainder, false)) {
                const auto arguments = MakeFinder().ListArguments(**call->expression);
                if (origins_.GetOrigin(**call->expression).is_remote &&
                    (budget ? HasUniqueColumn(input, arguments)
                            : EstimateDistinctRows(input, arguments) > max_argument_count)) {
                    return true;
                }
                *call->expression = MakeConstant(duckdb::Value((*call->expression)->return_type));
            }
            return false;
        });
    }

    /// Returns true if `subquery` has calls above its DELIM_GET operators, and only those keep it on the client.
    /// It then has no delim join of its own.
    bool CanTabulateSubquery(OperatorPointer& subquery, const CallFinder& finder) const {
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
            if (!is_repeatable || !HasRepeatableExpressions(node) || !IsPortableAfterTabulation(node, finder)) {
                return false;
            }
            has_call = true;
        }
        return has_call;
    }

    /// A DELIM_GET cannot be copied out of its join. If that prevents the tabulation of a call, replaces each with the
    /// distinct keys of a copy of the outer rows, which makes `join` a plain one, and returns true.
    bool ReplaceDelimJoin(duckdb::LogicalComparisonJoin& join, const CallFinder& finder) {
        auto& outer_rows = join.children[join.delim_flipped ? 1 : 0];
        auto& subquery = join.children[join.delim_flipped ? 0 : 1];
        if (join.join_type == duckdb::JoinType::MARK || !CanTabulateSubquery(subquery, finder)) {
            return false;
        }
        const auto scans = ListDelimScans(subquery);
        // The table of a call copies each replacement again.
        if (!CanCopyRows(*outer_rows, 4 * scans.size())) {
            return false;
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
        return true;
    }

    /// Returns false only if opaque ids and join keys certainly suffice for `node`.
    bool CanNeedValues(LogicalOperator& node) const {
        const auto is_private = [&](const Expression& value) { return private_origins_.GetOrigin(value).is_local; };
        const auto is_id = [&](const ExpressionPointer& argument) {
            return !is_private(*argument) || (GetReferencedBinding(*argument) && IsComparedById(argument->return_type));
        };
        const auto needs_values = [&](Expression& expression) {
            if (!is_private(expression)) {
                return false;
            }
            const bool is_call = MakeFinder().IsCall(expression);
            // A predicate that is a call becomes a semi-join.
            return (!is_call && !GetReferencedBinding(expression)) ||
                   !std::ranges::all_of(MakeFinder().ListArguments(expression), is_id) ||
                   (node.type == LOGICAL_FILTER ? !is_call : !IsComparedById(expression.return_type));
        };
        return (node.children.size() > 1 && node.type != LOGICAL_MATERIALIZED_CTE) || node.type == LOGICAL_PIVOT ||
               HasExpression(node, needs_values);
    }

    bool CanCopyRows(LogicalOperator& input, size_t copy_count) const {
        const SiteAssignment sites(binder_.context, *plan_);
        return !sites.GetSite(input).empty() && !sites.ContainsDownload(input) && !IsSorted(input) &&
               SubtreeCopier::CanCopy(input, copy_count);
    }

    void TabulateCalls(OperatorPointer& node, const Budget& budget) {
        const size_t input_column_count = node->children[0]->GetColumnBindings().size();
        while (MakeFinder().FindCall(*node) && SubtreeCopier::CanCopy(*node->children[0], 1)) {
            // This changes the bindings of the local columns.
            SubtreeCopier copier(binder_, *plan_, node->children[0]);
            origins_ = ColumnOrigins(*plan_);
            tables_.push_back({.copier = std::move(copier), .cte_index = binder_.GenerateTableIndex()});
            if (auto call = MakeFinder().FindCall(*node)) {
                const bool is_predicate =
                    node->type == LOGICAL_FILTER && std::ranges::count(node->expressions, *call->expression) > 0;
                FunctionTable& table = tables_.back();
                table.definition = MakeTable(*node->children[0], table.copier.MakeCopy(), *call, is_predicate, budget);
                JoinTable(node->children[0], table, *call, is_predicate);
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

    /// Returns a plan with one row for each distinct list of arguments of `call`: their keys, and then its result. With
    /// `is_predicate`, it has only the keys for which `call` is true. `rows` is a copy of `input`.
    OperatorPointer MakeTable(LogicalOperator& input, OperatorPointer rows, const ClientCall& call, bool is_predicate,
                              const Budget& budget) {
        const BindingList columns = input.GetColumnBindings();
        const ExpressionList copied_columns = MakeOutputReferences(*rows);
        if (!call.guards.empty()) {
            const auto is_evaluated = ApplyGuards(call.guards, MakeConstant(duckdb::Value::BOOLEAN(true)));
            rows = FilterRows(std::move(rows), SubstituteColumns(*is_evaluated, columns, copied_columns));
        }
        const auto group_index = binder_.GenerateTableIndex();
        const auto aggregate_index = binder_.GenerateTableIndex();
        const ExpressionList arguments = MakeFinder().ListArguments(**call.expression);
        ExpressionList keys;
        ExpressionList aggregates;
        ExpressionList outputs;
        ExpressionList values;
        duckdb::vector<duckdb::BoundOrderByNode> orders;
        for (const auto& argument : arguments) {
            auto value = SubstituteColumns(*argument, columns, copied_columns);
            keys.push_back(MakeKey(binder_.context, value->Copy()));
            outputs.push_back(MakeColumnReference(keys.back()->return_type, {group_index, keys.size() - 1}));
            values.push_back(IsComparedById(argument->return_type)
                                 ? outputs.back()->Copy()
                                 : AddOutputColumn(aggregates, aggregate_index,
                                                   BindAggregateCall(binder_.context, "first",
                                                                     MakeExpressionList(std::move(value)))));
            // Sorted keys compress well, and give a repeated query the same upload. A local key would need ranks.
            if (!origins_.GetOrigin(*argument).is_local) {
                orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                                    outputs.back()->Copy());
            }
        }
        if (budget && origins_.GetOrigin(**call.expression).is_remote) {
            argument_downloads_[group_index] = *budget;
        }
        auto result = (*call.expression)->Copy();
        MakeFinder().VisitArguments(result, [&](ExpressionPointer& operand) {
            const auto argument = std::ranges::find_if(
                arguments, [&](const auto& candidate) { return AreIdentical(*candidate, *operand); });
            operand = values[argument - arguments.begin()]->Copy();
        });
        auto table = MakeGrouping(group_index, aggregate_index, std::move(keys));
        table->expressions = std::move(aggregates);
        table->AddChild(std::move(rows));
        if (!orders.empty()) {
            auto sort = duckdb::make_uniq<duckdb::LogicalOrder>(std::move(orders));
            sort->AddChild(std::move(table));
            table = std::move(sort);
        }
        if (is_predicate) {
            table = FilterRows(std::move(table), std::move(result));
        } else if (call.is_condition && IsConjunction(*result)) {
            outputs.push_back(MakeValueOrNull(std::move(result), MakeConstant(duckdb::Value::BOOLEAN(true))));
        } else {
            outputs.push_back(std::move(result));
        }
        return MakeProjection(binder_.GenerateTableIndex(), std::move(outputs), std::move(table));
    }

    /// Appends the result of `call` to the columns of `input`, and replaces `call` with a reference to it. With
    /// `is_predicate`, it instead drops the rows whose keys are not in `table`.
    void JoinTable(OperatorPointer& input, const FunctionTable& table, const ClientCall& call, bool is_predicate) {
        ExpressionPointer& expression = *call.expression;
        ExpressionList arguments = MakeFinder().ListArguments(*expression);
        duckdb::vector<std::string> names;
        for (const auto& argument : arguments) {
            names.push_back(argument->GetName());
        }
        if (!is_predicate) {
            names.push_back(expression->GetName());
        }
        table.definition->ResolveOperatorTypes();
        auto reader = duckdb::make_uniq<duckdb::LogicalCTERef>(binder_.GenerateTableIndex(), table.cte_index,
                                                               table.definition->types, names, kMaterializeAlways);
        ExpressionList columns = MakeOutputReferences(*reader);

        auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(is_predicate ? duckdb::JoinType::SEMI
                                                                                  : duckdb::JoinType::LEFT);
        for (size_t index = 0; index < arguments.size(); ++index) {
            auto& argument = arguments[index];
            if (!GetReferencedBinding(*argument)) {
                argument = ApplyGuards(call.guards, std::move(argument));  // It can fail on an excluded row.
            }
            join->conditions.push_back(MakeJoinCondition(ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                         MakeKey(binder_.context, std::move(argument)),
                                                         std::move(columns[index])));
        }
        if (is_predicate) {
            expression = MakeConstant(duckdb::Value::BOOLEAN(true));
        } else {
            join->right_projection_map = {arguments.size()};
            expression = std::move(columns.back());
            expression->alias = names.back();
        }
        join->SetEstimatedCardinality(input->EstimateCardinality(binder_.context));
        join->AddChild(std::move(input));
        join->AddChild(std::move(reader));
        input = std::move(join);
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
    ColumnOrigins private_origins_;  ///< Of the original plan. A client-only function's result counts as local.
    const PlacementOptions& options_;
    bool includes_remote_columns_;
    std::map<const LogicalOperator*, Budget> budgets_;  ///< By the operator that consumes the download.
    std::vector<FunctionTable> tables_;                 ///< Those that have a reader but no definition in the plan yet.
    ArgumentDownloads argument_downloads_;
};

}  // namespace

ArgumentDownloads TabulateClientFunctions(duckdb::Binder& binder, OperatorPointer& plan,
                                          const PlacementOptions& options) {
    return FunctionTabulator(binder, plan, options).RewritePlan();
}

}  // namespace splitplan
