#include "transport/worker_client.hpp"

#include <absl/container/flat_hash_map.h>

#include "proto/worker_stream.grpc.pb.h"
#include "transport/message_queue.hpp"

namespace splitplan {

/// Owns itself until gRPC has ended the stream.
class WorkerClient::Stream final : public grpc::ClientBidiReactor<proto::WorkerCallBatch, proto::WorkerReplyBatch> {
public:
    explicit Stream(const std::shared_ptr<grpc::Channel>& channel) : stub_(channel) {}

    /// `first_call` is registered before the stream can fail, so that it receives the stream's status.
    static std::shared_ptr<Stream> OpenStream(const std::shared_ptr<grpc::Channel>& channel,
                                              proto::WorkerCall& first_call, ReplyHandler& handle_reply) {
        auto stream = std::make_shared<Stream>(channel);
        stream->self_ = stream;
        stream->stub_.async()->ServeCalls(&stream->context_, stream.get());
        stream->AddHold();  // Other threads start writes until a read fails.
        stream->TryAddCall(first_call, handle_reply);
        stream->StartRead(&stream->replies_);
        stream->StartCall();
        return stream;
    }

    /// Moves from its arguments, unless it returns false because the stream has ended.
    bool TryAddCall(proto::WorkerCall& call, ReplyHandler& handle_reply) {
        {
            const MutexLock lock(mutex_);
            if (has_ended_) {
                return false;
            }
            if (handle_reply) {
                handlers_[call.call_id()] = std::make_shared<ReplyHandler>(std::move(handle_reply));
            }
            const bool is_probe = call.method() == proto::WorkerCall::PROBE;
            queue_.AddMessage(std::move(call), is_probe);
        }
        WriteMessages();
        return true;
    }

    void CancelCall(uint64_t call_id) {
        // The handler can own the last reference to the client, whose destructor takes the lock.
        if (const auto handler = FindHandler(call_id, /*should_remove=*/true)) {
            proto::WorkerCall cancellation;
            cancellation.set_call_id(call_id);
            cancellation.set_method(proto::WorkerCall::CANCEL);
            ReplyHandler no_handler;
            TryAddCall(cancellation, no_handler);
        }
    }

    void CloseWhenIdle() {
        {
            const MutexLock lock(mutex_);
            should_close_ = true;
        }
        WriteMessages();
    }

private:
    using HandlerMap = absl::flat_hash_map<uint64_t, std::shared_ptr<ReplyHandler>>;

    /// StartWrite makes a system call, so it runs without the lock, while other threads fill the next batch.
    void WriteMessages() {
        const proto::WorkerCallBatch* batch = nullptr;
        {
            const MutexLock lock(mutex_);
            if (!is_writable_) {
                return;
            }
            batch = queue_.TryStartWrite();
            if (should_close_ && queue_.IsIdle() && handlers_.empty()) {
                is_writable_ = false;
                StartWritesDone();
            }
        }
        if (batch != nullptr) {
            StartWrite(batch);
        }
    }

    void OnWriteDone(bool is_ok) override {
        bool has_ended = false;
        {
            const MutexLock lock(mutex_);
            queue_.FinishWrite();
            is_writable_ = is_writable_ && is_ok;
            has_ended = has_ended_;
        }
        if (has_ended) {
            RemoveHold();
        } else {
            WriteMessages();
        }
    }

    /// The hold ends here, or after the write that is running.
    void EndStream() {
        bool is_writing = false;
        {
            const MutexLock lock(mutex_);
            has_ended_ = true;
            is_writable_ = false;
            queue_.DiscardMessages();
            is_writing = !queue_.IsIdle();
        }
        if (!is_writing) {
            RemoveHold();
        }
    }

    void OnReadDone(bool is_ok) override {
        if (!is_ok) {
            EndStream();
            return;
        }
        for (proto::WorkerReply& reply : *replies_.mutable_messages()) {
            if (const auto handle_reply = FindHandler(reply.call_id(), reply.is_last())) {
                (*handle_reply)(std::move(reply));
            }
        }
        replies_ = proto::WorkerReplyBatch();
        StartRead(&replies_);
        WriteMessages();  // The last reply can let the stream close.
    }

    void OnDone(const grpc::Status& status) override {
        const std::shared_ptr<Stream> self = std::move(self_);
        HandlerMap handlers;
        {
            const MutexLock lock(mutex_);
            handlers.swap(handlers_);
        }
        proto::WorkerReply reply;
        reply.set_is_last(true);
        // A worker ends the stream with OK only after the last reply of every call that it has started.
        reply.set_is_refused(status.ok());
        reply.set_status_code(status.ok() ? grpc::StatusCode::UNAVAILABLE : status.error_code());
        reply.set_status_message(status.ok() ? "the worker has stopped" : status.error_message());
        for (const auto& [call_id, handle_reply] : handlers) {
            (*handle_reply)(reply);
        }
    }

