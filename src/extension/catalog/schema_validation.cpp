#include "extension/catalog/schema_validation.hpp"

#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "extension/bridge/bridge_download.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/statement_text.hpp"
#include "extension/connection_state.hpp"
#include "plan/plan_builder.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

/// Returns the number of leading columns that have the same name and type in both schemas.
int CountCommonColumns(const proto::TableSchema& old_schema, const proto::TableSchema& schema) {
    const auto is_same_column = [](const proto::ColumnSchema& left, const proto::ColumnSchema& right) {
        return left.name() == right.name() && left.type() == right.type();
    };
    const auto& columns = old_schema.columns();
    return static_cast<int>(std::ranges::mismatch(columns, schema.columns(), is_same_column).in1 - columns.begin());
}

/// Returns nullptr if the statement cannot be bound from its text, for example because it has untyped parameters.
duckdb::unique_ptr<duckdb::LogicalOperator> TryBindRunningStatement(duckdb::ClientContext& context) {
    try {
        duckdb::Parser parser(context.GetParserOptions());
        parser.ParseQuery(context.GetCurrentQuery());
        if (parser.statements.size() != 1) {
            return nullptr;
        }
        duckdb::Planner planner(context);
        planner.CreatePlan(std::move(parser.statements[0]));
        return std::move(planner.plan);
    } catch (const duckdb::Exception&) {
        return nullptr;
    }
}

/// Returns true if `plan` reads the table, and only those of its columns that `old_schema` has.
bool BindsOnlyOldColumns(duckdb::LogicalOperator& plan, const proto::TableSchema& old_schema) {
    bool reads_table = false;
    bool reads_new_column = false;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        const auto* table = FindRemoteTable(node);
        if (table == nullptr || table->description.schema().name() != old_schema.name()) {
            return;
        }
        reads_table = true;
        for (const auto& column : node.Cast<duckdb::LogicalGet>().GetColumnIds()) {
            reads_new_column =
                reads_new_column || (!column.IsVirtualColumn() &&
                                     std::cmp_greater_equal(column.GetPrimaryIndex(), old_schema.columns_size()));
        }
    });
    return reads_table && !reads_new_column;
}

/// Decides whether the running statement means the same under the old and the current schema of a table.
class SchemaComparison {
public:
    SchemaComparison(duckdb::ClientContext& context, const RemoteFragment& fragment)
        : context_(context),
          binds_every_column_(fragment.binds_every_column),
          text_(context, context.GetCurrentQuery()) {}

    bool HasSameMeaning(const LogicalRemoteScan& scan, const proto::TableSchema& schema) {
        const proto::TableSchema& old_schema = scan.table;
        const int common_count = CountCommonColumns(old_schema, schema);
        const auto removed_columns = old_schema.columns() | std::views::drop(common_count);
        const auto added_columns = schema.columns() | std::views::drop(common_count);
        if (removed_columns.empty() && added_columns.empty()) {
            return true;
        }
        const auto can_select = [&](const proto::ColumnSchema& column) {
            return binds_every_column_ || text_.CanSelectColumn(column.name());
        };
        const auto is_used = [&](const proto::ColumnSchema& column) {
            return can_select(column) || std::ranges::count(scan.column_ids, column.column_id()) > 0;
        };
        // A position beyond the common columns is in a changed column, or in a table that follows this one.
        if (std::cmp_greater(text_.GetMaxPosition(), common_count) || std::ranges::any_of(removed_columns, is_used)) {
            return false;
        }
        if (std::ranges::none_of(added_columns, can_select)) {
            return true;
        }
        if (!rebound_statement_) {
            rebound_statement_ = TryBindRunningStatement(context_);
        }
        return removed_columns.empty() && rebound_statement_ && BindsOnlyOldColumns(*rebound_statement_, old_schema);
    }

private:
    duckdb::ClientContext& context_;
    bool binds_every_column_;
    StatementText text_;
    duckdb::unique_ptr<duckdb::LogicalOperator> rebound_statement_;
};

/// `scan` must read only columns that are common to both schemas.
void ReplaceSchema(LogicalRemoteScan& scan, const proto::TableSchema& schema) {
    std::map<uint32_t, uint32_t> new_ids = {
        {LogicalRemoteScan::kPlaceholderColumnId, LogicalRemoteScan::kPlaceholderColumnId}};
    const int common_count = CountCommonColumns(scan.table, schema);
    for (int index = 0; index < common_count; ++index) {
        new_ids[scan.table.columns(index).column_id()] = schema.columns(index).column_id();
    }
    for (auto& column_id : scan.column_ids) {
        column_id = new_ids.at(column_id);
    }
    scan.table = schema;
}

