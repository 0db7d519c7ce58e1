#include "duckdb_compat/dynamic_filters.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>

namespace splitplan {
namespace {

/// Follows the operators that JoinFilterPushdownOptimizer::GetPushdownFilterTargets passes.
bool ReachesLimitOrSink(const duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    switch (node.type) {
        case LOGICAL_LIMIT:
        case LOGICAL_TOP_N:
        case LOGICAL_ORDER_BY:
        case LOGICAL_DISTINCT:
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
        case LOGICAL_EXCEPT:
        case LOGICAL_INTERSECT:
            return true;
        case LOGICAL_UNION:
            return !node.Cast<duckdb::LogicalSetOperation>().setop_all || ReachesLimitOrSink(*node.children[0]) ||
                   ReachesLimitOrSink(*node.children[1]);
        case LOGICAL_COMPARISON_JOIN:
            // A join without an equality can be an IEJoin, which is the sink of both inputs.
            return std::ranges::count(node.Cast<duckdb::LogicalComparisonJoin>().conditions,
                                      duckdb::ExpressionType::COMPARE_EQUAL, &duckdb::JoinCondition::comparison) == 0 ||
                   ReachesLimitOrSink(*node.children[0]);
        case LOGICAL_PROJECTION:
        case LOGICAL_FILTER:
        case LOGICAL_UNNEST:
        case LOGICAL_CROSS_PRODUCT:
            return ReachesLimitOrSink(*node.children[0]);
        default:
            return false;
    }
}

}  // namespace

void RemoveUnsafeDynamicFilters(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
            join != nullptr && join->filter_pushdown && ReachesLimitOrSink(*node.children[0])) {
            join->filter_pushdown.reset();
        } else if (auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(&node);
                   top_n != nullptr && ReachesLimitOrSink(*node.children[0])) {
            top_n->dynamic_filter.reset();
        }
    });
}

}  // namespace splitplan
