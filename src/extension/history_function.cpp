#include "extension/history_function.hpp"

#include <absl/strings/str_join.h>
#include <google/protobuf/util/json_util.h>

#include <duckdb/main/client_context.hpp>

#include "extension/profile_tree.hpp"
#include "extension/query_list_functions.hpp"
#include "extension/row_function.hpp"
#include "proto/history.grpc.pb.h"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

Value MakeTextList(const google::protobuf::RepeatedPtrField<std::string>& texts) {
    return Value::LIST(LogicalType::VARCHAR, duckdb::vector<Value>(texts.begin(), texts.end()));
}

Value ConvertOperator(const proto::RecordedOperator& record) {
    return Value::STRUCT({{"name", Value(record.name())},
                          {"depth", Value::UINTEGER(record.depth())},
                          {"alias", MakeOptionalText(record.alias())},
                          {"table_name", MakeOptionalText(record.table_name())},
                          {"join_type", MakeOptionalText(record.join_type())},
                          {"expressions", MakeTextList(record.expressions())},
                          {"groups", MakeTextList(record.groups())}});
}

Value ConvertCriticalPath(const proto::CriticalPath& path) {
    duckdb::child_list_t<Value> fields;
    for (const auto& [name, microseconds] : ListCriticalPath(path)) {
        fields.emplace_back(name + "_microseconds", Value::BIGINT(static_cast<int64_t>(microseconds)));
    }
    return Value::STRUCT(std::move(fields));
}

void AppendOperatorText(std::string* text, const proto::RecordedOperator& record) {
    std::vector<std::string> parts = {
        record.name(),
        record.join_type(),
        record.table_name(),
        record.alias().empty() ? "" : "AS " + record.alias(),
        absl::StrJoin(record.expressions(), ", "),
        record.groups().empty() ? "" : "GROUP BY " + absl::StrJoin(record.groups(), ", ")};
    std::erase(parts, "");
    text->append(record.depth(), ' ').append(absl::StrJoin(parts, " "));
}

Value FormatProfile(const proto::QueryProfile& profile) {
    std::string json;
    const auto status = google::protobuf::util::MessageToJsonString(
        profile, &json, {.preserve_proto_field_names = true, .unquote_int64_if_possible = true});
    return status.ok() ? Value(json) : Value();
}

ValueRow ConvertRecord(const proto::QueryRecord& record) {
    duckdb::vector<Value> operators;
    std::ranges::transform(record.plan(), std::back_inserter(operators), ConvertOperator);
    return {Value(record.query_id()),
            Value(record.user()),
            Value(record.coordinator()),
            Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(record.start_time_microseconds())),
            Value::UBIGINT(record.duration_microseconds()),
            MakeOptionalText(record.error_code()),
            record.has_snapshot_id() ? Value::UBIGINT(record.snapshot_id()) : Value(),
            Value::UBIGINT(record.row_count()),
            Value::UBIGINT(record.cpu_microseconds()),
            Value::UBIGINT(record.rows_scanned()),
            Value::UBIGINT(record.bytes_uploaded()),
            Value::UBIGINT(record.bytes_downloaded()),
            ConvertCriticalPath(record.profile().critical_path()),
            FormatProfile(record.profile()),
            MakeOptionalText(absl::StrJoin(record.plan(), "\n", AppendOperatorText)),
            operators.empty() ? Value() : Value::LIST(std::move(operators))};
}

std::vector<ValueRow> ListHistory(duckdb::ClientContext& context, const ValueRow& /*arguments*/) {
    std::vector<ValueRow> rows;
    for (const auto& session : ListRemoteSessions(context)) {
        const auto response = session->Call(&proto::QueryHistoryService::Stub::ListHistory, {}, context.interrupted);
        std::ranges::transform(response.records(), std::back_inserter(rows), ConvertRecord);
    }
    return rows;
}

}  // namespace

void RegisterHistoryFunction(duckdb::ExtensionLoader& loader) {
    loader.RegisterFunction(MakeRowFunction("splitplan_query_history", {},
                                            {{"query_id", LogicalType::VARCHAR},
                                             {"user_name", LogicalType::VARCHAR},
                                             {"coordinator", LogicalType::VARCHAR},
                                             {"started_at", LogicalType::TIMESTAMP_TZ},
                                             {"duration_microseconds", LogicalType::BIGINT},
                                             {"error_code", LogicalType::VARCHAR},
                                             {"snapshot_id", LogicalType::BIGINT},
                                             {"row_count", LogicalType::BIGINT},
                                             {"cpu_microseconds", LogicalType::BIGINT},
                                             {"rows_scanned", LogicalType::BIGINT},
                                             {"bytes_uploaded", LogicalType::BIGINT},
                                             {"bytes_downloaded", LogicalType::BIGINT},
                                             {"critical_path", ConvertCriticalPath({}).type()},
                                             {"profile", LogicalType::VARCHAR},
                                             {"plan", LogicalType::VARCHAR},
                                             {"operators", LogicalType::LIST(ConvertOperator({}).type())}},
                                            ListHistory));
}

}  // namespace splitplan
