// The worker's end of the streams from coordinators and relays.
#pragma once

#include <set>
#include <span>

#include "base/mutex.hpp"
#include "base/periodic_task.hpp"
#include "proto/config.pb.h"
#include "proto/task.pb.h"
#include "proto/worker_stream.grpc.pb.h"
#include "rpc/call_metrics.hpp"

namespace splitplan {

class IncomingStream;

/// One call on a stream. Its destruction ends the call with OK unless it has ended, and the stream outlives it, so the
/// shutdown of the gRPC server waits for every owner. No method blocks. Thread-safe.
class IncomingCall {
public:
    IncomingCall(std::shared_ptr<IncomingStream> stream, uint64_t call_id, proto::WorkerCall::Method method,
                 std::stop_token stop_token);
    IncomingCall(const IncomingCall&) = delete;
    IncomingCall& operator=(const IncomingCall&) = delete;
    ~IncomingCall();

    /// A stop is requested when the caller cancels the call, its deadline passes or the stream breaks.
    [[nodiscard]] const std::stop_token& GetStopToken() const { return stop_token_; }
    /// The results share a write. `is_last` ends the call with OK. Does nothing once the call has ended.
    void SendResults(std::span<const proto::TaskResult> results, bool is_last);
    /// Does nothing once the call has ended.
    void FinishCall(const grpc::Status& status);
    /// Ends the call with the error that `step` throws, if any.
    void RunStep(const std::function<void()>& step);

private:
    void RecordResult(const grpc::Status& status);

    std::shared_ptr<IncomingStream> stream_;
    uint64_t call_id_;
    std::stop_token stop_token_;
    CallMetrics metrics_;
    std::atomic<bool> has_result_ = false;
};

/// Accepts the streams of other nodes and passes their calls to a subclass. Must outlive its gRPC server. Thread-safe.
class WorkerServer : public proto::WorkerService::CallbackService {
public:
    using CallPointer = std::shared_ptr<IncomingCall>;

    WorkerServer(proto::SecurityConfig security, bool is_crash_restart);

    /// Refuses further calls, and ends each stream once its calls have ended. The graceful shutdown of the gRPC server
    /// would otherwise wait for idle streams.
    void DrainStreams();

protected:
    // The calls of one stream arrive in order on one of gRPC's threads, so these methods must not block. An exception
    // fails the call.
    virtual void RunTasks(const CallPointer& call, proto::RunTasksRequest request) = 0;
    virtual void RelayTasks(const CallPointer& call, proto::RunTasksRequest request) = 0;
    virtual void ReleaseQueries(const CallPointer& call, proto::ReleaseQueriesRequest request) = 0;
    virtual void WarmCache(const CallPointer& call, proto::WarmCacheRequest request) = 0;
    virtual void AnswerProbe(const CallPointer& call, const proto::ProbeWorkerRequest& request) = 0;

private:
    friend class IncomingStream;

    grpc::ServerBidiReactor<proto::WorkerCallBatch, proto::WorkerReplyBatch>* ServeCalls(
        grpc::CallbackServerContext* context) override;
    void DispatchCall(const CallPointer& call, const proto::WorkerCall& message);
    std::set<std::shared_ptr<IncomingStream>> ListStreams();
    void RemoveStream(const std::shared_ptr<IncomingStream>& stream);

    const proto::SecurityConfig security_;
    const bool is_crash_restart_;
    std::atomic<bool> is_draining_ = false;
    Mutex mutex_;
    std::set<std::shared_ptr<IncomingStream>> streams_ ABSL_GUARDED_BY(mutex_);
    PeriodicTask deadline_task_;
};

}  // namespace splitplan
