#include "planner/corrections/dynamic_filters.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

namespace splitplan {
namespace {

bool IsRowSelection(const duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    return node.type == LOGICAL_LIMIT || node.type == LOGICAL_TOP_N ||
           (node.type == LOGICAL_DISTINCT &&
            node.Cast<duckdb::LogicalDistinct>().distinct_type == duckdb::DistinctType::DISTINCT_ON);
}

}  // namespace

void RemoveFiltersAboveRowSelections(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
            join != nullptr && join->filter_pushdown && ContainsOperator(*node.children[0], IsRowSelection)) {
            join->filter_pushdown.reset();
        } else if (auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(&node);
                   top_n != nullptr && ContainsOperator(*node.children[0], IsRowSelection)) {
            top_n->dynamic_filter.reset();
        }
    });
}

}  // namespace splitplan
