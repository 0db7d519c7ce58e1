#include "placement/merge_filter.hpp"

#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_merge_into.hpp>

#include <algorithm>

#include "placement/client_calls.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::MergeActionCondition;

ExpressionPointer MakeBoolean(bool value) { return MakeConstant(duckdb::Value::BOOLEAN(value)); }

ExpressionPointer MakeChoice(ExpressionPointer condition, ExpressionPointer if_true, ExpressionPointer otherwise) {
    if (condition->Equals(*MakeBoolean(true))) {
        return if_true;
    }
    if (if_true->Equals(*otherwise)) {
        return otherwise;
    }
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(condition), std::move(if_true),
                                                          std::move(otherwise));
}

using ConditionTest = std::function<bool(duckdb::Expression&)>;

/// Returns a condition that is true wherever `condition` is true or fails, from the terms that `is_usable` accepts.
ExpressionPointer WeakenCondition(duckdb::Expression& condition, const ConditionTest& is_usable) {
    if (is_usable(condition)) {
        return MakeTrueOrFailedTest(condition);
    }
    if (!IsConjunction(condition)) {
        return MakeBoolean(true);
    }
    const bool is_and = condition.type == duckdb::ExpressionType::CONJUNCTION_AND;
    ExpressionPointer test = MakeBoolean(is_and);
    for (const auto& term : condition.Cast<duckdb::BoundConjunctionExpression>().children) {
        auto term_test = WeakenCondition(*term, is_usable);
        test = is_and ? MakeChoice(std::move(term_test), std::move(test), MakeBoolean(false))
                      : MakeChoice(std::move(term_test), MakeBoolean(true), std::move(test));
    }
    return test;
}

/// Returns a condition that is true if a clause of `kind` can act. It evaluates a clause's condition only where the
/// MERGE does, or under TRY, so it raises no further error.
ExpressionPointer MakeActionTest(duckdb::ClientContext& context, duckdb::LogicalMergeInto& merge,
                                 duckdb::MergeActionCondition kind, const ConditionTest& is_usable) {
    ExpressionPointer test = MakeBoolean(false);
    if (!merge.actions.contains(kind)) {
        return test;
    }
    const auto is_usable_term = [&](duckdb::Expression& term) {
        // TRY would hide an interrupt of a Python UDF, and DuckDB does not allow error() below it.
        return is_usable(term) && !FindClientOnlyFunction(context, term) && !term.IsVolatile();
    };
    const auto& actions = merge.actions.at(kind);
    // An earlier clause with an unusable condition can take the rows on which a later condition fails.
    const auto first_unusable = std::ranges::find_if(
        actions, [&](const auto& action) { return action->condition && !is_usable(*action->condition); });
    for (auto action = actions.end(); action != actions.begin();) {
        const auto& clause = **--action;
        auto has_effect = MakeBoolean(clause.action_type != duckdb::MergeActionType::MERGE_DO_NOTHING);
        if (!clause.condition) {
            test = std::move(has_effect);
        } else if (action < first_unusable) {
            test = MakeChoice(clause.condition->Copy(), std::move(has_effect), std::move(test));
        } else {
            test = MakeChoice(WeakenCondition(*clause.condition, is_usable_term), MakeBoolean(true), std::move(test));
        }
    }
    return test;
}

ExpressionPointer MakeRowTest(duckdb::ClientContext& context, duckdb::LogicalMergeInto& merge,
                              const ConditionTest& is_usable) {
    ExpressionList columns = MakeOutputReferences(*merge.children[0]);
    ExpressionPointer test = MakeActionTest(context, merge, WHEN_MATCHED, is_usable);
    if (merge.actions.contains(WHEN_NOT_MATCHED_BY_TARGET)) {
        test = MakeChoice(MakeIsNotNull(std::move(columns[merge.row_id_start])), std::move(test),
                          MakeActionTest(context, merge, WHEN_NOT_MATCHED_BY_TARGET, is_usable));
    }
    if (merge.source_marker.IsValid()) {
        test = MakeChoice(MakeIsNotNull(std::move(columns[merge.source_marker.GetIndex()])), std::move(test),
                          MakeActionTest(context, merge, WHEN_NOT_MATCHED_BY_SOURCE, is_usable));
    }
    return test;
}

void AddFilter(OperatorPointer& input, ExpressionPointer test) {
    if (!test->Equals(*MakeBoolean(true))) {
        auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(test));
        filter->AddChild(std::move(input));
        input = std::move(filter);
    }
}

void FilterMergeInput(duckdb::ClientContext& context, duckdb::LogicalMergeInto& merge, const ColumnOrigins& origins,
                      bool can_upload_values) {
    AddFilter(merge.children[0], MakeRowTest(context, merge, [&](duckdb::Expression& condition) {
                  return !IsVolatile(condition) && !FindClientOnlyFunction(context, condition) &&
                         (can_upload_values || !origins.GetOrigin(condition).is_local);
              }));
    // This filter is separate because it runs on the client if its input cannot be copied.
    auto test = MakeRowTest(context, merge, [&](duckdb::Expression& condition) {
        return can_upload_values && !IsVolatile(condition) &&
               CallFinder(context, origins, false).CanRemoveFunctions(condition);
    });
    if (FindClientOnlyFunction(context, *test)) {
        AddFilter(merge.children[0], std::move(test));
    }
}

}  // namespace

void FilterMergeInputs(duckdb::ClientContext& context, LogicalOperator& plan, bool can_upload_values) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_MERGE_INTO && ContainsRemoteTable(node)) {
            FilterMergeInput(context, node.Cast<duckdb::LogicalMergeInto>(), ColumnOrigins(plan), can_upload_values);
        }
    });
}

}  // namespace splitplan
