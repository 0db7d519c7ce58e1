#include "extension/catalog/index_statements.hpp"

#include <duckdb/catalog/catalog_entry/index_catalog_entry.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "extension/catalog/binder_errors.hpp"
#include "extension/catalog/remote_catalog.hpp"
#include "ingest/view_creation.hpp"
#include "proto/view.grpc.pb.h"

namespace splitplan {
namespace {

class RemoteIndexEntry final : public duckdb::IndexCatalogEntry {
public:
    RemoteIndexEntry(duckdb::SchemaCatalogEntry& schema, duckdb::CreateIndexInfo& info)
        : IndexCatalogEntry(schema.catalog, schema, info), table_name_(info.table) {}

    [[nodiscard]] std::string GetSchemaName() const override { return schema.name; }
    [[nodiscard]] std::string GetTableName() const override { return table_name_; }

private:
    std::string table_name_;
};

/// DuckDB uses an entry only until the next lookup.
struct FoundIndex final : duckdb::ClientContextState {
    std::unique_ptr<RemoteIndexEntry> entry;
};

struct IndexCreation final : duckdb::TableFunctionData {
    std::shared_ptr<RemoteSession> session;
    proto::CreateViewRequest request;
    bool ignores_existing_index = false;
};

void RequireAutoCommit(duckdb::ClientContext& context, std::string_view statement) {
    if (!context.transaction.IsAutoCommit()) {
        throw Error(ErrorCode::kUnsupported, "{} cannot be rolled back on a warehouse; run it outside BEGIN ... COMMIT",
                    statement);
    }
}

std::optional<proto::ViewDescription> DescribeIndex(duckdb::ClientContext& context, RemoteSession& session,
                                                    const std::string& name) {
    const proto::ListViewsResponse response =
        session.Call(&proto::ViewService::Stub::ListViews, {}, context.interrupted);
    const auto view = std::ranges::find_if(response.views(), [&](const proto::ViewDescription& description) {
        return description.has_indexed_column_name() && duckdb::StringUtil::CIEquals(description.name(), name);
    });
    return view != response.views().end() ? std::optional(*view) : std::nullopt;
}

void RunIndexCreation(duckdb::ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& /*rows*/) {
    const auto& creation = input.bind_data->Cast<IndexCreation>();
    RequireAutoCommit(context, "CREATE INDEX");
    if (!creation.ignores_existing_index || !DescribeIndex(context, *creation.session, creation.request.name())) {
        const proto::ViewDescription index =
            CreateAndBuildView(*creation.session->GetConnections().AcquireConnection(), creation.request,
                               {.check_interrupt = [&] { CheckInterrupt(context.interrupted); }});
        creation.session->RecordSnapshot(index.snapshot_id());
    }
}

}  // namespace

duckdb::unique_ptr<duckdb::LogicalOperator> BindIndexCreation(duckdb::Binder& binder,
                                                              const duckdb::CreateIndexInfo& info,
                                                              duckdb::TableCatalogEntry& table) {
    const auto* column = info.expressions.size() == 1
                             ? dynamic_cast<const duckdb::ColumnRefExpression*>(info.expressions[0].get())
                             : nullptr;
    CallWithDuckDbErrors([&] {
        if (column == nullptr || (column->IsQualified() && column->GetTableName() != info.table) ||
            info.constraint_type != duckdb::IndexConstraintType::NONE || !info.options.empty() ||
            !duckdb::StringUtil::CIEquals(info.index_type, "ART")) {
            throw Error(ErrorCode::kUnsupported,
                        "index \"{}\" must have the form CREATE INDEX name ON table (column), without UNIQUE, USING "
                        "or WITH",
                        info.index_name);
        }
    });
    auto creation = duckdb::make_uniq<IndexCreation>();
    creation->session = table.catalog.Cast<RemoteCatalog>().GetSession();
    creation->request.set_name(info.index_name);
    creation->request.mutable_key_index()->set_table_name(table.name);
    creation->request.mutable_key_index()->set_column_name(column->GetColumnName());
    creation->ignores_existing_index = info.on_conflict == duckdb::OnCreateConflict::IGNORE_ON_CONFLICT;
    auto plan = duckdb::make_uniq<duckdb::LogicalGet>(
        binder.GenerateTableIndex(), duckdb::TableFunction("splitplan_create_index", {}, RunIndexCreation),
        std::move(creation), duckdb::vector<duckdb::LogicalType>{duckdb::LogicalType::BIGINT},
        duckdb::vector<std::string>{"Count"});
    plan->AddColumnId(0);
    return plan;
}

duckdb::optional_ptr<duckdb::CatalogEntry> FindRemoteIndex(duckdb::ClientContext& context,
                                                           duckdb::SchemaCatalogEntry& schema,
                                                           const std::string& name) {
    const auto index = DescribeIndex(context, *schema.catalog.Cast<RemoteCatalog>().GetSession(), name);
    if (!index) {
        return nullptr;
    }
    duckdb::CreateIndexInfo info;
    info.index_name = index->name();
    info.table = index->table_name();
    info.constraint_type = duckdb::IndexConstraintType::NONE;
    auto& entry = context.registered_state->GetOrCreate<FoundIndex>("splitplan_found_index")->entry;
    entry = std::make_unique<RemoteIndexEntry>(schema, info);
    return entry.get();
}

void DropRemoteIndex(duckdb::ClientContext& context, duckdb::Catalog& catalog, const std::string& name) {
    RequireAutoCommit(context, "DROP INDEX");
    RemoteSession& session = *catalog.Cast<RemoteCatalog>().GetSession();
    session.RecordSnapshot(DropNamedView(*session.GetConnections().AcquireConnection(), name));
}

}  // namespace splitplan
