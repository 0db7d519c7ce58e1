#include "extension/settings.hpp"

#include <duckdb/main/config.hpp>

#include <cmath>

#include "base/error.hpp"
#include "plan/pass_runner.hpp"

namespace splitplan {
namespace {

constexpr const char* kUploadPolicyName = "splitplan_upload_policy";
constexpr const char* kMaxDownloadBytesName = "splitplan_max_download_bytes";
constexpr const char* kLargeUploadBytesName = "splitplan_large_upload_bytes";
constexpr const char* kMaxInputBytesName = "splitplan_max_input_bytes";
constexpr const char* kUseViewsName = "splitplan_use_materialized_views";
constexpr const char* kResultCacheName = "splitplan_result_cache";
constexpr const char* kBatchIdName = "splitplan_batch_id";
constexpr const char* kStatementTimeoutName = "splitplan_statement_timeout_seconds";

UploadPolicy ParseUploadPolicy(const duckdb::Value& value) {
    const std::string text = duckdb::StringUtil::Lower(value.ToString());
    if (text != "as_needed" && text != "keys_only") {
        throw Error(ErrorCode::kInvalidArgument, "{}='{}' is not a policy; use 'as_needed' or 'keys_only'",
                    kUploadPolicyName, value.ToString());
    }
    return text == "keys_only" ? UploadPolicy::kKeysOnly : UploadPolicy::kAsNeeded;
}

void RejectNullValue(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    if (value.IsNull()) {
        throw Error(ErrorCode::kInvalidArgument, "this setting cannot be NULL; use RESET to restore the default");
    }
}

void ValidateTimeout(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    RejectNullValue(context, scope, value);
    if (const auto seconds = value.GetValue<double>(); std::isnan(seconds) || seconds < 0) {
        throw Error(ErrorCode::kInvalidArgument,
                    "{}={} is not a duration; use a positive number, or 0 for the cluster's default",
                    kStatementTimeoutName, seconds);
    }
}

/// A cursor, such as pandas opens for each query, is a new connection without the session's settings. So a plain SET or
/// RESET of a limit also changes the global value. A global default scope would not do: RESET always sets the session's
/// value, which would then hide every later SET.
void ShareWithCursors(duckdb::ClientContext& context, duckdb::SetScope scope, const char* name,
                      const duckdb::Value& value) {
    if (scope == duckdb::SetScope::AUTOMATIC) {
        duckdb::DBConfig::GetConfig(context).SetOption(name, value);
    }
}

void SetUploadPolicy(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    ParseUploadPolicy(value);
    ShareWithCursors(context, scope, kUploadPolicyName, value);
}

template <const char* const& Name>
void SetByteLimit(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    RejectNullValue(context, scope, value);
    ShareWithCursors(context, scope, Name, value);
}

void ValidateBatchId(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    if (scope == duckdb::SetScope::GLOBAL || (!value.IsNull() && value.ToString().empty())) {
        throw Error(ErrorCode::kInvalidArgument,
                    "{} names the next write of one connection, so it cannot be GLOBAL or empty", kBatchIdName);
    }
}

void ValidatePassNames(duckdb::ClientContext& context, duckdb::SetScope scope, duckdb::Value& value) {
    CheckOptionalPassNames(value.IsNull() ? "" : value.ToString());
}

}  // namespace

duckdb::Value GetSetting(duckdb::ClientContext& context, const std::string& name) {
    duckdb::Value value;
    context.TryGetCurrentSetting(name, value);
    return value;
}

void RegisterSettings(duckdb::DatabaseInstance& database) {
    auto& config = duckdb::DBConfig::GetConfig(database);
    config.AddExtensionOption(kUploadPolicyName, "Which local values a query can upload: 'as_needed' or 'keys_only'",
                              duckdb::LogicalType::VARCHAR, duckdb::Value("as_needed"), SetUploadPolicy);
    config.AddExtensionOption(kMaxDownloadBytesName,
                              "The most bytes that a query can download; 0: the cluster's limit, "
                              "and 1 MiB for raw rows that the client filters or aggregates",
                              duckdb::LogicalType::UBIGINT, duckdb::Value::UBIGINT(0),
                              SetByteLimit<kMaxDownloadBytesName>);
    config.AddExtensionOption(kLargeUploadBytesName,
                              "The upload size above which a query tries to download intermediate results instead",
                              duckdb::LogicalType::UBIGINT, duckdb::Value::UBIGINT(16 << 20), RejectNullValue);
    config.AddExtensionOption(kMaxInputBytesName, "The largest compressed size of a query's local input",
                              duckdb::LogicalType::UBIGINT, duckdb::Value::UBIGINT(4ULL << 30),
                              SetByteLimit<kMaxInputBytesName>);
    config.AddExtensionOption(kResultCacheName, "Whether a query reuses and stores partial results in the cluster",
                              duckdb::LogicalType::BOOLEAN, duckdb::Value::BOOLEAN(true), RejectNullValue);
    config.AddExtensionOption(kUseViewsName, "Whether a query can read materialized views instead of their tables",
                              duckdb::LogicalType::BOOLEAN, duckdb::Value::BOOLEAN(true), RejectNullValue);
    config.AddExtensionOption(kStatementTimeoutName,
                              "The time after which a statement's remote work is cancelled; 0: the cluster's default",
                              duckdb::LogicalType::DOUBLE, duckdb::Value::DOUBLE(0), ValidateTimeout);
    config.AddExtensionOption(kBatchIdName, "Makes the connection's next commit to a warehouse safe to repeat",
                              duckdb::LogicalType::VARCHAR, duckdb::Value(), ValidateBatchId);
    // These are NULL by default, so that a plan does not carry them.
    config.AddExtensionOption(kDisabledPassesSettingName,
                              "The optional planner passes and fast paths to turn off, separated by commas",
                              duckdb::LogicalType::VARCHAR, duckdb::Value(), ValidatePassNames);
    config.AddExtensionOption(kTracePassesSettingName,
                              "Whether splitplan_last_passes() lists the time and the result of each planner pass",
                              duckdb::LogicalType::BOOLEAN);
    config.AddExtensionOption(kVerifyPassesSettingName,
                              "Whether the plan's column references are checked after each planner pass",
                              duckdb::LogicalType::BOOLEAN);
}

UploadPolicy GetUploadPolicy(duckdb::ClientContext& context) {
    return ParseUploadPolicy(GetSetting(context, kUploadPolicyName));
}

std::string GetBatchId(duckdb::ClientContext& context) {
    const duckdb::Value batch_id = GetSetting(context, kBatchIdName);
    return batch_id.IsNull() ? "" : batch_id.ToString();
}

void ResetBatchId(duckdb::ClientContext& context) { context.config.set_variables.erase(kBatchIdName); }

uint64_t GetLargeUploadBytes(duckdb::ClientContext& context) {
    return GetSetting(context, kLargeUploadBytesName).GetValue<uint64_t>();
}

uint64_t GetMaxInputBytes(duckdb::ClientContext& context) {
    return GetSetting(context, kMaxInputBytesName).GetValue<uint64_t>();
}

bool AreViewsEnabled(duckdb::ClientContext& context) { return GetSetting(context, kUseViewsName).GetValue<bool>(); }

bool IsResultCacheEnabled(duckdb::ClientContext& context) {
    return GetSetting(context, kResultCacheName).GetValue<bool>();
}

double GetStatementTimeoutSeconds(duckdb::ClientContext& context) {
    return GetSetting(context, kStatementTimeoutName).GetValue<double>();
}

uint64_t GetMaxDownloadBytes(duckdb::ClientContext& context) {
    return GetSetting(context, kMaxDownloadBytesName).GetValue<uint64_t>();
}

}  // namespace splitplan
