#include "coordinator/scheduler/task_calls.hpp"

#include <algorithm>
#include <map>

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

/// Has exactly one pending operation, whose completion queue tag is the call's address.
struct TaskCalls::Call {
    enum class Operation : uint8_t { kStart, kRead, kFinish };

    std::shared_ptr<WorkerClient> worker;
    uint32_t stage_id = 0;
    bool was_connected = false;
    std::map<uint32_t, uint32_t> unfinished_task_indexes;  ///< By attempt_id.
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReader<proto::TaskResult>> reader;
    Operation pending_operation = Operation::kStart;
    proto::TaskResult result;
    grpc::Status status;
};

TaskCalls::TaskCalls(std::string query_id) : query_id_(std::move(query_id)) {}

TaskCalls::~TaskCalls() {
    while (!calls_by_attempt_id_.empty()) {
        AbandonAttempt(calls_by_attempt_id_.begin()->first);
    }
    for (const auto& [tag, call] : calls_) {
        call->context.TryCancel();
    }
    void* tag = nullptr;
    bool is_ok = false;
    while (!calls_.empty() && completion_queue_.Next(&tag, &is_ok)) {
        AdvanceCall(*static_cast<Call*>(tag), is_ok);
    }
    for (const auto& worker : retaining_workers_) {
        worker->ReleaseQuery(query_id_);
    }
}

void TaskCalls::StartCall(const std::shared_ptr<WorkerClient>& worker, const proto::RunTasksRequest& request) {
    auto owned_call = std::make_unique<Call>();
    Call* call = owned_call.get();
    calls_.emplace(call, std::move(owned_call));
    call->worker = worker;
    call->stage_id = request.stage().stage_id();
    call->was_connected = worker->IsConnected();
    for (const proto::Task& task : request.tasks()) {
        call->unfinished_task_indexes.emplace(task.attempt_id(), task.task_index());
        calls_by_attempt_id_.emplace(task.attempt_id(), call);
    }
    call->reader = worker->GetStub().AsyncRunTasks(&call->context, request, &completion_queue_, call);
}

void TaskCalls::AbandonAttempt(uint32_t attempt_id) {
    const auto entry = calls_by_attempt_id_.extract(attempt_id);
    if (entry.empty()) {
        return;
    }
    Call& call = *entry.mapped();
    retaining_workers_.insert(call.worker);
    call.unfinished_task_indexes.erase(attempt_id);
    if (call.unfinished_task_indexes.empty()) {
        call.context.TryCancel();
    }
}

std::vector<TaskOutcome> TaskCalls::WaitForOutcomes(std::chrono::milliseconds timeout) {
    const gpr_timespec deadline =
        gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_millis(timeout.count(), GPR_TIMESPAN));
    std::vector<TaskOutcome> outcomes;
    void* tag = nullptr;
    bool is_ok = false;
    while (completion_queue_.AsyncNext(&tag, &is_ok, outcomes.empty() ? deadline : gpr_inf_past(GPR_CLOCK_MONOTONIC)) ==
           grpc::CompletionQueue::GOT_EVENT) {
        Call& call = *static_cast<Call*>(tag);
        if (call.pending_operation == Call::Operation::kFinish) {
            FailUnfinishedTasks(call, outcomes);
        } else if (call.pending_operation == Call::Operation::kRead && is_ok) {
            AcceptResult(call, outcomes);
        }
        AdvanceCall(call, is_ok);
    }
    return outcomes;
}

void TaskCalls::AdvanceCall(Call& call, bool is_ok) {
    if (call.pending_operation == Call::Operation::kFinish) {
        calls_.erase(&call);
    } else if (is_ok) {
        call.pending_operation = Call::Operation::kRead;
        call.reader->Read(&call.result, &call);
    } else {
        call.pending_operation = Call::Operation::kFinish;
        call.reader->Finish(&call.status, &call);
    }
}

void TaskCalls::AcceptResult(Call& call, std::vector<TaskOutcome>& outcomes) {
    if (call.unfinished_task_indexes.erase(call.result.attempt_id()) == 0) {
        return;
    }
    calls_by_attempt_id_.erase(call.result.attempt_id());
    if (std::ranges::any_of(call.result.units(), [](const auto& unit) { return !unit.worker_address().empty(); })) {
        retaining_workers_.insert(call.worker);
    }
    TaskOutcome outcome{.stage_id = call.stage_id, .worker = call.worker, .result = std::move(call.result)};
    if (const std::string& text = outcome.result.error(); !text.empty()) {
        outcome.error = Error::Parse(text).value_or(Error(ErrorCode::kInternal, "{}", text));
    }
    outcomes.push_back(std::move(outcome));
}

void TaskCalls::FailUnfinishedTasks(Call& call, std::vector<TaskOutcome>& outcomes) {
    for (const auto& [attempt_id, task_index] : call.unfinished_task_indexes) {
        calls_by_attempt_id_.erase(attempt_id);
        const bool is_transport_failure = call.status.error_code() == grpc::StatusCode::UNAVAILABLE &&
                                          !Error::Parse(call.status.error_message()).has_value();
        if (is_transport_failure) {
            call.worker->MarkUnresponsive();
        }
        TaskOutcome outcome{.stage_id = call.stage_id,
                            .worker = call.worker,
                            .error = ConvertCallStatus(call.status, call.worker->GetDescription().name),
                            .is_connection_lost = is_transport_failure && call.was_connected};
        outcome.result.set_task_index(task_index);
        outcome.result.set_attempt_id(attempt_id);
        outcomes.push_back(std::move(outcome));
    }
}

}  // namespace splitplan
