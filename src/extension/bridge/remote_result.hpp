// The rows of one remote plan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <optional>

#include "bridge/batch_codec.hpp"
#include "extension/client/remote_query.hpp"
#include "placement/remote_fragment.hpp"

namespace splitplan {

/// The limit of raw rows while splitplan_max_download_bytes is 0.
inline constexpr uint64_t kMaxRawDownloadBytes = 1 << 20;

/// These return the arguments of a RemoteQuery. The parameters are those of RemoteResult.
proto::StartQuery DescribeRemoteQuery(duckdb::ClientContext& context, const RemoteFragment& fragment,
                                      duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads);
std::map<uint32_t, SharedUpload> SelectUsedUploads(duckdb::LogicalOperator& plan,
                                                   const std::vector<SharedUpload>& uploads);
std::function<bool()> MakeInterruptCheck(duckdb::ClientContext& context);

[[noreturn]] void ThrowRawDownloadError(const RemoteFragment& fragment, const RawDownload& download);

/// Runs a plan on the snapshot of the client's transaction. Nothing is sent before the first ReadChunk, and destruction
/// cancels the remote work. Not thread-safe.
class RemoteResult {
public:
    /// `plan` is that of `fragment` or derived from it, and both must outlive the result. `uploads` is indexed by
    /// input_id; only those that `plan` reads are sent.
    RemoteResult(duckdb::ClientContext& context, const RemoteFragment& fragment, duckdb::LogicalOperator& plan,
                 const std::vector<SharedUpload>& uploads);

    /// Returns nullptr at the end of the result. The chunk is valid until the next call. If `on_ready` is set and no
    /// rows have arrived, the chunk is empty and another thread calls `on_ready` later; otherwise the call blocks.
    duckdb::DataChunk* ReadChunk(const std::function<void()>& on_ready);
    // A caller that decodes the batches itself uses these instead of ReadChunk. See RemoteQuery.
    bool PollBatch(std::function<void()> on_ready) { return query_.PollBatch(std::move(on_ready)); }
    std::optional<std::string> TakeBatch();
    [[nodiscard]] const duckdb::vector<duckdb::LogicalType>& GetTypes() const { return plan_.types; }

    void Cancel() { query_.Cancel(); }
    [[nodiscard]] QueryStatistics GetStatistics() const;
    /// Returns the size of the batches before that of the last chunk.
    [[nodiscard]] uint64_t GetDecodedByteCount() const { return byte_count_ - batch_.size(); }
    /// Thread-safe.
    [[nodiscard]] uint32_t GetProgressPercent() const { return query_.GetProgressPercent(); }

private:
    std::optional<std::string> ReadBatch();

    duckdb::ClientContext& context_;
    const RemoteFragment& fragment_;
    duckdb::LogicalOperator& plan_;
    std::vector<SharedUpload> uploads_;
    const RawDownload* limited_download_;  ///< Null unless the default limit of raw rows applies.
    RemoteQuery query_;
    std::string batch_;
    std::optional<BatchDecoder> decoder_;
    duckdb::DataChunk chunk_;
    uint64_t row_count_ = 0;
    uint64_t byte_count_ = 0;
    QueryStatistics catalog_statistics_;  ///< Of the calls that bound the statement and pinned its snapshot.
};

}  // namespace splitplan
