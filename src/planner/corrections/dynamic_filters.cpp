#include "planner/corrections/dynamic_filters.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

namespace splitplan {

void RemoveDynamicFilters(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            join->filter_pushdown.reset();
        } else if (auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(&node)) {
            top_n->dynamic_filter.reset();
        }
    });
}

}  // namespace splitplan
