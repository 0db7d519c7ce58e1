#include "planner/placement/group_counts.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <limits>
#include <utility>

#include "planner/placement/column_references.hpp"
#include "planner/placement/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr uint64_t kUnknownCount = std::numeric_limits<uint64_t>::max();

uint64_t GetDistinctCount(const duckdb::LogicalGet& scan, duckdb::ColumnBinding column) {
    const auto& counts = FindRemoteTable(scan)->description.distinct_counts();
    const auto& column_ids = scan.GetColumnIds();
    const auto index = column.column_index < column_ids.size() ? column_ids[column.column_index].GetPrimaryIndex()
                                                               : duckdb::DConstants::INVALID_INDEX;
    const uint64_t count = std::cmp_less(index, counts.size()) ? counts[static_cast<int>(index)] : 0;
    return count > 0 ? count : kUnknownCount;
}

/// Returns the product of the distinct counts of the remote columns from which `input` computes `keys`.
uint64_t EstimateGroupCount(LogicalOperator& input, const ExpressionList& keys) {
    BindingList columns;
    const auto add_references = [&](const duckdb::Expression& expression) {
        for (const auto& column : ListReferences(expression)) {
            if (!FindBinding(columns, column)) {
                columns.push_back(column);
            }
        }
    };
    for (const auto& key : keys) {
        add_references(*key);
    }
    uint64_t group_count = 1;
    for (size_t next_index = 0; next_index < columns.size();) {
        const auto column = columns[next_index++];
        uint64_t count = kUnknownCount;
        VisitOperators(input, [&](LogicalOperator& node) {
            if (node.type == LOGICAL_PROJECTION && node.GetTableIndex()[0] == column.table_index) {
                add_references(*node.expressions[column.column_index]);
                count = 1;
            } else if (FindRemoteTable(node) != nullptr && node.GetTableIndex()[0] == column.table_index) {
                count = GetDistinctCount(node.Cast<duckdb::LogicalGet>(), column);
            }
        });
        if (count >= kUnknownCount / group_count) {
            return kUnknownCount;
        }
        group_count *= count;
    }
    return group_count;
}

}  // namespace

std::optional<uint64_t> EstimateReducedRowCount(duckdb::ClientContext& context, LogicalOperator& node) {
    switch (node.type) {
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
            return EstimateGroupCount(*node.children[0], node.Cast<duckdb::LogicalAggregate>().groups);
        case LOGICAL_DISTINCT:
            return EstimateGroupCount(*node.children[0], node.Cast<duckdb::LogicalDistinct>().distinct_targets);
        case LOGICAL_LIMIT:
        case LOGICAL_TOP_N:
            return node.EstimateCardinality(context);
        default:
            return std::nullopt;
    }
}

}  // namespace splitplan
