#include "placement/client_function_pullup.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>

#include "placement/deferred_steps.hpp"
#include "placement/download_reduction.hpp"
#include "placement/raw_downloads.hpp"
#include "placement/subtree_copies.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"
#include "plan/remote_table.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using Plan = duckdb::unique_ptr<LogicalOperator>;
using enum duckdb::LogicalOperatorType;

bool IsClientFilter(duckdb::ClientContext& context, LogicalOperator& node) {
    return node.type == LOGICAL_FILTER && FindLocalReason(context, node) && ContainsRemoteTable(node);
}

bool HasFallibleStringCast(duckdb::Expression& expression) {
    bool has_cast = false;
    ForEachSubexpression(expression, [&](duckdb::Expression& node) {
        const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&node);
        has_cast |= cast != nullptr && !cast->try_cast &&
                    cast->child->return_type.id() == duckdb::LogicalTypeId::VARCHAR &&
                    cast->return_type.id() != duckdb::LogicalTypeId::VARCHAR;
    });
    return has_cast;
}

/// Removes the predicates that the client must evaluate from `predicates`, and returns them. If an earlier predicate
/// can guard a cast, as in `is_number(code) AND code::INTEGER > 5`, the client repeats the cast and alone raises its
/// errors. `steps` precede all of `predicates`. DuckDB tests an IN list first, so it guards every kind of error.
ExpressionList TakeClientPredicates(ExpressionList& predicates, const DeferredSteps& steps,
                                    const std::function<bool(duckdb::Expression&)>& needs_client) {
    const bool follows_in_list =
        std::ranges::any_of(steps, [](const auto& step) { return step.in_list_join != nullptr; });
    bool is_guarded = HasPredicate(steps);
    ExpressionList client_predicates;
    for (auto& predicate : std::exchange(predicates, {})) {
        if (needs_client(*predicate) ||
            (follows_in_list && (IsVolatile(*predicate) || !IsSafeToPushDown(*predicate)))) {
            client_predicates.push_back(std::move(predicate));
            is_guarded = true;
        } else if (follows_in_list ? NeedsTry(*predicate)
                                   : is_guarded && HasFallibleStringCast(*predicate) && !IsVolatile(*predicate)) {
            predicates.push_back(MakeTrueOrFailedTest(*predicate));
            client_predicates.push_back(std::move(predicate));
        } else {
            predicates.push_back(std::move(predicate));
        }
    }
    return client_predicates;
}

bool YieldsGroups(const LogicalOperator& node) {
    if (node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER || node.type == LOGICAL_ORDER_BY) {
        return YieldsGroups(*node.children[0]);
    }
    return node.type == LOGICAL_AGGREGATE_AND_GROUP_BY || node.type == LOGICAL_DISTINCT;
}

bool IsPushdownBarrier(const LogicalOperator& node) {
    const auto* limit = dynamic_cast<const duckdb::LogicalLimit*>(&node);
    return limit != nullptr && limit->limit_val.Type() == duckdb::LimitNodeType::UNSET &&
           limit->offset_val.Type() == duckdb::LimitNodeType::UNSET;
}

/// Returns true if filtering `side` before the join equals filtering the join's output.
bool CommutesWithFilter(JoinType type, size_t side) {
    using enum JoinType;
    return type == INNER || (side == 0 ? type == SEMI || type == ANTI || type == MARK || type == LEFT
                                       : type == RIGHT_SEMI || type == RIGHT_ANTI || type == RIGHT);
}

bool CanRepeatRows(JoinType type, size_t side) {
    using enum JoinType;
    return type == INNER || type == LEFT || type == RIGHT || type == OUTER || (type == SINGLE && side == 1);
}

bool PadsSideWithNulls(JoinType type, size_t side) {
    return CanRepeatRows(type, side) && !CommutesWithFilter(type, side);
}

bool HasVolatileStep(const DeferredSteps& steps) {
    return std::ranges::any_of(steps, [](const auto& step) { return IsVolatile(*step.expression); });
}

/// A guard is a CASE, which DuckDB does not implement for fixed-size arrays.
bool CanGuardSteps(const DeferredSteps& steps) {
    return std::ranges::none_of(steps, [](const auto& step) {
        return duckdb::TypeVisitor::Contains(step.expression->return_type, duckdb::LogicalTypeId::ARRAY);
    });
}

