#include "plan/partition_keys.hpp"

#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"

namespace splitplan {
namespace {

KeyList GetCommonGroups(duckdb::LogicalAggregate& aggregate) {
    KeyList keys;
    for (size_t index = 0; index < aggregate.groups.size(); ++index) {
        if (std::ranges::all_of(aggregate.grouping_sets, [&](const auto& set) { return set.contains(index); })) {
            keys.push_back(&aggregate.groups[index]);
        }
    }
    return keys;
}

KeyList GetCommonPartitions(duckdb::LogicalOperator& window) {
    auto keys = MakeKeyList(window.expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions);
    for (const auto& function : window.expressions) {
        std::erase_if(keys, [&](const ExpressionPointer* key) {
            return IsVolatile(**key) ||
                   std::ranges::none_of(function->Cast<duckdb::BoundWindowExpression>().partitions,
                                        [&](const auto& partition) { return AreIdentical(*partition, **key); });
        });
    }
    return keys;
}

}  // namespace

KeyList GetPartitionKeys(duckdb::LogicalOperator& node) {
    switch (node.type) {
        case duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
            return GetCommonGroups(node.Cast<duckdb::LogicalAggregate>());
        case duckdb::LogicalOperatorType::LOGICAL_DISTINCT:
            return MakeKeyList(node.Cast<duckdb::LogicalDistinct>().distinct_targets);
        case duckdb::LogicalOperatorType::LOGICAL_WINDOW:
            return GetCommonPartitions(node);
        default:
            return {};
    }
}

KeyList MakeKeyList(ExpressionList& expressions) {
    KeyList keys;
    for (auto& expression : expressions) {
        keys.push_back(&expression);
    }
    return keys;
}

}  // namespace splitplan
