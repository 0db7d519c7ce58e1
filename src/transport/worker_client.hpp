// The caller's end of the stream to one worker.
#pragma once

#include "proto/task.pb.h"
#include "proto/worker_stream.pb.h"
#include "rpc/channel.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {

/// Multiplexes calls on one stream, which the first call opens and the first call after a failure replaces. The stream
/// has its own connection, so it never queues behind fetched data. No method blocks. Thread-safe.
class WorkerClient {
public:
    /// Receives the replies of a call in order, and must not block. The failure of the stream is a last reply too.
    using ReplyHandler = std::function<void(proto::WorkerReply reply)>;
    using CompletionHandler = std::function<void(bool is_ok)>;

    WorkerClient(ChannelPool& channels, const std::string& address);
    WorkerClient(const WorkerClient&) = delete;
    WorkerClient& operator=(const WorkerClient&) = delete;
    /// The stream stays open until its calls have ended.
    ~WorkerClient();

    [[nodiscard]] bool IsConnected() const;

    /// Returns the call_id. Without `handle_reply`, the worker sends no reply. It cancels the call at `deadline`.
    /// Throws LIMIT_EXCEEDED if `request` does not fit in a message.
    uint64_t StartCall(proto::WorkerCall::Method method, const google::protobuf::Message& request,
                       ReplyHandler handle_reply, SchedulerTime deadline = SchedulerTime::max());
    /// A reply that has already arrived can still reach the call's handler.
    void CancelCall(uint64_t call_id);

    /// After a failure, the units expire on the worker.
    void ReleaseQueries(const proto::ReleaseQueriesRequest& request);
    void WarmCache(const proto::WarmCacheRequest& request, CompletionHandler on_done = nullptr);

private:
    class Stream;

    std::shared_ptr<Stream> GetStream();

    std::shared_ptr<grpc::Channel> channel_;
    Mutex mutex_;
    std::shared_ptr<Stream> stream_ ABSL_GUARDED_BY(mutex_);
    std::atomic<uint64_t> last_call_id_ = 0;
};

/// Returns OK unless `reply` is the last of a failed call.
grpc::Status GetCallStatus(const proto::WorkerReply& reply);

/// The ProbeFunction of a worker that has a client.
void ProbeWorker(const std::shared_ptr<WorkerStatus>& worker);

}  // namespace splitplan