/// Removes client-only expressions from the operators on remote rows, and evaluates them below the first operator that
/// needs their results.
class FunctionPullup {
public:
    FunctionPullup(duckdb::Binder& binder, LogicalOperator& plan, const PlacementOptions& options)
        : binder_(binder), editor_(binder), options_(options) {
        FindClientColumns(plan);
    }

    void RewritePlan(Plan& plan) { RewriteInput(plan); }

private:
    /// Describes the operators above a subtree that its steps could pass.
    struct Consumers {
        bool drops_rows = false;
        bool has_limit = false;
        bool joins_client_calls = false;  ///< The other side of a join has client operators and remote rows.
    };

    struct Rows {
        DeferredSteps steps;
        bool is_remote = false;  ///< Before `steps`.
        uint64_t largest_table_row_count = 0;
        bool has_raw_rows = false;  ///< No aggregate, DISTINCT or LIMIT has reduced the rows of some remote table.

        void AddInput(Rows input) {
            std::ranges::move(input.steps, std::back_inserter(steps));
            is_remote |= input.is_remote;
            largest_table_row_count = std::max(largest_table_row_count, input.largest_table_row_count);
            has_raw_rows |= input.has_raw_rows;
        }

        [[nodiscard]] Rows CopyWithoutSteps() const {
            return {.is_remote = is_remote,
                    .largest_table_row_count = largest_table_row_count,
                    .has_raw_rows = has_raw_rows};
        }
    };

    bool DependsOnClient(duckdb::Expression& expression) const {
        return ReadsAnyOf(expression, client_columns_) || FindClientOnlyFunction(binder_.context, expression);
    }

    bool NeedsClient(duckdb::Expression& expression, const Rows& rows) const {
        return ReadsDeferredColumn(expression, rows.steps) || FindClientOnlyFunction(binder_.context, expression);
    }

    /// Returns true for an IN list on a client column that can become a step. The predicates that then run in the
    /// cluster must not need labels or values that the options forbid.
    bool IsClientInList(LogicalOperator& node) const {
        if (!IsInListJoin(node) || !options_.possible_labels.empty() ||
            !HasExpression(node, [&](duckdb::Expression& operand) { return DependsOnClient(operand); })) {
            return false;
        }
        std::set<std::string> sites;
        VisitOperators(node, [&](LogicalOperator& input) {
            if (input.children.empty() && input.type != LOGICAL_CHUNK_GET) {
                const auto* table = FindRemoteTable(input);
                sites.insert(table != nullptr ? table->catalog_name : "");
            }
        });
        return options_.can_upload_values || (sites.size() == 1 && !sites.contains(""));
    }

    void FindClientColumns(LogicalOperator& node) {
        for (auto& child : node.children) {
            FindClientColumns(*child);
            const auto columns = node.type == LOGICAL_UNION ? child->GetColumnBindings() : BindingList();
            for (size_t index = 0; index < columns.size(); ++index) {
                if (FindBinding(client_columns_, columns[index])) {
                    client_columns_.emplace_back(node.GetTableIndex()[0], index);
                }
            }
        }
        if (IsClientInList(node)) {
            client_columns_.emplace_back(node.Cast<duckdb::LogicalJoin>().mark_index, 0);
        }
        for (size_t index = 0; node.type == LOGICAL_PROJECTION && index < node.expressions.size(); ++index) {
            if (DependsOnClient(*node.expressions[index])) {
                client_columns_.emplace_back(node.GetTableIndex()[0], index);
            }
        }
    }

    void ApplySteps(Plan& plan, Rows& rows) {
        rows.is_remote &= rows.steps.empty();
        editor_.ApplySteps(plan, rows.steps);
    }

    /// Keeps the positions of the output columns, and returns no steps.
    Rows RewriteInput(Plan& plan) {
        auto columns = MakeOutputReferences(*plan);
        Rows rows = RewriteOperator(plan, {});
        ApplySteps(plan, rows);
        editor_.SelectColumns(plan, std::move(columns));
        return rows;
    }

    Rows RewriteChild(LogicalOperator& node, size_t child_index, Consumers consumers) {
        if (auto* map = FindProjectionMap(node, child_index)) {
            map->clear();
        }
        Rows rows = RewriteOperator(node.children[child_index], consumers);
        editor_.UpdateReferences(node);
        return rows;
    }