    /// Returns nullptr for a call that has ended.
    std::shared_ptr<ReplyHandler> FindHandler(uint64_t call_id, bool should_remove) {
        const MutexLock lock(mutex_);
        const auto entry = handlers_.find(call_id);
        if (entry == handlers_.end()) {
            return nullptr;
        }
        auto handler = entry->second;
        if (should_remove) {
            handlers_.erase(entry);
        }
        return handler;
    }

    proto::WorkerService::Stub stub_;
    grpc::ClientContext context_;
    std::shared_ptr<Stream> self_;
    proto::WorkerReplyBatch replies_;
    Mutex mutex_;
    MessageQueue<proto::WorkerCallBatch, proto::WorkerCall> queue_ ABSL_GUARDED_BY(mutex_);
    HandlerMap handlers_ ABSL_GUARDED_BY(mutex_);  ///< By call_id.
    bool is_writable_ ABSL_GUARDED_BY(mutex_) = true;
    bool should_close_ ABSL_GUARDED_BY(mutex_) = false;
    bool has_ended_ ABSL_GUARDED_BY(mutex_) = false;
};

WorkerClient::WorkerClient(ChannelPool& channels, const std::string& address)
    : channel_(channels.GetStreamChannel(address)) {}

WorkerClient::~WorkerClient() {
    if (stream_) {
        stream_->CloseWhenIdle();
    }
}

bool WorkerClient::IsConnected() const { return channel_->GetState(false) == GRPC_CHANNEL_READY; }

uint64_t WorkerClient::StartCall(proto::WorkerCall::Method method, const google::protobuf::Message& request,
                                 ReplyHandler handle_reply, SchedulerTime deadline) {
    proto::WorkerCall call;
    call.set_method(method);
    call.set_request(SerializeStreamPayload(request));
    call.set_is_one_way(!handle_reply);
    if (deadline != SchedulerTime::max()) {
        const auto timeout = std::max(deadline - SchedulerClock::now(), SchedulerDuration());
        call.set_timeout_milliseconds(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    }
    const uint64_t call_id = ++last_call_id_;
    call.set_call_id(call_id);
    if (const auto stream = GetStream(); stream && stream->TryAddCall(call, handle_reply)) {
        return call_id;
    }
    const MutexLock lock(mutex_);
    if (!stream_ || !stream_->TryAddCall(call, handle_reply)) {
        stream_ = Stream::OpenStream(channel_, call, handle_reply);
    }
    return call_id;
}

void WorkerClient::CancelCall(uint64_t call_id) {
    GetStream()->CancelCall(call_id);  // The calls of any earlier stream have ended.
}

std::shared_ptr<WorkerClient::Stream> WorkerClient::GetStream() {
    const MutexLock lock(mutex_);
    return stream_;
}

void WorkerClient::ReleaseQueries(const proto::ReleaseQueriesRequest& request) {
    StartCall(proto::WorkerCall::RELEASE_QUERIES, request, nullptr);
}

void WorkerClient::WarmCache(const proto::WarmCacheRequest& request, CompletionHandler on_done) {
    constexpr std::chrono::minutes kWarmingTimeout{5};
    ReplyHandler handle_reply;
    if (on_done) {
        handle_reply = [on_done = std::move(on_done)](const auto& reply) { on_done(GetCallStatus(reply).ok()); };
    }
    StartCall(proto::WorkerCall::WARM_CACHE, request, std::move(handle_reply), SchedulerClock::now() + kWarmingTimeout);
}

grpc::Status GetCallStatus(const proto::WorkerReply& reply) {
    return {static_cast<grpc::StatusCode>(reply.status_code()), reply.status_message()};
}

void ProbeWorker(const std::shared_ptr<WorkerStatus>& worker) {
    const auto now = SchedulerClock::now();
    if (!worker->TryStartProbe(worker->GetClient().IsConnected(), now)) {
        return;
    }
    proto::ProbeWorkerRequest request;
    auto callee = worker->GetProbingRelay();
    if (callee && callee != worker && callee->IsResponsive(now)) {
        request.set_forward_address(worker->GetDescription().address);
    } else {
        callee = worker;
    }
    // Without a deadline, a paused worker becomes responsive as soon as it resumes and answers the pending probe.
    callee->GetClient().StartCall(proto::WorkerCall::PROBE, request, [worker, callee, now](const auto& reply) {
        if (reply.is_clean_process()) {
            callee->RecordCleanProcess(now);
        }
        worker->FinishProbe(GetCallStatus(reply).ok(), callee->GetClient().IsConnected(), SchedulerClock::now());
    });
}

}  // namespace splitplan
