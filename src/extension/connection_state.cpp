#include "extension/connection_state.hpp"

#include <duckdb/execution/operator/helper/physical_materialized_collector.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/connection_manager.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/planner/extension_callback.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include "base/error.hpp"
#include "duckdb_compat/group_key_merging.hpp"
#include "duckdb_compat/variable_binding.hpp"
#include "extension/catalog/pivot_labels.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/schema_validation.hpp"
#include "extension/csv/csv_function.hpp"
#include "extension/equal_parameters.hpp"

namespace splitplan {
namespace {

/// DuckDB commits databases in the reverse order of their first use, and rolls back the rest after a failure. So the
/// temporary tables must be first, or they would keep their changes after a warehouse has refused the commit.
class CommitOrder final : public duckdb::ClientContextState {
public:
    void TransactionBegin(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override {
        transaction.GetTransaction(*duckdb::ClientData::Get(context).temporary_objects);
    }
};

void RegisterStates(duckdb::ClientContext& context) {
    ConnectionState::Get(context)->SetOpenContext(context.shared_from_this());
    StatementPins::Get(context);
    PivotLabels::Get(context);
    context.registered_state->GetOrCreate<CommitOrder>("splitplan_commit_order");
}

class ConnectionListener final : public duckdb::ExtensionCallback {
public:
    void OnConnectionOpened(duckdb::ClientContext& context) override { RegisterStates(context); }
    void OnConnectionClosed(duckdb::ClientContext& context) override {
        ConnectionState::Get(context)->SetOpenContext({});
    }
};

/// Wraps the function that creates the collector of a materialized result.
struct CollectorObserver {
    duckdb::PhysicalOperator& operator()(duckdb::ClientContext& context,
                                         duckdb::PreparedStatementData& statement) const {
        auto& collector = create_collector ? create_collector(context, statement)
                                           : duckdb::PhysicalResultCollector::GetResultCollector(context, statement);
        if (dynamic_cast<duckdb::PhysicalMaterializedCollector*>(&collector) != nullptr) {
            ConnectionState::Get(context)->RecordCollectorReference();
        }
        return collector;
    }

    duckdb::get_result_collector_t create_collector;
};

}  // namespace

duckdb::shared_ptr<ConnectionState> ConnectionState::Get(duckdb::ClientContext& context) {
    return context.registered_state->GetOrCreate<ConnectionState>("splitplan");
}

void ConnectionState::AddStatistics(uint64_t query_number, const QueryStatistics& statistics) {
    const std::scoped_lock lock(mutex_);
    if (!last_statistics_ || last_query_number_ != query_number) {
        last_query_number_ = query_number;
        last_statistics_.emplace();
    }
    last_statistics_->AddCall(statistics);
}

std::optional<QueryStatistics> ConnectionState::GetLastStatistics() const {
    const std::scoped_lock lock(mutex_);
    return last_statistics_;
}

void ConnectionState::SetOpenContext(const duckdb::weak_ptr<duckdb::ClientContext>& context) {
    const std::scoped_lock lock(mutex_);
    open_context_ = context;
}

bool ConnectionState::IsStatementAbandoned() {
    // DuckDB starts the execution just before it creates the result object.
    constexpr std::chrono::seconds kGracePeriod{3};
    const auto now = std::chrono::steady_clock::now();
    const std::scoped_lock lock(mutex_);
    // The connection holds one reference to the context, and each result object another.
    if (open_context_.use_count() != (has_collector_reference_ ? 2 : 1)) {
        result_missing_since_.reset();
        return false;
    }
    result_missing_since_ = result_missing_since_.value_or(now);
    return now - *result_missing_since_ > kGracePeriod;
}

void ConnectionState::RecordCollectorReference() {
    const std::scoped_lock lock(mutex_);
    has_collector_reference_ = true;
}

void ConnectionState::QueryBegin(duckdb::ClientContext& context) {
    statement_start_time_ = std::chrono::steady_clock::now();
    // The Python module replaces the function for each Arrow result.
    if (auto& function = context.config.get_result_collector; function.target<CollectorObserver>() == nullptr) {
        function = CollectorObserver{function};
    }
    const std::scoped_lock lock(mutex_);
    downloaded_bytes_ = 0;
    has_collector_reference_ = false;
    result_missing_since_.reset();
}

void ConnectionState::QueryEnd() { receiver_threads_->StopThreads(); }

bool ConnectionState::CanRequestRebind() {
    can_rebind_ = true;
    remote_lookup_count = 0;
    return true;
}

duckdb::RebindQueryInfo ConnectionState::OnPlanningError(duckdb::ClientContext& context,
                                                         duckdb::SQLStatement& statement, duckdb::ErrorData& error) {
    can_rebind_ = false;
    // The shell passes no error when it has attached the warehouse and is about to rebind its statement.
    if (!error.HasError()) {
        MergeRepeatedGroupKeys(context, statement);
        remote_lookup_count = 0;
        return duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND;
    }
    // DuckDB plans a copy in the first attempt, and a logical plan cannot be copied.
    const bool is_logical_plan = statement.type == duckdb::StatementType::LOGICAL_PLAN_STATEMENT;
    const auto cause = Error::Parse(error.RawMessage());
    const bool has_stale_schema = !VerifyCachedSchemas(context);
    if (has_stale_schema || is_logical_plan || (cause && cause->GetCode() == ErrorCode::kSchemaChanged) ||
        IsHandlingRepeatedGroupKey()) {
        PivotLabels::Get(context)->InspectStatement(context, statement);
        if (MergeRepeatedGroupKeys(context, statement)) {
            EqualParameters::Get(context)->OnPlanningError(context, statement, error);  // Renews its copy.
        }
        remote_lookup_count = 0;
        return duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND;
    }
    ThrowWithCsvHints(context, error);
    return duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

duckdb::RebindQueryInfo ConnectionState::OnFinalizePrepare(duckdb::ClientContext& context,
                                                           duckdb::PreparedStatementData& statement,
                                                           duckdb::PreparedStatementMode mode) {
    can_rebind_ = false;
    remote_lookup_count = 0;
    return duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

duckdb::RebindQueryInfo ConnectionState::OnExecutePrepared(duckdb::ClientContext& context,
                                                           duckdb::PreparedStatementCallbackInfo& info,
                                                           duckdb::RebindQueryInfo current_rebind) {
    return SeparateEqualParameters(info.parameters.parameters) || HasUncheckedSchemas(context, info.prepared_statement)
               ? duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND
               : duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

duckdb::RebindQueryInfo ConnectionState::OnRebindPreparedStatement(duckdb::ClientContext& context,
                                                                   duckdb::BindPreparedStatementCallbackInfo& info,
                                                                   duckdb::RebindQueryInfo current_rebind) {
    return SeparateEqualParameters(info.parameters) || HasUncheckedSchemas(context, info.prepared_statement)
               ? duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND
               : duckdb::RebindQueryInfo::DO_NOT_REBIND;
}

void RegisterConnectionState(duckdb::DatabaseInstance& database) {
    duckdb::DBConfig::GetConfig(database).extension_callbacks.push_back(duckdb::make_uniq<ConnectionListener>());
    for (const auto& context : duckdb::ConnectionManager::Get(database).GetConnectionList()) {
        RegisterStates(*context);
    }
}

}  // namespace splitplan
