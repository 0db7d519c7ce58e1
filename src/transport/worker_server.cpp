#include "transport/worker_server.hpp"

#include <absl/container/flat_hash_map.h>

#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "transport/message_queue.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kDeadlineCheckInterval{200};

std::string_view GetMethodLabel(proto::WorkerCall::Method method) {
    static constexpr std::array<std::string_view, proto::WorkerCall::Method_ARRAYSIZE> kLabels = {
        "Cancel", "RunTasks", "RelayTasks", "ReleaseQueries", "WarmCache", "Probe"};
    return proto::WorkerCall::Method_IsValid(method) ? kLabels.at(method) : "Unknown";
}

proto::WorkerReply MakeLastReply(const grpc::Status& status) {
    proto::WorkerReply reply;
    reply.set_is_last(true);
    reply.set_status_code(status.error_code());
    reply.set_status_message(status.error_message());
    return reply;
}

template <typename Request>
Request ParseCallRequest(const proto::WorkerCall& message) {
    Request request;
    if (!request.ParseFromString(message.request())) {
        throw Error(ErrorCode::kInvalidArgument, "the worker cannot parse the request of method={}",
                    GetMethodLabel(message.method()));
    }
    return request;
}

}  // namespace

/// Ends once it has no call, and either the caller has closed it or the server is draining.
class IncomingStream final : public grpc::ServerBidiReactor<proto::WorkerCallBatch, proto::WorkerReplyBatch>,
                             public std::enable_shared_from_this<IncomingStream> {
public:
    explicit IncomingStream(WorkerServer& server) : server_(server) {}

    /// Ends the stream at once unless `authentication_status` is OK.
    void OpenStream(const grpc::Status& authentication_status) {
        const MutexLock lock(mutex_);
        if (!authentication_status.ok() && !std::exchange(is_finished_, true)) {
            Finish(authentication_status);
        }
        ReadCalls();
    }

    /// Discards `replies` if the call has ended.
    void SendReplies(uint64_t call_id, std::span<proto::WorkerReply> replies) {
        const MutexLock lock(mutex_);
        CallState& call = calls_.at(call_id);
        if (call.has_ended) {
            return;
        }
        for (proto::WorkerReply& reply : replies) {
            QueueReply(call_id, call, std::move(reply));
        }
        WriteReplies();
    }

    void CancelCall(uint64_t call_id) {
        std::stop_source stop_source(std::nostopstate);
        {
            const MutexLock lock(mutex_);
            if (const auto entry = calls_.find(call_id); entry != calls_.end()) {
                entry->second.has_ended = true;
                stop_source = entry->second.stop_source;
            }
        }
        stop_source.request_stop();
    }

    void RemoveCall(uint64_t call_id) {
        const MutexLock lock(mutex_);
        calls_.erase(call_id);
        WriteReplies();
    }

    void FinishIfIdle() {
        const MutexLock lock(mutex_);
        WriteReplies();
    }

    /// Fails and stops the calls whose deadline is at or before `time`.
    void ExpireCalls(SchedulerTime time) {
        std::vector<std::stop_source> stop_sources;
        {
            const MutexLock lock(mutex_);
            for (auto& [call_id, call] : calls_) {
                if (call.deadline <= time && !call.has_ended) {
                    QueueReply(call_id, call,
                               MakeLastReply({grpc::StatusCode::DEADLINE_EXCEEDED, "Deadline Exceeded"}));
                    stop_sources.push_back(call.stop_source);
                }
            }
            WriteReplies();
        }
        for (std::stop_source& stop_source : stop_sources) {
            stop_source.request_stop();
        }
    }

private:
    struct CallState {
        std::stop_source stop_source;
        SchedulerTime deadline = SchedulerTime::max();
        bool is_one_way = false;
        bool is_probe = false;
        bool has_ended = false;  ///< The caller expects no further reply.
    };

    void OnReadDone(bool is_ok) override {
        if (!is_ok) {
            CloseStream();
            return;
        }
        for (const proto::WorkerCall& message : calls_batch_.messages()) {
            if (message.method() == proto::WorkerCall::CANCEL) {
                CancelCall(message.call_id());
            } else if (const auto stop_token = TryAddCall(message)) {
                const auto call = std::make_shared<IncomingCall>(shared_from_this(), message.call_id(),
                                                                 message.method(), *stop_token);
                call->RunStep([&] { server_.DispatchCall(call, message); });
            }
        }
        calls_batch_ = proto::WorkerCallBatch();
        const MutexLock lock(mutex_);
        ReadCalls();
    }

    void OnWriteDone(bool /*is_ok*/) override {
        const MutexLock lock(mutex_);
        queue_.FinishWrite();  // After a failure, the pending read fails too.
        WriteReplies();
    }

    void OnDone() override { server_.RemoveStream(shared_from_this()); }

    void CloseStream() {
        {
            const MutexLock lock(mutex_);
            is_closed_ = true;
            queue_.DiscardMessages();
        }
        ExpireCalls(SchedulerTime::max());
    }

    /// Returns the stop token of the new call, or nullopt if it is refused.
    std::optional<std::stop_token> TryAddCall(const proto::WorkerCall& message) {
        CallState call{.is_one_way = message.is_one_way(), .is_probe = message.method() == proto::WorkerCall::PROBE};
        if (message.has_timeout_milliseconds()) {
            call.deadline = SchedulerClock::now() + std::chrono::milliseconds(message.timeout_milliseconds());
        }
        const MutexLock lock(mutex_);
        if (server_.is_draining_) {
            proto::WorkerReply reply = MakeLastReply({grpc::StatusCode::UNAVAILABLE, "the worker is draining"});
            reply.set_is_refused(true);
            QueueReply(message.call_id(), call, std::move(reply));
            WriteReplies();
            return std::nullopt;
        }
        const auto [entry, is_new] = calls_.emplace(message.call_id(), std::move(call));
        return is_new ? std::optional(entry->second.stop_source.get_token()) : std::nullopt;
    }

    void QueueReply(uint64_t call_id, CallState& call, proto::WorkerReply reply) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        call.has_ended = reply.is_last();
        if (!call.is_one_way && !is_closed_) {
            reply.set_call_id(call_id);
            reply.set_is_clean_process(!server_.is_crash_restart_);
            queue_.AddMessage(std::move(reply), call.is_probe);
        }
    }

    void ReadCalls() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        if (!is_finished_) {
            StartRead(&calls_batch_);
        }
    }

    void WriteReplies() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        if (is_finished_) {
            return;
        }
        if (const proto::WorkerReplyBatch* batch = queue_.TryStartWrite()) {
            StartWrite(batch);
        } else if (calls_.empty() && queue_.IsIdle() && (is_closed_ || server_.is_draining_)) {
            is_finished_ = true;
            // OK tells the caller that its unanswered calls never started.
            Finish(is_closed_ ? grpc::Status::CANCELLED : grpc::Status::OK);
        }
    }

    WorkerServer& server_;
    proto::WorkerCallBatch calls_batch_;
    Mutex mutex_;
    MessageQueue<proto::WorkerReplyBatch, proto::WorkerReply> queue_ ABSL_GUARDED_BY(mutex_);
    absl::flat_hash_map<uint64_t, CallState> calls_ ABSL_GUARDED_BY(mutex_);  ///< Of each IncomingCall, by call_id.
    bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;                          ///< A read has failed.
    bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
};

