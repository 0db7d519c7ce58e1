#include "write/sql/table_statements.hpp"

#include <absl/strings/match.h>

#include "base/digest.hpp"
#include "ingest/row_expression.hpp"
#include "ingest/table_definition.hpp"
#include "storage/schema_validation.hpp"
#include "storage/table_ids.hpp"
#include "write/sql/transaction_layer.hpp"
#include "write/table_validation.hpp"

namespace splitplan {
namespace {

using Alteration = proto::TableAlteration;

[[noreturn]] void ThrowTableExists(const std::string& name) {
    throw Error(ErrorCode::kInvalidArgument, "table \"{}\" already exists; drop it, or choose another name", name);
}

/// Returns an id that no committed table has. The commit replaces it.
uint64_t MakeUncommittedTableId(const PinnedSnapshot& snapshot, const proto::TransactionEdits& edits) {
    constexpr uint64_t kEditIndexBitCount = 8;
    constexpr uint64_t kRandomValueCount = 1 << 14;
    const uint64_t prefix = kRandomValueCount + (GenerateRandomInteger() % kRandomValueCount);
    return MakeTableId(snapshot.GetId() + 1, (prefix << kEditIndexBitCount) + edits.tables_size());
}

void DropEditedTable(proto::TableEdit& edit) {
    edit.clear_schema();
    edit.clear_added_segments();
    edit.clear_row_changes();
}

proto::TableEdit* CreateEditedTable(const PinnedSnapshot& snapshot, const proto::WriteStatement& statement,
                                    proto::TransactionEdits& edits) {
    if (const proto::TableState* table = snapshot.FindTable(statement.table().name())) {
        if (statement.is_conditional()) {
            return nullptr;
        }
        if (!statement.replaces_table()) {
            ThrowTableExists(table->schema().name());
        }
        DropEditedTable(EditTable(edits, *table));
    }
    proto::TableEdit& edit = AddTableEdit(edits);
    proto::TableSchema& schema = *edit.mutable_schema();
    schema.set_table_id(MakeUncommittedTableId(snapshot, edits));
    schema.set_name(statement.table().name());
    for (const proto::ColumnSchema& column : statement.table().columns()) {
        *schema.add_columns() = column;
        schema.mutable_columns()->rbegin()->set_column_id(schema.columns_size());
    }
    edit.set_last_column_id(schema.columns_size());
    ValidateSchema(schema);
    ValidateColumnTypes({schema.columns().begin(), schema.columns().end()});
    return &edit;
}

/// Returns the ids of the columns that partition_by reads. Throws INVALID_ARGUMENT if it is not valid for `schema`.
std::set<uint32_t> ListPartitionColumnIds(const proto::TableSchema& schema) {
    std::set<uint32_t> column_ids;
    if (!schema.partition_by().empty()) {
        IngestSession session({});
        session.RunQuery("SET enable_external_access = false");
        for (const size_t index : AnalyzePartitionExpression(session, schema).column_indexes) {
            column_ids.insert(schema.columns(static_cast<int>(index)).column_id());
        }
    }
    return column_ids;
}

/// Returns true if `wide` holds every value of `narrow`, and segment statistics have the same bounds for both.
bool IsWiderType(const duckdb::LogicalType& wide, const duckdb::LogicalType& narrow) {
    using enum duckdb::LogicalTypeId;
    if (wide == narrow || (wide.id() == DOUBLE && narrow.id() == FLOAT)) {
        return true;
    }
    const auto is_exact_number = [](const duckdb::LogicalType& type) {
        return type.IsIntegral() || type.id() == DECIMAL;
    };
    if (!is_exact_number(wide) || !is_exact_number(narrow)) {
        return false;
    }
    const auto get_scale = [](const duckdb::LogicalType& type) {
        return type.id() == DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
    };
    duckdb::Value minimum = duckdb::Value::MinimumValue(narrow);
    duckdb::Value maximum = duckdb::Value::MaximumValue(narrow);
    return get_scale(wide) == get_scale(narrow) && minimum.DefaultTryCastAs(wide) && maximum.DefaultTryCastAs(wide);
}

/// Changes the schema of one edit. Not thread-safe.
class SchemaEditor {
public:
    SchemaEditor(const PinnedSnapshot& snapshot, const proto::TableState& table, proto::TableEdit& edit)
        : snapshot_(snapshot), table_(table), edit_(edit) {}

    void ApplyAlteration(const Alteration& alteration) {
        switch (alteration.action_case()) {
            case Alteration::kNewTableName:
                RenameTable(alteration.new_table_name());
                break;
            case Alteration::kAddedColumn:
                ValidateColumnTypes({alteration.added_column()});
                edit_.set_last_column_id(edit_.last_column_id() + 1);
                *schema_.add_columns() = alteration.added_column();
                schema_.mutable_columns()->rbegin()->set_column_id(edit_.last_column_id());
                break;
            case Alteration::kDroppedColumnName:
                schema_.mutable_columns()->erase(FindEditedColumn(alteration.dropped_column_name(), true));
                break;
            case Alteration::kRenamedColumn:
                FindEditedColumn(alteration.renamed_column().old_name(), false)
                    ->set_name(alteration.renamed_column().new_name());
                break;
            case Alteration::kWidenedColumn:
                WidenColumn(alteration.widened_column());
                break;
            case Alteration::kPartitionBy:
                SetPartitioning(alteration.partition_by());
                break;
            case Alteration::kClusterKey:
                SetClusterKey(schema_,
                              {alteration.cluster_key().names().begin(), alteration.cluster_key().names().end()});
                break;
            default:
                throw Error(ErrorCode::kInvalidArgument, "ALTER_TABLE needs an alteration");
        }
        schema_.set_schema_version(table_.schema().schema_version() + 1);
        ValidateSchema(schema_);
        // A new name must not take the place of a struct field, a lambda's parameter or the table in the expression.
        if (!alteration.has_partition_by() &&
            ListPartitionColumnIds(schema_) != ListPartitionColumnIds(table_.schema())) {
            throw Error(ErrorCode::kInvalidArgument, "the new name would change the meaning of partition_by='{}'",
                        schema_.partition_by());
        }
    }

private:
    void RenameTable(const std::string& name) {
        if (const proto::TableState* other = snapshot_.FindTable(name); other != nullptr && other != &table_) {
            ThrowTableExists(other->schema().name());
        }
        schema_.set_name(name);
    }

