#include "extension/catalog/schema_validation.hpp"

#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/connection_state.hpp"
#include "planner/placement/remote_table.hpp"
#include "planner/plan_builder.hpp"

namespace splitplan {
namespace {

bool IsPrefixOf(const proto::TableSchema& prefix, const proto::TableSchema& schema) {
    const auto is_same_column = [](const proto::ColumnSchema& left, const proto::ColumnSchema& right) {
        return left.name() == right.name() && left.type() == right.type();
    };
    return std::ranges::mismatch(prefix.columns(), schema.columns(), is_same_column).in1 == prefix.columns().end();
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

void ReplaceSchema(LogicalRemoteScan& scan, const proto::TableSchema& schema) {
    std::map<uint32_t, uint32_t> new_ids = {
        {LogicalRemoteScan::kPlaceholderColumnId, LogicalRemoteScan::kPlaceholderColumnId}};
    for (int index = 0; index < scan.table.columns_size(); ++index) {
        new_ids[scan.table.columns(index).column_id()] = schema.columns(index).column_id();
    }
    for (auto& column_id : scan.column_ids) {
        column_id = new_ids.at(column_id);
    }
    scan.table = schema;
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

bool TryRebindScans(duckdb::ClientContext& context, const std::string& catalog_name,
                    duckdb::LogicalOperator& remote_plan) {
    const auto& database = RemoteTransaction::Get(context, catalog_name).GetCurrentSchema(context);
    const auto rebound_statement = TryBindRunningStatement(context);
    std::vector<LogicalRemoteScan*> scans;
    VisitOperators(remote_plan, [&](duckdb::LogicalOperator& node) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan != nullptr && !scan->at_snapshot_id) {
            scans.push_back(scan);
        }
    });
    const auto is_compatible = [&](const LogicalRemoteScan* scan) {
        const auto* schema = database.FindTableSchema(scan->table.name());
        return schema != nullptr && IsPrefixOf(scan->table, *schema) &&
               BindsOnlyOldColumns(*rebound_statement, scan->table);
    };
    if (!rebound_statement || !std::ranges::all_of(scans, is_compatible)) {
        return false;
    }
    for (auto* scan : scans) {
        ReplaceSchema(*scan, *database.FindTableSchema(scan->table.name()));
    }
    return true;
}

}  // namespace splitplan
