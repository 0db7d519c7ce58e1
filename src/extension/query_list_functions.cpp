#include "extension/query_list_functions.hpp"

#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/database_manager.hpp>

#include "extension/catalog/remote_catalog.hpp"
#include "extension/row_function.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

template <typename Stub, typename Request, typename Response>
std::vector<Response> CallEveryWarehouse(duckdb::ClientContext& context, UnaryMethod<Stub, Request, Response> method,
                                         const Request& request) {
    std::vector<Response> responses;
    for (const auto& session : ListRemoteSessions(context)) {
        responses.push_back(session->Call(method, request, context.interrupted));
    }
    return responses;
}

std::vector<ValueRow> ListQueries(duckdb::ClientContext& context, const ValueRow& /*arguments*/) {
    std::vector<ValueRow> rows;
    for (const auto& response : CallEveryWarehouse(context, &proto::QueryService::Stub::ListQueries, {})) {
        for (const proto::QueryDescription& query : response.queries()) {
            rows.push_back({Value(query.query_id()), Value(query.user()), Value(query.state()),
                            query.has_snapshot_id() ? Value::UBIGINT(query.snapshot_id()) : Value(),
                            Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(query.start_time_microseconds())),
                            Value::UBIGINT(query.task_count()), Value::UBIGINT(query.completed_task_count()),
                            Value::UBIGINT(query.cpu_microseconds()), Value::UBIGINT(query.bytes_uploaded()),
                            Value::UBIGINT(query.bytes_downloaded()), Value(query.coordinator())});
        }
    }
    return rows;
}

std::vector<ValueRow> CancelQuery(duckdb::ClientContext& context, const ValueRow& arguments) {
    proto::CancelQueryRequest request;
    request.set_query_id(arguments[0].ToString());
    const auto responses = CallEveryWarehouse(context, &proto::QueryService::Stub::CancelQuery, request);
    return {{Value::BOOLEAN(std::ranges::any_of(responses, &proto::CancelQueryResponse::was_running))}};
}

}  // namespace

std::vector<std::shared_ptr<RemoteSession>> ListRemoteSessions(duckdb::ClientContext& context) {
    std::vector<std::shared_ptr<RemoteSession>> sessions;
    for (const auto& database : duckdb::DatabaseManager::Get(context).GetDatabases(context)) {
        if (const auto* catalog = dynamic_cast<RemoteCatalog*>(&database->GetCatalog())) {
            sessions.push_back(catalog->GetSession());
        }
    }
    return sessions;
}

void RegisterQueryListFunctions(duckdb::ExtensionLoader& loader) {
    loader.RegisterFunction(MakeRowFunction("splitplan_queries", {},
                                            {{"query_id", LogicalType::VARCHAR},
                                             {"user_name", LogicalType::VARCHAR},
                                             {"state", LogicalType::VARCHAR},
                                             {"snapshot_id", LogicalType::BIGINT},
                                             {"started_at", LogicalType::TIMESTAMP_TZ},
                                             {"task_count", LogicalType::BIGINT},
                                             {"completed_task_count", LogicalType::BIGINT},
                                             {"cpu_microseconds", LogicalType::BIGINT},
                                             {"bytes_uploaded", LogicalType::BIGINT},
                                             {"bytes_downloaded", LogicalType::BIGINT},
                                             {"coordinator", LogicalType::VARCHAR}},
                                            ListQueries));
    loader.RegisterFunction(MakeRowFunction("splitplan_cancel", {LogicalType::VARCHAR},
                                            {{"was_running", LogicalType::BOOLEAN}}, CancelQuery));
}

}  // namespace splitplan