    /// Throws if the partitioning, or with `changes_values` the cluster key, depends on the column.
    google::protobuf::RepeatedPtrField<proto::ColumnSchema>::iterator FindEditedColumn(const std::string& name,
                                                                                       bool changes_values) {
        const auto column = std::ranges::find_if(*schema_.mutable_columns(), [&](const proto::ColumnSchema& other) {
            return absl::EqualsIgnoreCase(other.name(), name);
        });
        if (column == schema_.mutable_columns()->end()) {
            throw Error(ErrorCode::kInvalidArgument, R"(table "{}" has no column "{}")", schema_.name(), name);
        }
        if (ListPartitionColumnIds(schema_).contains(column->column_id())) {
            throw Error(ErrorCode::kInvalidArgument,
                        "partition_by='{}' depends on column \"{}\"; copy the rows to a new table instead",
                        schema_.partition_by(), name);
        }
        if (changes_values && std::ranges::count(schema_.cluster_column_ids(), column->column_id()) > 0) {
            throw Error(ErrorCode::kInvalidArgument,
                        "column \"{}\" is in the cluster key; change that first, with ALTER TABLE ... SET SORTED BY or "
                        "RESET SORTED BY",
                        name);
        }
        return column;
    }

    void WidenColumn(const proto::ColumnSchema& widened) {
        ValidateColumnTypes({widened});
        const auto column = FindEditedColumn(widened.name(), true);
        IngestSession session({});
        if (!IsWiderType(ParseTypeName(session, widened.type()), ParseTypeName(session, column->type()))) {
            throw Error(ErrorCode::kUnsupported,
                        "column \"{}\" cannot change from {} to {} without a rewrite; use CREATE OR REPLACE TABLE AS "
                        "with a cast",
                        column->name(), column->type(), widened.type());
        }
        column->set_type(widened.type());
        // Their key bounds encode the earlier type. BuildLayer does the same for the committed segments.
        for (proto::Segment& segment : *edit_.mutable_added_segments()) {
            if (std::ranges::count(segment.run().cluster_column_ids(), column->column_id()) > 0) {
                segment.mutable_run()->clear_cluster_column_ids();
            }
        }
    }

    void SetPartitioning(const std::string& partition_by) {
        if (table_.root().segment_count() > 0) {
            throw Error(ErrorCode::kUnsupported,
                        "table \"{}\" has rows, so its partitioning is fixed; partition a new table, insert the rows "
                        "and rename it",
                        schema_.name());
        }
        schema_.set_partition_by(partition_by);
        ListPartitionColumnIds(schema_);
    }

    const PinnedSnapshot& snapshot_;
    const proto::TableState& table_;
    proto::TableEdit& edit_;
    proto::TableSchema& schema_ = *edit_.mutable_schema();
};

bool IsAlreadyApplied(const proto::TableSchema& schema, const Alteration& alteration) {
    return alteration.has_added_column() ? FindColumnByName(schema, alteration.added_column().name()) != nullptr
                                         : FindColumnByName(schema, alteration.dropped_column_name()) == nullptr;
}

void CheckBoundSchema(const proto::TableState* table, const proto::TableSchema& bound) {
    const auto serialize = [](const proto::ColumnSchema& column) { return column.SerializeAsString(); };
    if (table == nullptr || table->schema().table_id() != bound.table_id() ||
        !std::ranges::equal(table->schema().columns(), bound.columns(), {}, serialize, serialize)) {
        throw Error(ErrorCode::kSchemaChanged,
                    "table \"{}\" was dropped or altered after the statement was bound; run it again", bound.name());
    }
}

}  // namespace

proto::TableEdit* BeginStatement(const PinnedSnapshot& snapshot, const Principal& principal,
                                 const proto::WriteStatement& statement, proto::TransactionEdits& edits) {
    const std::string& name = statement.table().name();
    const proto::TableState* table = snapshot.FindTable(name);
    if (table != nullptr) {
        principal.RequireSnapshotGrant(name, snapshot.GetGrantSnapshotId(table->schema().table_id()));
    }
    switch (statement.operation()) {
        case proto::WriteStatement::CREATE_TABLE:
            return CreateEditedTable(snapshot, statement, edits);
        case proto::WriteStatement::DROP_TABLE: {
            if (table == nullptr && statement.is_conditional()) {
                return nullptr;
            }
            proto::TableEdit& edit = EditTable(edits, snapshot.GetTable(name));
            DropEditedTable(edit);
            return &edit;
        }
        case proto::WriteStatement::ALTER_TABLE: {
            table = &snapshot.GetTable(name);
            if (statement.is_conditional() && IsAlreadyApplied(table->schema(), statement.alteration())) {
                return nullptr;
            }
            proto::TableEdit& edit = EditTable(edits, *table);
            SchemaEditor(snapshot, *table, edit).ApplyAlteration(statement.alteration());
            return &edit;
        }
        default:
            CheckBoundSchema(table, statement.table());
            return &EditTable(edits, *table);
    }
}

}  // namespace splitplan
