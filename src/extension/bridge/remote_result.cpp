#include "extension/bridge/remote_result.hpp"

#include <absl/strings/match.h>

#include <duckdb/main/query_profiler.hpp>

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/catalog/schema_validation.hpp"
#include "extension/client/catalog_traffic.hpp"
#include "extension/connection_state.hpp"
#include "extension/settings.hpp"
#include "placement/anonymous_plan.hpp"
#include "placement/enum_labels.hpp"
#include "plan/icu_version.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

/// Returns nullptr unless kMaxRawDownloadBytes applies to `plan`. An upload strategy measures the plans that it
/// derives.
const RawDownload* FindLimitedDownload(duckdb::ClientContext& context, const RemoteFragment& fragment,
                                       const duckdb::LogicalOperator& plan) {
    return fragment.raw_download && &plan == fragment.plan.get() && GetMaxDownloadBytes(context) == 0
               ? &*fragment.raw_download
               : nullptr;
}

std::string SerializeRemotePlan(duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads) {
    return SerializeAnonymousPlan(plan, [&] {
        return CollectRequiredLabels(plan, [&](uint32_t input_id) { return std::span(uploads.at(input_id)->batches); });
    });
}

/// A coordinator sees one call, so only the client can apply the limit to all the calls of a statement.
void CountDownloadedBytes(duckdb::ClientContext& context, uint64_t byte_count, uint64_t max_bytes) {
    if (ConnectionState::Get(context)->AddDownloadedBytes(byte_count) > max_bytes && max_bytes != 0) {
        throw Error(ErrorCode::kDownloadLimitExceeded,
                    "the statement's downloads together exceed max_download_bytes={}; EXPLAIN gives the reason for "
                    "each; filter or aggregate them, or raise the limit",
                    max_bytes);
    }
}

}  // namespace

std::map<uint32_t, SharedUpload> SelectUsedUploads(duckdb::LogicalOperator& plan,
                                                   const std::vector<SharedUpload>& uploads) {
    std::map<uint32_t, SharedUpload> used_uploads;
    for (const uint32_t input_id : ListInputIds(plan)) {
        used_uploads.emplace(input_id, uploads.at(input_id));
    }
    return used_uploads;
}

proto::StartQuery DescribeRemoteQuery(duckdb::ClientContext& context, const RemoteFragment& fragment,
                                      duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads) {
    plan.ResolveOperatorTypes();
    auto& catalog = RemoteCatalog::Get(context, fragment.catalog_name);
    proto::StartQuery start;
    *start.mutable_snapshot() = RemoteTransaction::Get(context, catalog).GetSnapshotSelector(context);
    start.set_plan(SerializeRemotePlan(plan, uploads));
    *start.mutable_settings() = RefreshExecutionSettings(context, fragment.settings);
    if (DependsOnIcu(plan, fragment.settings)) {
        start.set_icu_version(GetIcuVersion(context));
    }
    // The cluster's check covers the whole output of a task, of which a LIMIT can need only the first rows.
    const auto* limited = FindLimitedDownload(context, fragment, plan);
    start.set_max_download_bytes(limited != nullptr && !limited->feeds_limit ? kMaxRawDownloadBytes
                                                                             : GetMaxDownloadBytes(context));
    start.set_uses_result_cache(IsResultCacheEnabled(context));
    start.set_skips_views(!AreViewsEnabled(context));
    start.set_returns_profile(duckdb::QueryProfiler::Get(context).IsEnabled());
    start.set_statement_timeout_seconds(GetStatementTimeoutSeconds(context));
    const auto statement_age =
        std::chrono::steady_clock::now() - ConnectionState::Get(context)->GetStatementStartTime();
    start.set_statement_age_seconds(std::chrono::duration<double>(statement_age).count());
    start.set_local_consumer(fragment.local_reason);
    return start;
}

std::function<bool()> MakeInterruptCheck(duckdb::ClientContext& context) {
    return [&context, state = ConnectionState::Get(context)] {
        return context.interrupted || state->IsStatementAbandoned();
    };
}

