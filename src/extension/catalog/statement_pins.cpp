#include "extension/catalog/statement_pins.hpp"

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/planner/operator/logical_create.hpp>

#include "base/error.hpp"
#include "extension/client/catalog_traffic.hpp"
#include "extension/settings.hpp"
#include "proto/schema.grpc.pb.h"

namespace splitplan {
namespace {

bool IsPivotEnum(const duckdb::CreateInfo& info) {
    return info.type == duckdb::CatalogType::TYPE_ENTRY &&
           info.Cast<duckdb::CreateTypeInfo>().name.starts_with("__pivot_enum_");
}

/// Returns true if the database of `session` has a snapshot with the id and the manifest digest of `snapshot`.
bool HasSnapshot(duckdb::ClientContext& context, RemoteSession& session, const proto::SnapshotReference& snapshot) {
    proto::DescribeTablesRequest request;
    *request.mutable_database()->mutable_session() = session.DescribeClient();
    *request.mutable_database()->mutable_snapshot()->mutable_pin()->mutable_snapshot() = snapshot;
    try {
        const auto response = session.Call(&proto::SchemaService::Stub::DescribeTables, request, context.interrupted,
                                           GetStatementTimeoutSeconds(context));
        CatalogTraffic::Get(context)->RecordCall(request, response);
        return true;
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kSnapshotExpired) {
            throw;
        }
        return false;
    }
}

/// Pins the head if `snapshot` is null.
std::shared_ptr<const PinnedSchema> CreatePin(duckdb::ClientContext& context, RemoteCatalog& catalog,
                                              const proto::SnapshotReference* snapshot, const TableNames& table_names) {
    proto::DescribeDatabaseRequest request;
    request.mutable_snapshot()->set_retain_pin(true);
    if (snapshot != nullptr) {
        *request.mutable_snapshot()->mutable_pin()->mutable_snapshot() = *snapshot;
    }
    return std::make_shared<const PinnedSchema>(catalog.GetSession(),
                                                catalog.DescribeTables(context, request, table_names));
}

}  // namespace

bool CreatesPivotEnum(const duckdb::LogicalOperator& plan) {
    return plan.type == duckdb::LogicalOperatorType::LOGICAL_CREATE_TYPE &&
           IsPivotEnum(*plan.Cast<duckdb::LogicalCreate>().info);
}

bool CreatesPivotEnum(const duckdb::SQLStatement& statement) {
    return statement.type == duckdb::StatementType::CREATE_STATEMENT &&
           IsPivotEnum(*statement.Cast<duckdb::CreateStatement>().info);
}

duckdb::shared_ptr<StatementPins> StatementPins::Get(duckdb::ClientContext& context) {
    return context.registered_state->GetOrCreate<StatementPins>("splitplan_pins");
}

std::shared_ptr<const PinnedSchema> StatementPins::RetainPin(duckdb::ClientContext& context, RemoteCatalog& catalog,
                                                             const TableNames& table_names) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = pins_.find(catalog.GetSession().get()); entry != pins_.end()) {
        return entry->second;
    }
    auto pinned = CreatePin(context, catalog, nullptr, table_names);
    // An attachment that knows a commit after its own pin is of the same database. A restored copy knows none.
    const proto::SnapshotReference head = pinned->lease.GetPin().snapshot();
    for (const auto& [session, other] : pins_) {
        const auto& earlier_snapshot = other->lease.GetPin().snapshot();
        if (earlier_snapshot.snapshot_id() < head.snapshot_id() && HasSnapshot(context, *session, head)) {
            pinned = CreatePin(context, catalog, &earlier_snapshot, table_names);
            break;
        }
    }
    return pins_[catalog.GetSession().get()] = std::move(pinned);
}

void StatementPins::CopyPins(StatementPins& source) {
    const std::scoped_lock lock(mutex_, source.mutex_);
    pins_ = source.pins_;
}

void StatementPins::ReplacePins(duckdb::ClientContext& context, const SnapshotsByCatalog& snapshots) {
    const std::scoped_lock lock(mutex_);
    pins_.clear();
    for (const auto& [catalog_name, snapshot] : snapshots) {
        RemoteCatalog& catalog = RemoteCatalog::Get(context, catalog_name);
        pins_[catalog.GetSession().get()] = CreatePin(context, catalog, &snapshot, {});
    }
}

void StatementPins::InspectPlan(duckdb::ClientContext& context, const duckdb::LogicalOperator& plan) {
    if (CreatesPivotEnum(plan)) {
        creates_pivot_enum_ = true;
        // `splitplan sql` can load the extension after QueryBegin.
        if (context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID) {
            purpose_ = TransactionPurpose::kExecution;
        }
    }
}

void StatementPins::TransactionBegin(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) {
    purpose_ = TransactionPurpose::kOther;
    creates_pivot_enum_ = false;
}

void StatementPins::TransactionCommit(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) {
    // The parser's expansion of another PIVOT has a transaction of its own, whose purpose is kOther.
    if (purpose_ == TransactionPurpose::kExecution && creates_pivot_enum_) {
        follows_pivot_enum_ = true;
        is_next_statement_prepared_ = false;
    } else if (purpose_ == TransactionPurpose::kPreparation && follows_pivot_enum_) {
        is_next_statement_prepared_ = true;
    } else {
        ReleasePins();
    }
}

void StatementPins::TransactionRollback(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) {
    ReleasePins();
}

void StatementPins::QueryBegin(duckdb::ClientContext& context) {
    purpose_ = TransactionPurpose::kExecution;
    creates_pivot_enum_ = false;
    // The parts of a PIVOT have no text, so the caller has abandoned it.
    if (follows_pivot_enum_ && !context.GetCurrentQuery().empty()) {
        ReleasePins();
    }
}

bool StatementPins::CanRequestRebind() {
    if (purpose_ == TransactionPurpose::kOther) {
        purpose_ = TransactionPurpose::kPreparation;
        if (is_next_statement_prepared_) {
            ReleasePins();  // The caller did not execute the prepared part of the PIVOT.
        }
    }
    return false;
}

duckdb::RebindQueryInfo StatementPins::OnExecutePrepared(duckdb::ClientContext& context,
                                                         duckdb::PreparedStatementCallbackInfo& info,
                                                         duckdb::RebindQueryInfo current_rebind) {
    // Planning it again calls InspectPlan, and binds it to the schemas of the pin.
    return CreatesPivotEnum(*info.prepared_statement.unbound_statement) ? duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND
                                                                        : duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

void StatementPins::ReleasePins() {
    follows_pivot_enum_ = false;
    is_next_statement_prepared_ = false;
    const std::scoped_lock lock(mutex_);
    pins_.clear();
}

}  // namespace splitplan
