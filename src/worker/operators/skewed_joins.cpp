#include "worker/operators/skewed_joins.hpp"

#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include "plan/join_properties.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

constexpr size_t kBuildSide = kRightSide;

void RemoveDuplicateRows(OperatorPointer& plan) {
    auto distinct =
        duckdb::make_uniq<duckdb::LogicalDistinct>(MakeOutputReferences(*plan), duckdb::DistinctType::DISTINCT);
    distinct->SetEstimatedCardinality(plan->estimated_cardinality);
    distinct->AddChild(std::move(plan));
    plan = std::move(distinct);
}

uint64_t CountInputRows(duckdb::LogicalOperator& plan, const std::map<uint32_t, uint64_t>& row_counts) {
    uint64_t row_count = 0;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* input = dynamic_cast<LogicalInput*>(&node); input && row_counts.contains(input->input_id)) {
            row_count += row_counts.at(input->input_id);
        } else if (node.children.empty()) {
            row_count += node.estimated_cardinality;
        }
    });
    return row_count;
}

void ListHashJoins(OperatorPointer& plan, std::vector<OperatorPointer*>& joins) {
    if (plan->type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
        joins.push_back(&plan);
    }
    for (OperatorPointer& child : plan->children) {
        ListHashJoins(child, joins);
    }
}

}  // namespace

void SwapSidesKeepingColumnOrder(OperatorPointer& plan) {
    const BindingList bindings = plan->GetColumnBindings();
    auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
    SwapJoinSides(join);
    join.filter_pushdown.reset();
    join.join_stats.clear();
    // Unlike a projection, a filter without a predicate reorders columns and keeps their bindings.
    auto reordering = duckdb::make_uniq<duckdb::LogicalFilter>();
    const BindingList swapped_bindings = join.GetColumnBindings();
    for (const duckdb::ColumnBinding binding : bindings) {
        reordering->projection_map.push_back(std::ranges::find(swapped_bindings, binding) - swapped_bindings.begin());
    }
    reordering->AddChild(std::move(plan));
    plan = std::move(reordering);
}

void ChooseBuildSides(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts) {
    constexpr double kMinSizeRatio = 1.25;
    for (OperatorPointer& child : plan->children) {
        ChooseBuildSides(child, row_counts);
    }
    const auto is_counted_input = [&](const OperatorPointer& child) {
        const auto* input = dynamic_cast<LogicalInput*>(child.get());
        return input != nullptr && row_counts.contains(input->input_id);
    };
    if (!IsEquiJoin(*plan) || !std::ranges::all_of(plan->children, is_counted_input)) {
        return;
    }
    using enum duckdb::JoinType;
    const duckdb::JoinType type = GetJoinType(*plan);
    const auto count_rows = [&](size_t side) {
        return static_cast<double>(CountInputRows(*plan->children[side], row_counts));
    };
    if (type != MARK && type != SINGLE && count_rows(kBuildSide) > kMinSizeRatio * count_rows(1 - kBuildSide)) {
        SwapSidesKeepingColumnOrder(plan);
        plan->ResolveOperatorTypes();
    }
}

bool RewriteSkewedJoin(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts) {
    std::vector<OperatorPointer*> joins;
    ListHashJoins(plan, joins);
    if (joins.empty()) {
        return false;
    }
    OperatorPointer& join = *std::ranges::max(joins, {}, [&](OperatorPointer* candidate) {
        return CountInputRows(*(*candidate)->children[kBuildSide], row_counts);
    });
    using enum duckdb::JoinType;
    const duckdb::JoinType type = GetJoinType(*join);
    if (type == SEMI || type == ANTI || type == MARK) {
        RemoveDuplicateRows(join->children[kBuildSide]);
    } else if (type != SINGLE && !join->Cast<duckdb::LogicalComparisonJoin>().predicate) {
        SwapSidesKeepingColumnOrder(join);
    } else {
        return false;
    }
    plan->ResolveOperatorTypes();
    return true;
}

}  // namespace splitplan