IncomingCall::IncomingCall(std::shared_ptr<IncomingStream> stream, uint64_t call_id, proto::WorkerCall::Method method,
                           std::stop_token stop_token)
    : stream_(std::move(stream)),
      call_id_(call_id),
      stop_token_(std::move(stop_token)),
      metrics_(GetMethodLabel(method)) {}

IncomingCall::~IncomingCall() {
    FinishCall(grpc::Status::OK);
    stream_->RemoveCall(call_id_);
}

void IncomingCall::SendResults(std::span<const proto::TaskResult> results, bool is_last) {
    RunStep([&] {
        std::vector<proto::WorkerReply> replies(std::max<size_t>(results.size(), is_last ? 1 : 0));
        for (size_t index = 0; index < results.size(); ++index) {
            replies[index].set_response(SerializeStreamPayload(results[index]));
        }
        if (is_last) {
            replies.back().set_is_last(true);
            RecordResult(grpc::Status::OK);
        }
        stream_->SendReplies(call_id_, replies);
    });
}

void IncomingCall::FinishCall(const grpc::Status& status) {
    RecordResult(status);
    proto::WorkerReply reply = MakeLastReply(status);
    stream_->SendReplies(call_id_, {&reply, 1});
    if (!status.ok()) {
        stream_->CancelCall(
            call_id_);  // The caller cannot cancel a call that has ended, so its other tasks would run on.
    }
}

