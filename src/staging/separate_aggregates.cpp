#include "staging/separate_aggregates.hpp"

#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "staging/cardinality.hpp"
#include "staging/counted_aggregates.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalAggregate;
using enum duckdb::LogicalOperatorType;

/// Returns true if `plan` is a pipeline over one scan, which looks up rows in much smaller inputs.
bool IsStarJoin(const StageBuilder& builder, duckdb::LogicalOperator& plan) {
    constexpr uint64_t kMinSizeRatio = 4;
    uint64_t total_row_count = 0;
    uint64_t max_row_count = 0;
    const bool needs_exchange = ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        if (node.children.empty()) {
            total_row_count += node.estimated_cardinality;
            max_row_count = std::max(max_row_count, node.estimated_cardinality);
        }
        return !node.children.empty() && node.type != LOGICAL_PROJECTION && node.type != LOGICAL_FILTER &&
               !IsEquiJoin(node) && !IsMembershipTest(node);
    });
    const uint64_t other_row_count = total_row_count - max_row_count;
    plan.ResolveOperatorTypes();
    return !needs_exchange && other_row_count * kMinSizeRatio <= max_row_count &&
           static_cast<double>(other_row_count) * EstimateRowBytes(plan.types) <=
               static_cast<double>(builder.GetOptions().max_broadcast_bytes);
}

/// Returns the scan of each call. The calls that need no row per value share the first.
std::vector<size_t> AssignScans(const ExpressionList& calls) {
    std::vector<const ExpressionList*> argument_lists;
    std::vector<size_t> scan_indexes;
    for (const auto& expression : calls) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        const auto match = std::ranges::find_if(
            argument_lists, [&](const ExpressionList* arguments) { return AreIdentical(*arguments, call.children); });
        const bool needs_values = call.IsDistinct() || IsComputableFromCounts(call);
        scan_indexes.push_back(needs_values ? match - argument_lists.begin() : 0);
        if (needs_values && match == argument_lists.end()) {
            argument_lists.push_back(&call.children);
        }
    }
    return scan_indexes;
}

/// Returns the columns of `aggregate`, with NULL for the calls of other scans.
OperatorPointer MakeScanAggregate(StageBuilder& builder, LogicalAggregate& aggregate,
                                  const std::vector<size_t>& scan_indexes, size_t scan_index) {
    const auto aggregate_index = builder.AllocateTableIndex();
    auto grouping = MakeGrouping(builder.AllocateTableIndex(), aggregate_index, CopyExpressions(aggregate.groups));
    grouping->AddChild(CopyPlan(builder.GetContext(), *aggregate.children[0]));
    auto columns = MakeOutputReferences(*grouping);
    for (size_t index = 0; index < scan_indexes.size(); ++index) {
        const auto& call = aggregate.expressions[index];
        columns.push_back(scan_indexes[index] == scan_index
                              ? AddOutputColumn(grouping->expressions, aggregate_index, call->Copy())
                              : MakeConstant(duckdb::Value(call->return_type)));
    }
    return MakeProjection(builder.AllocateTableIndex(), std::move(columns), std::move(grouping));
}

}  // namespace

OperatorPointer TrySeparateAggregates(StageBuilder& builder, LogicalAggregate& aggregate) {
    constexpr size_t kMaxScanCount = 32;
    const std::vector<size_t> scan_indexes = AssignScans(aggregate.expressions);
    const size_t scan_count = scan_indexes.empty() ? 1 : 1 + std::ranges::max(scan_indexes);
    const auto max_gather_rows = static_cast<double>(builder.GetOptions().max_gather_rows);
    duckdb::LogicalOperator& input = *aggregate.children[0];
    if (scan_count == 1 || scan_count > kMaxScanCount || aggregate.grouping_sets.size() > 1 ||
        !aggregate.grouping_functions.empty() || HasVolatileExpression(aggregate) || !IsDeterministic(input) ||
        !IsStarJoin(builder, input) || EstimateRowCount(builder, input) <= max_gather_rows ||
        EstimateRowCount(builder, aggregate) > max_gather_rows) {
        return nullptr;
    }
    OperatorPointer rows = MakeScanAggregate(builder, aggregate, scan_indexes, 0);
    for (size_t scan_index = 1; scan_index < scan_count; ++scan_index) {
        auto next_rows = MakeScanAggregate(builder, aggregate, scan_indexes, scan_index);
        rows = duckdb::make_uniq<duckdb::LogicalSetOperation>(
            builder.AllocateTableIndex(), aggregate.groups.size() + scan_indexes.size(), std::move(rows),
            std::move(next_rows), LOGICAL_UNION, /*setop_all=*/true);
    }
    auto columns = MakeOutputReferences(*rows);
    const auto group_index = builder.AllocateTableIndex();
    auto merge = duckdb::make_uniq<LogicalAggregate>(group_index, builder.AllocateTableIndex(), ExpressionList());
    for (auto& column : columns) {
        if (merge->groups.size() < aggregate.groups.size()) {
            merge->groups.push_back(std::move(column));
        } else {
            merge->expressions.push_back(
                BindAggregateCall(builder.GetContext(), "any_value", MakeExpressionList(std::move(column))));
        }
    }
    merge->AddChild(std::move(rows));
    return merge;
}

}  // namespace splitplan::staging