    Rows RewriteOperator(Plan& plan, Consumers consumers) {
        const bool reduces_raw_rows = EndsRawRows(*plan);
        const bool is_reducer =
            reduces_raw_rows ||
            ((plan->type == LOGICAL_FILTER || IsJoin(*plan)) &&
             HasExpression(*plan, [&](duckdb::Expression& expression) { return DependsOnClient(expression); }));
        const bool had_reducer = std::exchange(is_below_reducer_, is_below_reducer_ || is_reducer);
        Rows rows = RewriteByType(plan, consumers);
        is_below_reducer_ = had_reducer;
        rows.has_raw_rows &= !reduces_raw_rows;
        return rows;
    }

    Rows RewriteByType(Plan& plan, Consumers consumers) {
        if (plan->type == LOGICAL_PROJECTION) {
            return RewriteProjection(*plan, consumers);
        }
        const bool depends_on_client =
            HasExpression(*plan, [&](duckdb::Expression& expression) { return DependsOnClient(expression); });
        if (IsClientInList(*plan)) {
            return RewriteInList(plan, consumers);
        }
        consumers.has_limit &= !depends_on_client;
        if (plan->type == LOGICAL_FILTER) {
            return RewriteFilter(plan, consumers);
        }
        if (IsJoin(*plan) || plan->type == LOGICAL_DELIM_JOIN) {
            return RewriteJoin(*plan, consumers);
        }
        if (plan->type == LOGICAL_UNION && plan->Cast<duckdb::LogicalSetOperation>().setop_all &&
            consumers.drops_rows) {
            return RewriteUnion(plan->Cast<duckdb::LogicalSetOperation>(), consumers);
        }
        if (!depends_on_client && (plan->type == LOGICAL_LIMIT || plan->type == LOGICAL_TOP_N)) {
            return RewriteRowSelection(
                *plan, {.drops_rows = true, .has_limit = true, .joins_client_calls = consumers.joins_client_calls});
        }
        if (!depends_on_client && (plan->type == LOGICAL_DISTINCT || plan->type == LOGICAL_SAMPLE)) {
            consumers.drops_rows = true;
            return RewriteRowSelection(*plan, consumers);
        }
        if (!depends_on_client && consumers.drops_rows &&
            (plan->type == LOGICAL_ORDER_BY || plan->type == LOGICAL_WINDOW)) {
            return RewriteRowSelection(*plan, consumers);
        }
        return RewriteOtherOperator(*plan);
    }

