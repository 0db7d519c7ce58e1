#include "planner/placement/client_function_pullup.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include "planner/determinism.hpp"
#include "planner/placement/column_references.hpp"
#include "planner/placement/deferred_errors.hpp"
#include "planner/placement/portability.hpp"
#include "planner/placement/projection_map.hpp"
#include "planner/placement/remote_table.hpp"
#include "planner/placement/subexpressions.hpp"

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

/// Returns a condition that is true if `predicate` is true or fails.
ExpressionPointer MakeTrueOrFailedTest(const duckdb::Expression& predicate) {
    using enum duckdb::ExpressionType;
    auto is_true =
        MakeComparison(COMPARE_NOT_DISTINCT_FROM, predicate.Copy(), MakeConstant(duckdb::Value::BOOLEAN(true)));
    return MakeComparison(COMPARE_DISTINCT_FROM, MakeTry(std::move(is_true)),
                          MakeConstant(duckdb::Value::BOOLEAN(false)));
}

/// Moves the predicates of `filter` that the cluster can evaluate into a new filter below it. If an earlier predicate
/// can guard a cast, as in `is_number(code) AND code::INTEGER > 5`, the client repeats the cast and alone raises its
/// errors.
void SplitFilter(duckdb::ClientContext& context, LogicalOperator& filter) {
    auto remote_filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (auto& predicate : std::exchange(filter.expressions, {})) {
        if (FindClientOnlyFunction(context, *predicate)) {
            filter.expressions.push_back(std::move(predicate));
        } else if (!filter.expressions.empty() && HasFallibleStringCast(*predicate) && !IsVolatile(*predicate)) {
            remote_filter->expressions.push_back(MakeTrueOrFailedTest(*predicate));
            filter.expressions.push_back(std::move(predicate));
        } else {
            remote_filter->expressions.push_back(std::move(predicate));
        }
    }
    if (!remote_filter->expressions.empty()) {
        remote_filter->AddChild(std::move(filter.children[0]));
        filter.children[0] = std::move(remote_filter);
    }
}

/// Swaps `parent` with the filter that is its child `child_index`.
void PullUpFilter(Plan& parent, size_t child_index) {
    const auto output_bindings = parent->GetColumnBindings();
    Plan filter = std::move(parent->children[child_index]);
    parent->children[child_index] = std::move(filter->children[0]);
    FindProjectionMap(*parent, child_index)->clear();
    *FindProjectionMap(*filter, 0) = MakeProjectionMap(parent->GetColumnBindings(), output_bindings);
    filter->children[0] = std::move(parent);
    parent = std::move(filter);
}

/// Returns true if filtering child `child_index` before the join equals filtering the join's output.
bool CommutesWithFilter(JoinType type, size_t child_index) {
    using enum JoinType;
    return type == INNER || (child_index == 0 ? type == SEMI || type == ANTI || type == MARK || type == LEFT
                                              : type == RIGHT_SEMI || type == RIGHT_ANTI || type == RIGHT);
}

void PullUpThroughJoin(duckdb::ClientContext& context, Plan& plan) {
    auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
    for (size_t index = 0; index < 2; ++index) {
        auto& child = *join.children[index];
        if (CommutesWithFilter(join.join_type, index) && IsClientFilter(context, child) &&
            !HasVolatileExpression(child)) {
            PullUpFilter(plan, index);
            PullUpThroughJoin(context, plan->children[0]);
            return;
        }
    }
}

void PullUpThroughFilter(duckdb::ClientContext& context, Plan& plan) {
    if (plan->type != LOGICAL_FILTER) {
        return;
    }
    if (IsClientFilter(context, *plan)) {
        SplitFilter(context, *plan);
    } else if (IsClientFilter(context, *plan->children[0])) {
        PullUpFilter(plan, 0);
    } else {
        return;
    }
    PullUpThroughFilter(context, plan->children[0]);
}

void PullUpThroughTopN(duckdb::ClientContext& context, Plan& plan) {
    auto& child = *plan->children[0];
    if (child.type != LOGICAL_PROJECTION || !FindLocalReason(context, child) || !ContainsRemoteTable(child)) {
        return;
    }
    duckdb::vector<duckdb::BoundOrderByNode> orders;
    for (const auto& order : plan->Cast<duckdb::LogicalTopN>().orders) {
        auto& key = orders.emplace_back(order.Copy()).expression;
        key = InlineDefinitions(*key, child.expressions);
        if (IsVolatile(*key) || FindClientOnlyFunction(context, *key)) {
            return;
        }
    }
    plan->Cast<duckdb::LogicalTopN>().orders = std::move(orders);
    Plan projection = std::move(plan->children[0]);
    plan->children[0] = std::move(projection->children[0]);
    projection->children[0] = std::move(plan);
    plan = std::move(projection);
    PullUpThroughTopN(context, plan->children[0]);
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

}  // namespace

void BlockClientFilterPushdown(duckdb::ClientContext& context, LogicalOperator& plan) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type == LOGICAL_FILTER && YieldsGroups(node) && IsClientFilter(context, node)) {
            SplitFilter(context, node);
            auto barrier = duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode());
            barrier->AddChild(std::move(node.children[0]));
            node.children[0] = std::move(barrier);
        }
    });
}

void PullUpClientFunctions(duckdb::ClientContext& context, Plan& plan) {
    for (auto& child : plan->children) {
        PullUpClientFunctions(context, child);
    }
    if (IsPushdownBarrier(*plan)) {
        plan = std::move(plan->children[0]);
    } else if (plan->type == LOGICAL_COMPARISON_JOIN) {
        PullUpThroughJoin(context, plan);
    } else if (plan->type == LOGICAL_TOP_N) {
        PullUpThroughTopN(context, plan);
    } else {
        PullUpThroughFilter(context, plan);
    }
}

}  // namespace splitplan