bool ContainsOperator(const duckdb::PhysicalOperator& plan, bool (*predicate)(const duckdb::PhysicalOperator&)) {
    return predicate(plan) || std::ranges::any_of(plan.GetChildren(), [&](const duckdb::PhysicalOperator& child) {
               return ContainsOperator(child, predicate);
           });
}

/// Returns nullptr if `plan` has no download.
const StatementSchemas* FindStatementSchemas(const duckdb::PhysicalOperator& plan) {
    const StatementSchemas* schemas = GetStatementSchemas(plan);
    for (const duckdb::PhysicalOperator& child : plan.GetChildren()) {
        schemas = schemas != nullptr ? schemas : FindStatementSchemas(child);
    }
    return schemas;
}

/// These functions keep a reference to a table's catalog entry without registering its database. The entry of a remote
/// table is valid only in the transaction that bound it.
bool HoldsCatalogEntry(const duckdb::PhysicalOperator& node) {
    static const std::set<std::string> kFunctionNames = {"pragma_table_info", "pragma_show", "pragma_storage_info",
                                                         "duckdb_table_sample"};
    return node.type == duckdb::PhysicalOperatorType::TABLE_SCAN &&
           kFunctionNames.contains(node.Cast<duckdb::PhysicalTableScan>().function.name);
}

}  // namespace

bool BindsEveryColumn(duckdb::LogicalOperator& plan) {
    if (FindRemoteTable(plan) != nullptr) {
        const auto& get = plan.Cast<duckdb::LogicalGet>();
        return get.GetColumnIds().size() >= get.names.size();
    }
    return std::ranges::any_of(plan.children, [](const auto& child) { return BindsEveryColumn(*child); });
}

void RequireCurrentSchemas(duckdb::ClientContext& context) {
    if (!VerifyCachedSchemas(context)) {
        throw Error(ErrorCode::kSchemaChanged, "a remote table changed while the statement was bound; run it again");
    }
}

void PinOpenWarehouses(duckdb::ClientContext& context) {
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        RemoteTransaction::Get(context, *catalog).RetainPin(context);
    }
}

bool HasUncheckedSchemas(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement) {
    if (!statement.physical_plan) {
        return false;
    }
    const duckdb::PhysicalOperator& plan = statement.physical_plan->Root();
    const StatementSchemas* schemas = FindStatementSchemas(plan);
    if (schemas != nullptr && schemas->has_write && !schemas->is_in_block && !context.transaction.IsAutoCommit()) {
        return true;  // See WriteStatement.checks_all_columns.
    }
    const auto is_unchecked = [&](const auto& database) {
        auto* catalog = dynamic_cast<RemoteCatalog*>(duckdb::Catalog::GetCatalogEntry(context, database.first).get());
        if (catalog == nullptr) {
            return false;
        }
        return schemas == nullptr || !schemas->by_catalog_name.contains(database.first) ||
               !RemoteTransaction::Get(context, *catalog)
                    .MatchesSchemas(context, schemas->by_catalog_name.at(database.first), schemas->has_unscanned_tables,
                                    schemas->has_write);
    };
    return ContainsOperator(plan, HoldsCatalogEntry) ||
           std::ranges::any_of(statement.properties.read_databases, is_unchecked) ||
           std::ranges::any_of(statement.properties.modified_databases, is_unchecked);
}

bool TryRebindScans(duckdb::ClientContext& context, const RemoteFragment& fragment,
                    duckdb::LogicalOperator& remote_plan) {
    auto& transaction = RemoteTransaction::Get(context, fragment.catalog_name);
    SchemaComparison comparison(context, fragment);
    std::vector<LogicalRemoteScan*> scans;
    VisitOperators(remote_plan, [&](duckdb::LogicalOperator& node) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan != nullptr && !scan->at_snapshot_id) {
            scans.push_back(scan);
        }
    });
    const auto is_compatible = [&](const LogicalRemoteScan* scan) {
        const auto table = transaction.FindCurrentTable(context, scan->table.name());
        return table && comparison.HasSameMeaning(*scan, table->GetTableSchema());
    };
    if (!std::ranges::all_of(scans, is_compatible)) {
        return false;
    }
    for (auto* scan : scans) {
        ReplaceSchema(*scan, transaction.FindCurrentTable(context, scan->table.name())->GetTableSchema());
    }
    return true;
}

}  // namespace splitplan
