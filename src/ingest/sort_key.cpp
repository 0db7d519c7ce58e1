#include "ingest/sort_key.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include "ingest/row_expression.hpp"

namespace splitplan {

RunSortKey::RunSortKey(IngestSession& session, const proto::TableSchema& table) {
    for (const uint32_t column_id : table.cluster_column_ids()) {
        const auto column = std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id);
        column_indexes_.push_back(column - table.columns().begin());
    }
    if (column_indexes_.empty() || table.partition_by().empty()) {
        return;
    }
    const RowExpression expression = AnalyzeRowExpression(session, table, table.partition_by(), "partition_by");
    for (const size_t column_index : expression.column_indexes) {
        if (std::ranges::count(column_indexes_, column_index) == 0) {
            column_indexes_.push_back(column_index);
        }
    }
}

duckdb::Vector RunSortKey::EncodeKeys(duckdb::DataChunk& rows) const {
    duckdb::DataChunk key_columns;
    for (const size_t column_index : column_indexes_) {
        key_columns.data.emplace_back(rows.data[column_index]).Flatten(rows.size());
    }
    key_columns.SetCardinality(rows.size());
    const duckdb::vector<duckdb::OrderModifiers> modifiers(
        column_indexes_.size(), {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST});
    duckdb::Vector keys(duckdb::LogicalTypeId::BLOB, rows.size());
    duckdb::CreateSortKeyHelpers::CreateSortKey(key_columns, modifiers, keys);
    return keys;
}

std::string FormatSortKey(const duckdb::LogicalType& type, size_t position) {
    // DuckDB restores a column that is itself a sort key from that key, which lacks the sign of zero and of NaN.
    const bool has_floats = duckdb::TypeVisitor::Contains(type, std::mem_fn(&duckdb::LogicalType::IsFloating));
    return has_floats ? std::format("row(#{})", position) : std::to_string(position);
}

}  // namespace splitplan