    Rows RewriteOtherOperator(LogicalOperator& node) {
        if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
            return cte_sources_[reader->cte_index].CopyWithoutSteps();
        }
        Rows rows{.is_remote = FindRemoteTable(node) != nullptr,
                  .largest_table_row_count = node.type == LOGICAL_GET ? CountTableRows(node) : 0};
        rows.has_raw_rows = rows.is_remote;
        for (auto& child : node.children) {
            rows.AddInput(RewriteInput(child));
            if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
                cte_sources_.try_emplace(cte->table_index, rows.CopyWithoutSteps());
            }
        }
        editor_.UpdateReferences(node);
        rows.is_remote &= node.children.empty() || !FindLocalReason(binder_.context, node);
        return rows;
    }

    uint64_t CountTableRows(LogicalOperator& scan) const {
        const auto* table = FindRemoteTable(scan);
        return table != nullptr ? table->description.row_count() : scan.EstimateCardinality(binder_.context);
    }

    Rows RewriteProjection(LogicalOperator& projection, Consumers consumers) {
        Rows rows = RewriteChild(projection, 0, consumers);
        if (!rows.is_remote || !consumers.drops_rows) {
            ApplySteps(projection.children[0], rows);
            editor_.UpdateReferences(projection);
            rows.is_remote &= !FindLocalReason(binder_.context, projection);
            return rows;
        }
        const auto table_index = projection.GetTableIndex()[0];
        for (size_t index = 0; index < projection.expressions.size(); ++index) {
            auto& output = projection.expressions[index];
            // A computation could fail on a row that a deferred predicate drops.
            const bool is_guarded = HasPredicate(rows.steps) && !GetReferencedBinding(*output) &&
                                    output->type != duckdb::ExpressionType::VALUE_CONSTANT;
            if (is_guarded || NeedsClient(*output, rows)) {
                auto placeholder = MakeConstant(duckdb::Value::BOOLEAN(false));
                editor_.DeferColumn(rows.steps, {table_index, index}, std::exchange(output, std::move(placeholder)));
            }
        }
        editor_.ForwardOperands(rows.steps, projection.expressions, table_index);
        return rows;
    }

    Rows RewriteFilter(Plan& filter, Consumers consumers) {
        consumers.drops_rows |=
            HasExpression(*filter, [&](duckdb::Expression& predicate) { return !DependsOnClient(predicate); });
        Rows rows = RewriteChild(*filter, 0, consumers);
        const auto needs_client = [&](duckdb::Expression& predicate) {
            return rows.is_remote && NeedsClient(predicate, rows);
        };
        for (auto& predicate : TakeClientPredicates(filter->expressions, rows.steps, needs_client)) {
            rows.steps.push_back({.expression = std::move(predicate)});
        }
        if (filter->expressions.empty()) {
            filter = std::move(filter->children[0]);
        }
        return rows;
    }

    Rows RewriteInList(Plan& plan, Consumers consumers) {
        auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
        Rows rows = RewriteChild(join, 0, consumers);
        if (!rows.is_remote) {
            return rows;
        }
        DeferJoinOperands(join, 0, rows);
        join.join_stats.clear();
        join.filter_pushdown.reset();
        Plan input = std::move(join.children[0]);
        rows.steps.push_back({.expression = std::move(join.conditions[0].left),
                              .column = duckdb::ColumnBinding(join.mark_index, 0),
                              .in_list_join = std::exchange(plan, std::move(input))});
        return rows;
    }

    /// Handles an operator that outputs each row at most once, but whose result depends on the other rows.
    Rows RewriteRowSelection(LogicalOperator& node, Consumers consumers) {
        Rows rows = RewriteChild(node, 0, consumers);
        const bool is_limit = node.type == LOGICAL_LIMIT || node.type == LOGICAL_TOP_N;
        if (HasPredicate(rows.steps) || (HasVolatileStep(rows.steps) && !is_limit)) {
            ApplySteps(node.children[0], rows);
            editor_.UpdateReferences(node);
        }
        return rows;
    }

    Rows RewriteJoin(LogicalOperator& join, Consumers consumers) {
        std::array<Consumers, 2> side_consumers = {consumers, consumers};
        for (size_t side = 0; side < 2; ++side) {
            side_consumers[side].joins_client_calls |= CanContainDownload(*join.children[1 - side]);
        }
        std::array<Rows, 2> sides;
        for (size_t side = 0; side < 2; ++side) {
            Consumers child_consumers = side_consumers[side];
            child_consumers.drops_rows = true;
            sides[side] = RewriteChild(join, side, child_consumers);
            DeferJoinOperands(join, side, sides[side]);
        }
        const std::array passes_steps = {ShouldPassJoin(join, 0, sides, side_consumers[0]),
                                         ShouldPassJoin(join, 1, sides, side_consumers[1])};
        Rows rows;
        for (size_t side = 0; side < 2; ++side) {
            if (!passes_steps[side]) {
                ApplySteps(join.children[side], sides[side]);
            } else if (PadsSideWithNulls(GetJoinType(join), side)) {
                editor_.GuardSteps(join.children[side], sides[side].steps);
            }
            rows.AddInput(std::move(sides[side]));
        }
        editor_.UpdateReferences(join);
        if (join.type == LOGICAL_COMPARISON_JOIN) {
            DeferJoinConditions(join.Cast<duckdb::LogicalComparisonJoin>(), rows.steps);
        }
        rows.is_remote &= !FindLocalReason(binder_.context, join);
        return rows;
    }

    /// Turns the client-only operands of a join's conditions into steps, so that the join itself can run remotely.
    void DeferJoinOperands(LogicalOperator& join, size_t side, Rows& rows) {
        auto* comparison_join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&join);
        if (comparison_join == nullptr) {
            return;
        }
        for (auto& condition : comparison_join->conditions) {
            auto& operand = GetOperand(condition, side);
            if (FindClientOnlyFunction(binder_.context, *operand)) {
                operand = editor_.DeferExpression(rows.steps, std::move(operand));
            }
        }
    }

    static bool IsDeferredCondition(const duckdb::JoinCondition& condition, const DeferredSteps& steps) {
        return ReadsDeferredColumn(*condition.left, steps) || ReadsDeferredColumn(*condition.right, steps);
    }

    static void DeferJoinConditions(duckdb::LogicalComparisonJoin& join, DeferredSteps& steps) {
        for (auto& condition : std::exchange(join.conditions, {})) {
            if (IsDeferredCondition(condition, steps)) {
                steps.push_back({.expression = duckdb::JoinCondition::CreateExpression(std::move(condition))});
                // Both refer to conditions by index.
                join.join_stats.clear();
                join.filter_pushdown.reset();
            } else {
                join.conditions.push_back(std::move(condition));
            }
        }
    }

    /// Returns true if the result is the same when the steps of `side` follow `join`.
    bool CanPassJoin(LogicalOperator& join, size_t side, const std::array<Rows, 2>& sides) const {
        const auto& steps = sides[side].steps;
        const auto type = GetJoinType(join);
        if (HasVolatileStep(steps) || FindLocalReason(binder_.context, join)) {
            return false;
        }
        if (HasExpression(join, [&](duckdb::Expression& operand) { return ReadsDeferredColumn(operand, steps); })) {
            return join.type == LOGICAL_COMPARISON_JOIN && type == JoinType::INNER &&
                   !join.Cast<duckdb::LogicalComparisonJoin>().predicate &&
                   std::ranges::any_of(GetKeyConditions(join), [&](const auto* key) {
                       return !IsDeferredCondition(*key, sides[0].steps) && !IsDeferredCondition(*key, sides[1].steps);
                   });
        }
        if (HasPredicate(steps)) {
            return CommutesWithFilter(type, side) && (join.type != LOGICAL_ASOF_JOIN || side == 0);
        }
        return PadsSideWithNulls(type, side) ? CanGuardSteps(steps)
                                             : CommutesWithFilter(type, side) || type == JoinType::SINGLE;
    }

    bool CanContainDownload(LogicalOperator& plan) const {
        return ContainsRemoteTable(plan) && ContainsOperator(plan, [&](LogicalOperator& node) {
                   return !node.children.empty() && FindLocalReason(binder_.context, node);
               });
    }

    /// Returns true if the steps of `side` read groups, and would download the other side's raw rows above `join`.
    /// Below it, they get no more rows than it outputs, but more than a later operator may leave. Their download also
    /// keeps ReduceDownloads from copying them for a semi-join.
    bool ShouldStayOnGroups(LogicalOperator& join, size_t side, const std::array<Rows, 2>& sides,
                            Consumers consumers) const {
        if (!options_.can_upload_values || sides[side].has_raw_rows || !sides[1 - side].has_raw_rows ||
            !sides[1 - side].is_remote || !sides[1 - side].steps.empty() || consumers.joins_client_calls) {
            return false;
        }
        // If all downloaded rows reach the result, an upload of the steps' results would save nothing.
        if (!is_below_reducer_ && !HasPredicate(sides[side].steps)) {
            return false;
        }
        return !consumers.drops_rows && join.type == LOGICAL_COMPARISON_JOIN && !GetKeyConditions(join).empty();
    }

    /// Steps that stay below a join get only its matching rows too, from ReduceDownloads, and get each row once. So
    /// they pass a join that can repeat their rows only to reach another operator, to save an upload, or if
    /// ReduceDownloads cannot copy the other side.
    bool ShouldPassJoin(LogicalOperator& join, size_t side, const std::array<Rows, 2>& sides,
                        Consumers consumers) const {
        if (sides[side].steps.empty() || !sides[side].is_remote || !CanPassJoin(join, side, sides)) {
            return false;
        }
        if (!CanRepeatRows(GetJoinType(join), side) ||
            (consumers.has_limit && !HasPredicate(sides[0].steps) && !HasPredicate(sides[1].steps))) {
            return true;
        }
        if (join.type == LOGICAL_CROSS_PRODUCT) {
            return join.children[1 - side]->EstimateCardinality(binder_.context) <= 1;
        }
        if (!SubtreeCopier::CanCopy(*join.children[1 - side], 1)) {
            return true;
        }
        return !ShouldStayOnGroups(join, side, sides, consumers) &&
               sides[side].largest_table_row_count >= sides[1 - side].largest_table_row_count &&
               (consumers.drops_rows || sides[1 - side].is_remote || join.type != LOGICAL_COMPARISON_JOIN);
    }

    /// Gives the union further columns for the operands of each branch's steps, which are NULL in the other branch.
    Rows RewriteUnion(duckdb::LogicalSetOperation& node, Consumers consumers) {
        std::array<Rows, 2> branches;
        std::array<ExpressionList, 2> outputs;
        for (size_t side = 0; side < 2; ++side) {
            outputs[side] = MakeOutputReferences(*node.children[side]);
            branches[side] = RewriteChild(node, side, consumers);
        }
        const auto can_pass = [](const Rows& branch) {
            return branch.is_remote && CanGuardSteps(branch.steps) && !HasVolatileStep(branch.steps);
        };
        if (std::ranges::all_of(branches, can_pass) && branches[0].steps.size() + branches[1].steps.size() > 0) {
            return DeferUnionSteps(node, branches, outputs);
        }
        for (size_t side = 0; side < 2; ++side) {
            ApplySteps(node.children[side], branches[side]);
            editor_.SelectColumns(node.children[side], std::move(outputs[side]));
        }
        branches[0].AddInput(std::move(branches[1]));
        return std::move(branches[0]);
    }

    Rows DeferUnionSteps(duckdb::LogicalSetOperation& node, std::array<Rows, 2>& branches,
                         std::array<ExpressionList, 2>& outputs) {
        const auto is_left_row = editor_.GuardSteps(node.children[0], branches[0].steps);
        editor_.GuardSteps(node.children[1], branches[1].steps);
        Rows rows = std::move(branches[0]);
        rows.AddInput(std::move(branches[1]));
        ExpressionList columns;
        for (size_t index = 0; index < node.column_count; ++index) {
            columns.push_back(MakeConstant(duckdb::Value::BOOLEAN(false)));
            auto& left = outputs[0][index];
            auto& right = outputs[1][index];
            editor_.UpdateReferences(left);
            editor_.UpdateReferences(right);
            if (ReadsDeferredColumn(*left, rows.steps) || ReadsDeferredColumn(*right, rows.steps)) {
                editor_.DeferColumn(rows.steps, {node.table_index, index},
                                    duckdb::make_uniq<duckdb::BoundCaseExpression>(
                                        is_left_row->Copy(), std::exchange(left, columns.back()->Copy()),
                                        std::exchange(right, columns.back()->Copy())));
            }
        }
        editor_.ForwardOperands(rows.steps, columns, node.table_index);
        for (size_t side = 0; side < 2; ++side) {
            auto& child = node.children[side];
            for (const auto& operand : columns | std::views::drop(node.column_count)) {
                outputs[side].push_back(ReadsOnly(*operand, child->GetColumnBindings())
                                            ? operand->Copy()
                                            : MakeConstant(duckdb::Value(operand->return_type)));
            }
            child = MakeProjection(binder_.GenerateTableIndex(), std::move(outputs[side]), std::move(child));
        }
        node.column_count = columns.size();
        return rows;
    }

    duckdb::Binder& binder_;
    StepEditor editor_;
    const PlacementOptions& options_;
    /// The visited operator or one above it is an aggregate, DISTINCT or LIMIT, or has a condition on a client column.
    bool is_below_reducer_ = false;
    BindingList client_columns_;  ///< The columns that depend on a client-only function, by their original bindings.
    std::map<duckdb::idx_t, Rows> cte_sources_;  ///< By CTE index.
};

}  // namespace

