#include "planner/placement/client_function_pullup.hpp"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>

#include "planner/placement/portability.hpp"
#include "planner/placement/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using Plan = duckdb::unique_ptr<LogicalOperator>;
using enum duckdb::LogicalOperatorType;

bool IsClientFilter(duckdb::ClientContext& context, LogicalOperator& node) {
    return node.type == LOGICAL_FILTER && FindLocalReason(context, node) && ContainsRemoteTable(node);
}

/// Moves the predicates of `filter` that the cluster can evaluate into a new filter below it.
void SplitFilter(duckdb::ClientContext& context, LogicalOperator& filter) {
    auto remote_filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (auto& predicate : std::exchange(filter.expressions, {})) {
        auto& predicates =
            FindClientOnlyFunction(context, *predicate) ? filter.expressions : remote_filter->expressions;
        predicates.push_back(std::move(predicate));
    }
    if (!remote_filter->expressions.empty()) {
        remote_filter->AddChild(std::move(filter.children[0]));
        filter.children[0] = std::move(remote_filter);
    }
}

/// Swaps `parent` with the filter that is its child `child_index`. `projection_map` is the parent's for that child.
void PullUpFilter(Plan& parent, size_t child_index, duckdb::vector<duckdb::idx_t>& projection_map) {
    const auto output_bindings = parent->GetColumnBindings();
    Plan filter = std::move(parent->children[child_index]);
    parent->children[child_index] = std::move(filter->children[0]);
    projection_map.clear();

    const auto bindings = parent->GetColumnBindings();
    auto& filter_map = filter->Cast<duckdb::LogicalFilter>().projection_map;
    filter_map.clear();
    for (const auto& binding : output_bindings) {
        filter_map.push_back(std::ranges::find(bindings, binding) - bindings.begin());
    }
    filter->children[0] = std::move(parent);
    parent = std::move(filter);
}

/// Returns true if filtering child `child_index` before the join equals filtering the join's output.
bool CommutesWithFilter(JoinType join_type, size_t child_index) {
    switch (join_type) {
        case JoinType::INNER:
            return true;
        case JoinType::SEMI:
        case JoinType::ANTI:
        case JoinType::MARK:
        case JoinType::LEFT:
            return child_index == 0;
        case JoinType::RIGHT_SEMI:
        case JoinType::RIGHT_ANTI:
        case JoinType::RIGHT:
            return child_index == 1;
        default:
            return false;
    }
}

void PullUpThroughJoin(duckdb::ClientContext& context, Plan& plan) {
    auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
    for (size_t index = 0; index < 2; ++index) {
        auto& child = *join.children[index];
        if (CommutesWithFilter(join.join_type, index) && IsClientFilter(context, child) &&
            std::ranges::none_of(child.expressions, [](const auto& predicate) { return predicate->IsVolatile(); })) {
            PullUpFilter(plan, index, index == 0 ? join.left_projection_map : join.right_projection_map);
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
        PullUpFilter(plan, 0, plan->Cast<duckdb::LogicalFilter>().projection_map);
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
        duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
            key, [&](duckdb::BoundColumnRefExpression& reference, duckdb::unique_ptr<duckdb::Expression>& owner) {
                owner = child.expressions[reference.binding.column_index]->Copy();
            });
        if (key->IsVolatile() || FindClientOnlyFunction(context, *key)) {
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

}  // namespace

void PullUpClientFunctions(duckdb::ClientContext& context, Plan& plan) {
    for (auto& child : plan->children) {
        PullUpClientFunctions(context, child);
    }
    if (plan->type == LOGICAL_COMPARISON_JOIN) {
        PullUpThroughJoin(context, plan);
    } else if (plan->type == LOGICAL_TOP_N) {
        PullUpThroughTopN(context, plan);
    } else {
        PullUpThroughFilter(context, plan);
    }
}

}  // namespace splitplan
