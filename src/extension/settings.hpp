// The extension's DuckDB settings.
#pragma once

#include <duckdb/main/client_context.hpp>

namespace splitplan {

enum class UploadPolicy : uint8_t {
    kAsNeeded,  ///< Any local value that a remote operator computes on can be uploaded.
    kKeysOnly,  ///< Only join keys and opaque ids can be uploaded.
};

void RegisterSettings(duckdb::DatabaseInstance& database);

/// Returns NULL if DuckDB has no setting `name`.
duckdb::Value GetSetting(duckdb::ClientContext& context, const std::string& name);

UploadPolicy GetUploadPolicy(duckdb::ClientContext& context);

bool AreViewsEnabled(duckdb::ClientContext& context);

bool IsResultCacheEnabled(duckdb::ClientContext& context);

/// Returns 0 if only the coordinator's limit applies.
uint64_t GetMaxDownloadBytes(duckdb::ClientContext& context);

/// Returns 0 if the cluster's default applies.
double GetStatementTimeoutSeconds(duckdb::ClientContext& context);

/// Returns the encoded size at which a local input is refused, before any reduction of it.
uint64_t GetMaxInputBytes(duckdb::ClientContext& context);

/// Returns the encoded size above which further remote calls are made to find a smaller upload.
uint64_t GetLargeUploadBytes(duckdb::ClientContext& context);

/// Returns an empty string if splitplan_batch_id is not set.
std::string GetBatchId(duckdb::ClientContext& context);
void ResetBatchId(duckdb::ClientContext& context);

}  // namespace splitplan
