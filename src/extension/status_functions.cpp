#include "extension/status_functions.hpp"

#include "extension/catalog/remote_transaction.hpp"
#include "extension/connection_state.hpp"
#include "extension/profile_tree.hpp"
#include "extension/row_function.hpp"
#include "extension/settings.hpp"
#include "plan/pass_runner.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

duckdb::TableFunction MakeLastQueryFunction() {
    duckdb::child_list_t<LogicalType> columns = {{"snapshot_id", LogicalType::BIGINT}};
    for (const auto& [name, count] : QueryStatistics().ListCounters()) {
        columns.emplace_back(name, LogicalType::BIGINT);
    }
    columns.emplace_back("upload_strategy", LogicalType::VARCHAR);
    columns.emplace_back("query_id", LogicalType::VARCHAR);
    columns.emplace_back("materialized_views", LogicalType::VARCHAR);

    const auto produce_rows = [](duckdb::ClientContext& context, const ValueRow&) -> std::vector<ValueRow> {
        const auto statistics = ConnectionState::Get(context)->GetLastStatistics();
        if (!statistics) {
            return {};
        }
        ValueRow row = {statistics->snapshot_id ? Value::UBIGINT(*statistics->snapshot_id) : Value()};
        for (const auto& [name, count] : statistics->ListCounters()) {
            row.push_back(Value::UBIGINT(count));
        }
        row.emplace_back(statistics->GetUploadStrategy());
        row.emplace_back(statistics->query_id);
        row.emplace_back(statistics->JoinViewNames());
        return {row};
    };
    return MakeRowFunction("splitplan_last_query", {}, std::move(columns), produce_rows);
}

std::vector<ValueRow> ListLastProfile(duckdb::ClientContext& context, const ValueRow& /*arguments*/) {
    std::vector<ValueRow> rows;
    const auto statistics = ConnectionState::Get(context)->GetLastStatistics().value_or(QueryStatistics());
    for (const proto::QueryProfile& profile : statistics.profiles) {
        duckdb::vector<std::string> parts;
        for (const auto& [name, microseconds] : ListCriticalPath(profile.critical_path())) {
            parts.push_back(name + "=" + FormatMicroseconds(microseconds));
        }
        rows.push_back({Value(), Value::INTEGER(0), Value("CRITICAL_PATH"), Value(), Value(), Value(),
                        Value(duckdb::StringUtil::Join(parts, "; "))});
        for (const ProfileNode& node : BuildProfileTree(profile)) {
            rows.push_back({Value::UINTEGER(node.stage_id), Value::UINTEGER(node.depth + 1), Value(node.name),
                            Value::UBIGINT(node.row_count), Value::UBIGINT(node.byte_count),
                            Value::UBIGINT(node.cpu_microseconds), Value(node.details)});
        }
    }
    return rows;
}

std::vector<ValueRow> ListLastPasses(duckdb::ClientContext& context, const ValueRow& /*arguments*/) {
    std::vector<ValueRow> rows;
    const auto append_rows = [&](const char* site, const std::vector<proto::PassRecord>& records) {
        for (const proto::PassRecord& record : records) {
            rows.push_back({Value(site), Value(record.name()), Value::UBIGINT(record.nanoseconds()),
                            MakeOptionalText(record.plan())});
        }
    };
    append_rows("client", GetPassTrace(context));
    append_rows("coordinator", ConnectionState::Get(context)->GetLastStatistics().value_or(QueryStatistics()).passes);
    return rows;
}

std::vector<ValueRow> ListSnapshots(duckdb::ClientContext& context, const ValueRow& arguments) {
    auto& catalog = RemoteCatalog::Get(context, arguments[0].ToString());
    auto& transaction = RemoteTransaction::Get(context, catalog);
    transaction.RetainPin(context);
    const uint64_t pinned_id = transaction.GetSnapshotSelector(context).pin().snapshot().snapshot_id();
    const auto response = catalog.GetSession()->Call(&proto::QueryService::Stub::ListSnapshots, {}, context.interrupted,
                                                     GetStatementTimeoutSeconds(context));
    std::vector<ValueRow> rows;
    for (const auto& snapshot : response.snapshots()) {
        if (snapshot.snapshot_id() > pinned_id) {
            break;
        }
        rows.push_back({Value::UBIGINT(snapshot.snapshot_id()),
                        Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(snapshot.commit_time_microseconds())),
                        Value(snapshot.operation()), MakeOptionalText(snapshot.table_name()),
                        MakeOptionalText(snapshot.batch_id()), Value::UBIGINT(snapshot.added_row_count()),
                        Value::UBIGINT(snapshot.removed_row_count()), MakeOptionalText(snapshot.user())});
    }
    return rows;
}

}  // namespace

void RegisterStatusFunctions(duckdb::ExtensionLoader& loader) {
    loader.RegisterFunction(MakeLastQueryFunction());
    loader.RegisterFunction(MakeRowFunction("splitplan_last_profile", {},
                                            {{"stage_id", LogicalType::INTEGER},
                                             {"depth", LogicalType::INTEGER},
                                             {"operator_name", LogicalType::VARCHAR},
                                             {"row_count", LogicalType::BIGINT},
                                             {"byte_count", LogicalType::BIGINT},
                                             {"cpu_microseconds", LogicalType::BIGINT},
                                             {"details", LogicalType::VARCHAR}},
                                            ListLastProfile));
    loader.RegisterFunction(MakeRowFunction("splitplan_last_passes", {},
                                            {{"site", LogicalType::VARCHAR},
                                             {"pass_name", LogicalType::VARCHAR},
                                             {"nanoseconds", LogicalType::BIGINT},
                                             {"plan", LogicalType::VARCHAR}},
                                            ListLastPasses));
    loader.RegisterFunction(MakeRowFunction(kSnapshotsFunctionName, {LogicalType::VARCHAR},
                                            {{"snapshot_id", LogicalType::BIGINT},
                                             {"committed_at", LogicalType::TIMESTAMP_TZ},
                                             {"operation", LogicalType::VARCHAR},
                                             {"table_name", LogicalType::VARCHAR},
                                             {"batch_id", LogicalType::VARCHAR},
                                             {"added_row_count", LogicalType::BIGINT},
                                             {"removed_row_count", LogicalType::BIGINT},
                                             {"user_name", LogicalType::VARCHAR}},
                                            ListSnapshots));
}

}  // namespace splitplan
