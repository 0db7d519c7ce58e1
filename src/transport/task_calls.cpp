#include "transport/task_calls.hpp"

#include <algorithm>
#include <condition_variable>

#include "base/error.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

Error ConvertCallStatus(const grpc::Status& status, const std::string& worker_name) {
    try {
        CheckStatus(status, worker_name);
    } catch (const Error& error) {
        return error;
    }
    return {ErrorCode::kUnavailable, "{} ended RunTasks without a result for every task", worker_name};
}

}  // namespace

/// Shared with the handlers of the calls, which can outlive the TaskCalls.
struct TaskCalls::ReplyQueue {
    using Entries = std::vector<std::pair<uint64_t, proto::WorkerReply>>;

    void AddReply(uint64_t call_index, proto::WorkerReply reply) {
        std::unique_lock lock(mutex);
        entries.emplace_back(call_index, std::move(reply));
        if (entries.size() > 1) {
            return;
        }
        if (on_reply) {
            on_reply();
        }
        lock.unlock();
        reply_queued.notify_one();
    }

    Entries WaitForReplies(SchedulerDuration timeout) {
        std::unique_lock lock(mutex);
        if (timeout > SchedulerDuration()) {
            reply_queued.wait_for(lock, timeout, [this] { return !entries.empty(); });
        }
        return std::exchange(entries, {});
    }

    std::mutex mutex;
    std::condition_variable reply_queued;
    Entries entries;
    std::function<void()> on_reply;
};

TaskCalls::TaskCalls(SchedulerTime deadline, std::function<void()> on_reply)
    : deadline_(deadline), replies_(std::make_shared<ReplyQueue>()) {
    replies_->on_reply = std::move(on_reply);
}

void TaskCalls::CancelCalls() const {
    for (const auto& [call_index, call] : calls_) {
        call.callee->GetClient().CancelCall(call.call_id);
    }
}

TaskCalls::~TaskCalls() {
    CancelCalls();
    const std::scoped_lock lock(replies_->mutex);
    replies_->on_reply = nullptr;
}

void TaskCalls::StartCall(const std::shared_ptr<WorkerStatus>& callee, const proto::RunTasksRequest& request) {
    const uint64_t call_index = next_call_index_++;
    Call call{.callee = callee, .was_connected = callee->GetClient().IsConnected()};
    // The callee's health is updated on arrival, because the consumer of the outcomes can be blocked for long.
    auto handle_reply = [replies = replies_, callee, call_index,
                         start_time = SchedulerClock::now()](proto::WorkerReply reply) {
        if (reply.has_response()) {
            const auto now = SchedulerClock::now();
            callee->RecordResponse(now - start_time, now);
        }
        if (reply.is_clean_process()) {
            callee->RecordCleanProcess(start_time);
        }
        replies->AddReply(call_index, std::move(reply));
    };
    const auto method =
        request.tasks(0).worker_address().empty() ? proto::WorkerCall::RUN_TASKS : proto::WorkerCall::RELAY_TASKS;
    call.call_id = callee->GetClient().StartCall(method, request, std::move(handle_reply), deadline_);
    const auto add_tasks = [&](const proto::RunTasksRequest& stage_request) {
        for (const proto::Task& task : stage_request.tasks()) {
            call.unfinished_tasks.emplace(task.attempt_id(), TaskId{.stage_id = stage_request.stage().stage_id(),
                                                                    .task_index = task.task_index()});
            call_indexes_.emplace(task.attempt_id(), call_index);
        }
    };
    add_tasks(request);
    std::ranges::for_each(request.chained_requests(), add_tasks);
    calls_.emplace(call_index, std::move(call));
}

void TaskCalls::AbandonAttempt(uint32_t attempt_id) {
    const auto entry = call_indexes_.extract(attempt_id);
    if (entry.empty()) {
        return;
    }
    Call& call = calls_.at(entry.mapped());
    call.unfinished_tasks.erase(attempt_id);
    if (call.unfinished_tasks.empty()) {
        call.callee->GetClient().CancelCall(call.call_id);
        calls_.erase(entry.mapped());
    }
}

std::vector<TaskOutcome> TaskCalls::WaitForOutcomes(SchedulerDuration timeout) {
    std::vector<TaskOutcome> outcomes;
    for (const auto& [call_index, reply] : replies_->WaitForReplies(timeout)) {
        const auto call = calls_.find(call_index);
        if (call == calls_.end()) {
            continue;
        }
        if (reply.has_response()) {
            AcceptResult(call->second, reply.response(), outcomes);
        }
        if (reply.is_last()) {
            FailUnfinishedTasks(call->second, reply, outcomes);
            calls_.erase(call);
        }
    }
    return outcomes;
}

void TaskCalls::AcceptResult(Call& call, const std::string& response, std::vector<TaskOutcome>& outcomes) {
    proto::TaskResult result;
    if (!result.ParseFromString(response)) {
        return;  // Its task fails when the call ends.
    }
    std::optional<uint32_t> stage_id;  // Set if the result covers an unfinished attempt.
    const auto accept_attempt = [&](uint32_t attempt_id) {
        if (const auto task = call.unfinished_tasks.find(attempt_id); task != call.unfinished_tasks.end()) {
            stage_id = task->second.stage_id;
            if (result.worker_state() != proto::TaskResult::STALLED) {
                call.unfinished_tasks.erase(task);
                call_indexes_.erase(attempt_id);
            }
        }
    };
    accept_attempt(result.attempt_id());
    std::ranges::for_each(result.merged_attempts(), accept_attempt, &proto::AttemptReference::attempt_id);
    if (stage_id) {
        outcomes.push_back({.stage_id = *stage_id, .callee = call.callee, .result = std::move(result)});
    }
}

void TaskCalls::FailUnfinishedTasks(const Call& call, const proto::WorkerReply& reply,
                                    std::vector<TaskOutcome>& outcomes) {
    const grpc::Status status = GetCallStatus(reply);
    for (const auto& [attempt_id, task] : call.unfinished_tasks) {
        call_indexes_.erase(attempt_id);
        proto::TaskResult result;
        result.set_task_index(task.task_index);
        result.set_attempt_id(attempt_id);
        result.set_error(ConvertCallStatus(status, call.callee->GetDescription().name).what());
        if (status.error_code() == grpc::StatusCode::UNAVAILABLE && !Error::Parse(status.error_message())) {
            call.callee->MarkUnresponsive(SchedulerClock::now());
            result.set_worker_state(call.was_connected && !reply.is_refused() ? proto::TaskResult::DISCONNECTED
                                                                              : proto::TaskResult::UNREACHABLE);
        }
        outcomes.push_back(
            {.stage_id = task.stage_id, .callee = call.callee, .result = std::move(result), .is_call_failure = true});
    }
}

void AddStatistics(const proto::ExecutionStatistics& addend, proto::ExecutionStatistics& sum) {
    const auto* descriptor = proto::ExecutionStatistics::GetDescriptor();
    const auto* reflection = proto::ExecutionStatistics::GetReflection();
    for (int index = 0; index < descriptor->field_count(); ++index) {
        const auto* field = descriptor->field(index);
        reflection->SetUInt64(&sum, field, reflection->GetUInt64(sum, field) + reflection->GetUInt64(addend, field));
    }
}

}  // namespace splitplan