void BlockClientFilterPushdown(duckdb::ClientContext& context, LogicalOperator& plan) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type != LOGICAL_FILTER || !YieldsGroups(node) || !IsClientFilter(context, node)) {
            return;
        }
        const auto insert_child = [&](Plan child) {
            child->AddChild(std::move(node.children[0]));
            node.children[0] = std::move(child);
        };
        auto remote_filter = duckdb::make_uniq<duckdb::LogicalFilter>();
        remote_filter->expressions = std::move(node.expressions);
        node.expressions = TakeClientPredicates(remote_filter->expressions, {}, [&](duckdb::Expression& predicate) {
            return FindClientOnlyFunction(context, predicate).has_value();
        });
        if (!remote_filter->expressions.empty()) {
            insert_child(std::move(remote_filter));
        }
        insert_child(duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode()));
    });
}

void RemovePushdownBarriers(Plan& plan) {
    for (auto& child : plan->children) {
        RemovePushdownBarriers(child);
    }
    if (IsPushdownBarrier(*plan)) {
        plan = std::move(plan->children[0]);
    }
}

void PullUpClientFunctions(duckdb::Binder& binder, Plan& plan, const PlacementOptions& options) {
    FunctionPullup(binder, *plan, options).RewritePlan(plan);
}

}  // namespace splitplan
