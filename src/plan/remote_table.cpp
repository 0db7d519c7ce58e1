#include "plan/remote_table.hpp"

#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "plan/row_changes.hpp"

namespace splitplan {

duckdb::unique_ptr<duckdb::FunctionData> RemoteTable::Copy() const { return duckdb::make_uniq<RemoteTable>(*this); }

const RemoteTable* FindRemoteTable(const duckdb::LogicalOperator& node) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_GET) {
        return nullptr;
    }
    const auto& get = node.Cast<duckdb::LogicalGet>();
    return get.function.name == kRemoteScanFunctionName ? &get.bind_data->Cast<RemoteTable>() : nullptr;
}

bool ContainsRemoteTable(const duckdb::LogicalOperator& plan) {
    return FindRemoteTable(plan) != nullptr ||
           std::ranges::any_of(plan.children, [](const auto& child) { return ContainsRemoteTable(*child); });
}

duckdb::unique_ptr<LogicalRemoteScan> MakeRemoteScan(duckdb::LogicalOperator& node) {
    const RemoteTable& table = *FindRemoteTable(node);
    node.ResolveOperatorTypes();
    auto scan = duckdb::make_uniq<LogicalRemoteScan>();
    scan->table = table.description.schema();
    scan->at_snapshot_id = table.at_snapshot_id;
    scan->bindings = node.GetColumnBindings();
    scan->column_types = node.types;
    for (const auto& column : node.Cast<duckdb::LogicalGet>().GetColumnIds()) {
        scan->column_ids.push_back(column.GetPrimaryIndex() == kRowIdColumnIndex ? kRowIdColumnId
                                   : column.IsVirtualColumn()
                                       ? LogicalRemoteScan::kPlaceholderColumnId
                                       : scan->table.columns(static_cast<int>(column.GetPrimaryIndex())).column_id());
    }
    scan->SetEstimatedCardinality(table.description.row_count());
    return scan;
}

}  // namespace splitplan
