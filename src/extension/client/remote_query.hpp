// The client side of the Execute protocol.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "extension/client/execute_stream.hpp"
#include "extension/client/pin_lease.hpp"
#include "extension/client/query_statistics.hpp"
#include "extension/client/receiver_threads.hpp"

namespace splitplan {

struct EncodedUpload {
    proto::Upload description;
    std::vector<std::string> batches;
};

using SharedUpload = std::shared_ptr<const EncodedUpload>;

/// Sends a plan and the uploads that the cluster lacks, and receives the result. If the coordinator fails, the query
/// restarts on another one, or resumes on the same snapshot if chunks have already been received. Not thread-safe.
class RemoteQuery {
public:
    /// Fills the session, query id and upload fields of `start`. `uploads` is keyed by input_id.
    RemoteQuery(std::shared_ptr<RemoteSession> session, proto::StartQuery start,
                std::map<uint32_t, SharedUpload> uploads, std::shared_ptr<ReceiverThreads> threads,
                std::function<bool()> is_interrupted);

    RemoteQuery(const RemoteQuery&) = delete;
    RemoteQuery& operator=(const RemoteQuery&) = delete;
    ~RemoteQuery() { Cancel(); }

    /// Returns true if ReadBatch would not block. Otherwise starts to receive, and another thread calls `on_ready` when
    /// that ends, possibly after the query has been destroyed.
    bool PollBatch(std::function<void()> on_ready);
    /// Returns nullopt once the result is complete.
    std::optional<std::string> ReadBatch();
    /// Returns the limit that the coordinator applied to the last batch, or 0 if it did not report one.
    [[nodiscard]] uint64_t GetMaxDownloadBytes() const { return chunk_.max_download_bytes(); }
    /// Throws INVALID_BATCH unless the complete result has `row_count` rows.
    void CheckRowCount(uint64_t row_count) const;
    /// Returns QuerySummary.write_result, once the result is complete.
    [[nodiscard]] const std::string& GetWriteResult() const { return write_result_; }
    /// Replaces the plan of a query that failed before its first batch. The next ReadBatch starts it again.
    void ReplacePlan(std::string plan) { start_.set_plan(std::move(plan)); }
    /// Ends the receiving that PollBatch started, if any.
    void Cancel();
    /// Must not be called while the query is receiving.
    [[nodiscard]] const QueryStatistics& GetStatistics() const { return statistics_; }
    /// Thread-safe.
    [[nodiscard]] uint32_t GetProgressPercent() const { return progress_percent_; }

private:
    [[nodiscard]] bool IsInterrupted() const {
        return is_cancelled_ || threads_->IsStopping() || is_interrupted_() || HasTimedOut();
    }
    /// Returns true if the statement timeout has ended, and the coordinator, which enforces it too, does not answer.
    [[nodiscard]] bool HasTimedOut() const;
    /// A restarted query has the priority of a new one, so the long queries of a failed coordinator would together
    /// delay all short ones. Waits for a random part of the time for which the last call outlasted a short query.
    void WaitBeforeRestart() const;
    void StartCall(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint,
                   UploadQueue::Digests included_digests = {});
    bool SendRequest(const proto::ExecuteRequest& request);
    void SendUploads(const google::protobuf::RepeatedPtrField<std::string>& digests);
    /// Can replace the call with a new one.
    void SendMissingUploads(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint,
                            const google::protobuf::RepeatedPtrField<std::string>& digests);
    void ReceiveResponse(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint);
    /// Returns the chunk that `fragment` completes, if any.
    std::optional<proto::ResultChunk> AppendFragment(const proto::ChunkFragment& fragment);
    /// Starts a thread that cancels the open call, if any, on an interrupt while the caller is between two fetches.
    void WatchStream();
    /// Receives responses until one holds batches or the summary.
    void ReceiveWithFailover();

    std::shared_ptr<RemoteSession> session_;
    OwningProcess process_;
    std::shared_ptr<ClusterConnection> connection_;  ///< Null once the result is complete.
    proto::StartQuery start_;
    std::chrono::steady_clock::time_point creation_time_ = std::chrono::steady_clock::now();
    std::map<uint32_t, SharedUpload> uploads_;
    std::shared_ptr<ReceiverThreads> threads_;
    std::function<bool()> is_interrupted_;  ///< Called from both threads.
    InterruptFlag is_cancelled_ = false;
    std::atomic<uint32_t> progress_percent_ = 0;
    /// While it is pending, the receiving thread owns every other member.
    std::future<void> reception_;
    std::chrono::steady_clock::time_point reception_start_time_;
    std::shared_ptr<ExecuteStream> stream_;
    std::weak_ptr<ExecuteStream> watched_stream_;
    std::chrono::steady_clock::time_point call_start_time_;
    uint32_t sent_plan_count_ = 0;
    proto::Pin pin_;
    std::optional<PinLease> pin_lease_;  ///< For a pin that the coordinator retained for this query alone.
    proto::ResultChunk chunk_;
    std::string chunk_prefix_;  ///< The received fragments of the next chunk.
    int next_batch_index_ = 0;
    std::optional<uint64_t> result_row_count_;  ///< Set by the summary.
    std::string write_result_;
    QueryStatistics statistics_;
};

}  // namespace splitplan
