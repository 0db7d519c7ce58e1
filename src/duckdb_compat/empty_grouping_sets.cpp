#include "duckdb_compat/empty_grouping_sets.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>

namespace splitplan {

void CountEmptyGroupingSets(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node);
        if (aggregate != nullptr && aggregate->grouping_sets.size() > 1 && aggregate->groups.empty() &&
            node.expressions.empty()) {
            node.expressions.push_back(BindAggregateCall(context.client, "count_star", {}));
        }
    });
}

}  // namespace splitplan
