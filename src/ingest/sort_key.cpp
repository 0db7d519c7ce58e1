#include "ingest/sort_key.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include "ingest/row_expression.hpp"

namespace splitplan {

RunSortKey::RunSortKey(IngestSession& session, const proto::TableSchema& table)
    : RunSortKey(table,
                 table.cluster_column_ids().empty() || table.partition_by().empty()
                     ? std::set<size_t>()
                     : AnalyzeRowExpression(session, table, table.partition_by(), "partition_by").column_indexes) {}

RunSortKey::RunSortKey(const proto::TableSchema& table, const std::set<size_t>& partition_column_indexes) {
    for (const uint32_t column_id : table.cluster_column_ids()) {
        const auto column = std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id);
        column_indexes_.push_back(column - table.columns().begin());
    }
    if (column_indexes_.empty()) {
        return;
    }
    for (const size_t column_index : partition_column_indexes) {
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

bool NeedsSeparateSortKey(const duckdb::LogicalType& type) {
    return duckdb::TypeVisitor::Contains(type, std::mem_fn(&duckdb::LogicalType::IsFloating));
}

std::string FormatSortKey(const duckdb::LogicalType& type, size_t position) {
    return NeedsSeparateSortKey(type) ? std::format("row(#{})", position) : std::to_string(position);
}

}  // namespace splitplan
