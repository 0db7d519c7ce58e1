#include "extension/write/definition_statements.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/parsed_data/alter_table_info.hpp>

#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

[[noreturn]] void RefuseFeature(std::string_view feature, const std::string& table_name) {
    throw Error(ErrorCode::kUnsupported, "the remote table \"{}\" cannot have {}; nothing was changed", table_name,
                feature);
}

duckdb::LogicalType FindNearestStorableType(const duckdb::LogicalType& type) {
    using enum duckdb::LogicalTypeId;
    switch (type.id()) {
        case HUGEINT:  // The type of a sum of integers.
        case UHUGEINT:
            return duckdb::LogicalType::DECIMAL(duckdb::Decimal::MAX_WIDTH_DECIMAL, 0);
        case ENUM:
            return VARCHAR;
        case TIMESTAMP_SEC:
        case TIMESTAMP_MS:
            return TIMESTAMP;
        case ARRAY:
            return duckdb::LogicalType::LIST(duckdb::ArrayType::GetChildType(type));
        default:
            return type;
    }
}

proto::ColumnSchema DescribeColumn(const std::string& name, const duckdb::LogicalType& type) {
    RequireStorableType(name, type);
    proto::ColumnSchema column;
    column.set_name(name);
    column.set_type(type.ToString());
    return column;
}

void RequirePlainColumn(const duckdb::ColumnDefinition& column, const std::string& table_name) {
    if (column.Generated()) {
        RefuseFeature("a generated column", table_name);
    }
    if (column.HasDefaultValue() && column.DefaultValue().ToString() != "NULL") {
        RefuseFeature("a column with a DEFAULT", table_name);
    }
}

/// ALTER TABLE has not bound the names of types.
proto::ColumnSchema BindColumn(duckdb::ClientContext& context, const std::string& name,
                               const duckdb::LogicalType& type) {
    RequireSupportedDepth(name, type);
    if (duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::USER)) {
        return DescribeColumn(name, duckdb::TransformStringToLogicalType(type.ToString(), context));
    }
    return DescribeColumn(name, type);
}

std::string FormatPartitionKeys(const duckdb::SetPartitionedByInfo& info) {
    std::vector<std::string> keys;
    for (const auto& key : info.partition_keys) {
        keys.push_back(key->ToString());
    }
    return keys.size() > 1 ? "(" + JoinSqlList(keys) + ")" : JoinSqlList(keys);
}

proto::TableAlteration::ColumnNames ListClusterColumns(const duckdb::SetSortedByInfo& info) {
    proto::TableAlteration::ColumnNames key;
    for (const duckdb::OrderByNode& order : info.orders) {
        const auto* column = dynamic_cast<const duckdb::ColumnRefExpression*>(order.expression.get());
        if (column == nullptr || column->IsQualified() || order.type == duckdb::OrderType::DESCENDING ||
            order.null_order == duckdb::OrderByNullType::NULLS_FIRST) {
            RefuseFeature("a cluster key other than a list of column names in ascending order", info.name);
        }
        key.add_names(column->GetColumnName());
    }
    return key;
}

void DescribeTypeChange(duckdb::ClientContext& context, const duckdb::ChangeColumnTypeInfo& info,
                        proto::TableAlteration& alteration) {
    const duckdb::CastExpression plain_cast(info.target_type,
                                            duckdb::make_uniq<duckdb::ColumnRefExpression>(info.column_name));
    if (!info.expression->Equals(plain_cast)) {
        throw Error(ErrorCode::kUnsupported,
                    "ALTER COLUMN ... USING would rewrite the remote table \"{}\"; use CREATE OR REPLACE TABLE AS",
                    info.name);
    }
    *alteration.mutable_widened_column() = BindColumn(context, info.column_name, info.target_type);
}

}  // namespace

proto::WriteStatement DescribeCreation(const duckdb::CreateTableInfo& info, bool has_query) {
    if (!info.constraints.empty()) {
        RefuseFeature(std::format("a constraint, such as {:.100}", info.constraints[0]->ToString()), info.table);
    }
    proto::WriteStatement statement;
    statement.set_operation(proto::WriteStatement::CREATE_TABLE);
    statement.set_is_conditional(info.on_conflict == duckdb::OnCreateConflict::IGNORE_ON_CONFLICT);
    statement.set_replaces_table(info.on_conflict == duckdb::OnCreateConflict::REPLACE_ON_CONFLICT);
    statement.mutable_table()->set_name(info.table);
    for (const duckdb::ColumnDefinition& column : info.columns.Logical()) {
        RequirePlainColumn(column, info.table);
        *statement.mutable_table()->add_columns() = DescribeColumn(
            column.Name(),
            has_query ? duckdb::TypeVisitor::VisitReplace(column.Type(), FindNearestStorableType) : column.Type());
    }
    return statement;
}

proto::WriteStatement DescribeDrop(const duckdb::DropInfo& info) {
    proto::WriteStatement statement;
    statement.set_operation(proto::WriteStatement::DROP_TABLE);
    statement.set_is_conditional(info.if_not_found == duckdb::OnEntryNotFound::RETURN_NULL);
    statement.mutable_table()->set_name(info.name);
    return statement;
}

proto::WriteStatement DescribeAlteration(duckdb::ClientContext& context, const duckdb::AlterInfo& info) {
    using enum duckdb::AlterTableType;
    proto::WriteStatement statement;
    statement.set_operation(proto::WriteStatement::ALTER_TABLE);
    statement.mutable_table()->set_name(info.name);
    proto::TableAlteration& alteration = *statement.mutable_alteration();
    switch (info.type == duckdb::AlterType::ALTER_TABLE ? info.Cast<duckdb::AlterTableInfo>().alter_table_type
                                                        : INVALID) {
        case RENAME_TABLE:
            alteration.set_new_table_name(info.Cast<duckdb::RenameTableInfo>().new_table_name);
            break;
        case ADD_COLUMN: {
            const auto& addition = info.Cast<duckdb::AddColumnInfo>();
            RequirePlainColumn(addition.new_column, info.name);
            *alteration.mutable_added_column() =
                BindColumn(context, addition.new_column.Name(), addition.new_column.Type());
            statement.set_is_conditional(addition.if_column_not_exists);
            break;
        }
        case REMOVE_COLUMN:
            alteration.set_dropped_column_name(info.Cast<duckdb::RemoveColumnInfo>().removed_column);
            statement.set_is_conditional(info.Cast<duckdb::RemoveColumnInfo>().if_column_exists);
            break;
        case RENAME_COLUMN:
            alteration.mutable_renamed_column()->set_old_name(info.Cast<duckdb::RenameColumnInfo>().old_name);
            alteration.mutable_renamed_column()->set_new_name(info.Cast<duckdb::RenameColumnInfo>().new_name);
            break;
        case ALTER_COLUMN_TYPE:
            DescribeTypeChange(context, info.Cast<duckdb::ChangeColumnTypeInfo>(), alteration);
            break;
        case SET_PARTITIONED_BY:
            alteration.set_partition_by(FormatPartitionKeys(info.Cast<duckdb::SetPartitionedByInfo>()));
            break;
        case SET_SORTED_BY:
            *alteration.mutable_cluster_key() = ListClusterColumns(info.Cast<duckdb::SetSortedByInfo>());
            break;
        default:
            RefuseFeature("constraints, defaults, comments or changes within a STRUCT", info.name);
    }
    return statement;
}

}  // namespace splitplan