void IncomingCall::RunStep(const std::function<void()>& step) {
    if (const grpc::Status status = HandleCall(step); !status.ok()) {
        FinishCall(status);
    }
}

void IncomingCall::RecordResult(const grpc::Status& status) {
    if (!has_result_.exchange(true)) {
        metrics_.RecordResult(status);
    }
}

WorkerServer::WorkerServer(proto::SecurityConfig security, bool is_crash_restart)
    : security_(std::move(security)),
      is_crash_restart_(is_crash_restart),
      deadline_task_("call deadlines", kDeadlineCheckInterval, [this] {
          for (const auto& stream : ListStreams()) {
              stream->ExpireCalls(SchedulerClock::now());
          }
      }) {}

void WorkerServer::DrainStreams() {
    is_draining_ = true;
    for (const auto& stream : ListStreams()) {
        stream->FinishIfIdle();
    }
}

grpc::ServerBidiReactor<proto::WorkerCallBatch, proto::WorkerReplyBatch>* WorkerServer::ServeCalls(
    grpc::CallbackServerContext* context) {
    const auto stream = std::make_shared<IncomingStream>(*this);
    stream->OpenStream(HandleCall([&] { AuthenticateNode(*context, security_); }));
    const MutexLock lock(mutex_);
    streams_.insert(stream);  // gRPC starts no reaction until this method returns.
    return stream.get();
}

void WorkerServer::DispatchCall(const CallPointer& call, const proto::WorkerCall& message) {
    switch (message.method()) {
        case proto::WorkerCall::RUN_TASKS:
            RunTasks(call, ParseCallRequest<proto::RunTasksRequest>(message));
            return;
        case proto::WorkerCall::RELAY_TASKS:
            RelayTasks(call, ParseCallRequest<proto::RunTasksRequest>(message));
            return;
        case proto::WorkerCall::RELEASE_QUERIES:
            ReleaseQueries(call, ParseCallRequest<proto::ReleaseQueriesRequest>(message));
            return;
        case proto::WorkerCall::WARM_CACHE:
            WarmCache(call, ParseCallRequest<proto::WarmCacheRequest>(message));
            return;
        case proto::WorkerCall::PROBE:
            AnswerProbe(call, ParseCallRequest<proto::ProbeWorkerRequest>(message));
            return;
        default:
            throw Error(ErrorCode::kVersionMismatch, "the worker lacks method={}; run one release on all nodes",
                        static_cast<int>(message.method()));
    }
}

std::set<std::shared_ptr<IncomingStream>> WorkerServer::ListStreams() {
    const MutexLock lock(mutex_);
    return streams_;
}

void WorkerServer::RemoveStream(const std::shared_ptr<IncomingStream>& stream) {
    const MutexLock lock(mutex_);
    streams_.erase(stream);
}

}  // namespace splitplan
