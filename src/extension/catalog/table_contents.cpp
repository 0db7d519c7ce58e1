#include "extension/catalog/table_contents.hpp"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/storage/data_table.hpp>
#include <duckdb/storage/table/scan_state.hpp>
#include <duckdb/transaction/duck_transaction.hpp>

#include "extension/client/remote_session.hpp"

namespace splitplan {
namespace {

OperatorPointer ReadTable(duckdb::ClientContext& context, duckdb::DuckTransaction& transaction,
                          duckdb::LogicalGet& scan) {
    scan.ResolveOperatorTypes();
    duckdb::TableCatalogEntry& table = *scan.GetTable();
    duckdb::vector<duckdb::StorageIndex> columns;
    for (const duckdb::ColumnIndex& column : scan.GetColumnIds()) {
        columns.emplace_back(column.IsRowIdColumn() ? duckdb::COLUMN_IDENTIFIER_ROW_ID
                                                    : table.GetColumn(column.ToLogical()).StorageOid());
    }
    duckdb::TableScanState state;
    table.GetStorage().InitializeScan(context, transaction, state, columns);
    auto rows = duckdb::make_uniq<duckdb::ColumnDataCollection>(context, scan.types);
    duckdb::DataChunk chunk;
    chunk.Initialize(context, scan.types);
    do {
        CheckInterrupt(context.interrupted);
        chunk.Reset();
        table.GetStorage().Scan(transaction, chunk, state);
        rows->Append(chunk);
    } while (chunk.size() > 0);
    return duckdb::make_uniq<duckdb::LogicalColumnDataGet>(scan.table_index, scan.types, std::move(rows));
}

}  // namespace

void InlineUncommittedTables(duckdb::ClientContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        InlineUncommittedTables(context, child);
    }
    auto* scan = dynamic_cast<duckdb::LogicalGet*>(plan.get());
    if (scan != nullptr && scan->GetTable() && scan->GetTable()->IsDuckTable()) {
        if (auto& transaction = duckdb::DuckTransaction::Get(context, scan->GetTable()->catalog);
            transaction.ChangesMade()) {
            plan = ReadTable(context, transaction, *scan);
        }
    }
}

}  // namespace splitplan
