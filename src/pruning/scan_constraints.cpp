#include "pruning/scan_constraints.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "plan/column_lineage.hpp"
#include "plan/join_properties.hpp"
#include "pruning/constraint_pushdown.hpp"

namespace splitplan::pruning {
namespace {

struct ScanKeyFilter {
    LogicalRemoteScan* scan;
    proto::KeyFilter filter;
};

/// Returns true if the key is the column itself, or one cast of it that no time zone affects. See proto::KeyFilter.
bool CanFilterByKeys(const pruning::ConstrainedColumn& column) {
    if (column.calls.size() != 1) {
        return column.calls.empty();
    }
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(column.calls[0].expression);
    return cast != nullptr && !cast->try_cast && !column.calls[0].time_zone &&
           (cast->child->return_type.IsIntegral() || cast->return_type.IsTemporal());
}

std::vector<ScanKeyFilter> FindKeyFilters(duckdb::LogicalOperator& join, size_t target_side,
                                          duckdb::LogicalOperator& source) {
    std::vector<ScanKeyFilter> filters;
    for (auto* condition : GetKeyConditions(join)) {
        const auto source_binding = GetEqualColumn(*GetOperand(*condition, 1 - target_side));
        const auto keys = source_binding ? FindKeySource(source, *source_binding) : std::nullopt;
        if (!keys || PreservesUnmatchedRows(GetJoinType(join), target_side)) {
            continue;
        }
        proto::KeyFilter filter;
        filter.set_input_id(dynamic_cast<LogicalInput&>(*keys->leaf).input_id);
        filter.set_input_column_index(keys->column_index);
        const bool accepts_null = condition->comparison != duckdb::ExpressionType::COMPARE_EQUAL;
        for (const auto& column : pruning::FindConstrainedColumns(*join.children[target_side],
                                                                  *GetOperand(*condition, target_side), accepts_null)) {
            if (CanFilterByKeys(column)) {
                filter.set_column_id(column.scan->column_ids[column.column_index]);
                filters.push_back({.scan = column.scan, .filter = filter});
            }
        }
    }
    return filters;
}

void EraseKeyFilter(LogicalRemoteScan& scan, const proto::KeyFilter& filter) {
    std::erase_if(scan.key_filters, [&](const proto::KeyFilter& other) {
        return other.column_id() == filter.column_id() && other.input_id() == filter.input_id() &&
               other.input_column_index() == filter.input_column_index();
    });
}

}  // namespace

void DeriveKeyFilters(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [](duckdb::LogicalOperator& node) {
        if (IsJoin(node)) {
            AddKeyFilters(node, kLeftSide, *node.children[kRightSide]);
            AddKeyFilters(node, kRightSide, *node.children[kLeftSide]);
        }
    });
}

void AddKeyFilters(duckdb::LogicalOperator& join, size_t target_side, duckdb::LogicalOperator& source) {
    for (const auto& [scan, filter] : FindKeyFilters(join, target_side, source)) {
        EraseKeyFilter(*scan, filter);
        scan->key_filters.push_back(filter);
    }
}

void RemoveKeyFilters(duckdb::LogicalOperator& join, size_t target_side, duckdb::LogicalOperator& source,
                      const KeyFilterPredicate& should_remove) {
    for (const auto& [scan, filter] : FindKeyFilters(join, target_side, source)) {
        if (!should_remove || should_remove(*scan, filter)) {
            EraseKeyFilter(*scan, filter);
        }
    }
}

proto::StageScan DescribeScan(const LogicalRemoteScan& scan) {
    proto::StageScan description;
    *description.mutable_table() = scan.table;
    if (scan.at_snapshot_id) {
        description.set_at_snapshot_id(*scan.at_snapshot_id);
    }
    if (scan.view_id) {
        description.set_view_id(*scan.view_id);
    }
    description.mutable_column_ids()->Assign(scan.column_ids.begin(), scan.column_ids.end());
    description.mutable_ranges()->Assign(scan.ranges.begin(), scan.ranges.end());
    description.mutable_key_filters()->Assign(scan.key_filters.begin(), scan.key_filters.end());
    return description;
}

}  // namespace splitplan::pruning