void ThrowRawDownloadError(const RemoteFragment& fragment, const RawDownload& download) {
    throw Error(
        ErrorCode::kDownloadLimitExceeded,
        "the statement would download over {} bytes of function arguments or raw rows for {} to filter or aggregate, "
        "because {:.200}; filter or aggregate those rows first in a subquery without client-only functions, or "
        "permit the download with SET splitplan_max_download_bytes = 1_000_000_000, up to the cluster's "
        "max_download_bytes",
        kMaxRawDownloadBytes, download.reducer_name, fragment.local_reason);
}

RemoteResult::RemoteResult(duckdb::ClientContext& context, const RemoteFragment& fragment,
                           duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads)
    : context_(context),
      fragment_(fragment),
      plan_(plan),
      uploads_(uploads),
      limited_download_(FindLimitedDownload(context, fragment, plan)),
      query_(RemoteCatalog::Get(context, fragment.catalog_name).GetSession(),
             DescribeRemoteQuery(context, fragment, plan, uploads), SelectUsedUploads(plan, uploads),
             ConnectionState::Get(context)->GetReceiverThreads(), MakeInterruptCheck(context)) {
    chunk_.Initialize(context, plan.types);
    CatalogTraffic::Get(context)->MoveCounts(catalog_statistics_);
}

duckdb::DataChunk* RemoteResult::ReadChunk(const std::function<void()>& on_ready) {
    while (!decoder_ || !decoder_->ReadChunk(chunk_)) {
        decoder_.reset();
        if (on_ready && !query_.PollBatch(on_ready)) {
            chunk_.Reset();
            return &chunk_;
        }
        auto batch = TakeBatch();
        if (!batch) {
            return nullptr;
        }
        batch_ = std::move(*batch);
        decoder_.emplace(plan_.types, batch_);
    }
    return &chunk_;
}

std::optional<std::string> RemoteResult::TakeBatch() {
    auto batch = ReadBatch();
    if (!batch) {
        query_.CheckRowCount(row_count_);
        return std::nullopt;
    }
    if (limited_download_ != nullptr && byte_count_ > kMaxRawDownloadBytes && limited_download_->feeds_limit) {
        ThrowRawDownloadError(fragment_, *limited_download_);
    }
    byte_count_ += batch->size();
    // kMaxRawDownloadBytes applies to this call, and not to the statement.
    const uint64_t max_bytes = query_.GetMaxDownloadBytes();
    CountDownloadedBytes(context_, batch->size(),
                         limited_download_ != nullptr && max_bytes == kMaxRawDownloadBytes ? 0 : max_bytes);
    row_count_ += ReadBatchRowCount(*batch);
    return batch;
}

QueryStatistics RemoteResult::GetStatistics() const {
    QueryStatistics statistics = catalog_statistics_;
    statistics.AddCall(query_.GetStatistics());
    statistics.rows_downloaded = row_count_;
    return statistics;
}

std::optional<std::string> RemoteResult::ReadBatch() {
    try {
        return query_.ReadBatch();
    } catch (const Error& error) {
        if (error.GetCode() == ErrorCode::kDownloadLimitExceeded && limited_download_ != nullptr &&
            !limited_download_->feeds_limit &&
            absl::StrContains(error.GetMessage(), std::format("max_download_bytes={}", kMaxRawDownloadBytes))) {
            ThrowRawDownloadError(fragment_, *limited_download_);
        }
        const bool is_outdated =
            error.GetCode() == ErrorCode::kSchemaChanged || error.GetCode() == ErrorCode::kTableNotFound;
        if (!is_outdated || row_count_ > 0 || !TryRebindScans(context_, fragment_, plan_)) {
            throw;
        }
    }
    CatalogTraffic::Get(context_)->MoveCounts(catalog_statistics_);
    query_.ReplacePlan(SerializeRemotePlan(plan_, uploads_));
    return query_.ReadBatch();
}

}  // namespace splitplan
