#include "transport/task_calls.hpp"

#include <algorithm>
#include <map>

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

/// Has exactly one pending operation, whose completion queue tag is the call's address.
struct TaskCalls::Call {
    enum class Operation : uint8_t { kStart, kRead, kFinish };

    std::shared_ptr<WorkerStatus> callee;
    SchedulerTime start_time = SchedulerClock::now();
    uint32_t stage_id = 0;
    bool was_connected = false;
    std::map<uint32_t, uint32_t> unfinished_task_indexes;  ///< By attempt_id.
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReader<proto::TaskResult>> reader;
    Operation pending_operation = Operation::kStart;
    proto::TaskResult result;
    grpc::Status status;
};

TaskCalls::TaskCalls(SchedulerTime deadline) : deadline_(deadline) {}

TaskCalls::~TaskCalls() {
    for (const auto& [tag, call] : calls_) {
        call->context.TryCancel();
    }
    void* tag = nullptr;
    bool is_ok = false;
    while (!calls_.empty() && completion_queue_.Next(&tag, &is_ok)) {
        AdvanceCall(*static_cast<Call*>(tag), is_ok);
    }
}

void TaskCalls::StartCall(const std::shared_ptr<WorkerStatus>& callee, const proto::RunTasksRequest& request) {
    auto owned_call = std::make_unique<Call>();
    Call* call = owned_call.get();
    calls_.emplace(call, std::move(owned_call));
    call->callee = callee;
    call->stage_id = request.stage().stage_id();
    call->was_connected = callee->GetClient().IsConnected();
    for (const proto::Task& task : request.tasks()) {
        call->unfinished_task_indexes.emplace(task.attempt_id(), task.task_index());
        calls_by_attempt_id_.emplace(task.attempt_id(), call);
    }
    if (deadline_ != SchedulerTime::max()) {
        call->context.set_deadline(
            gpr_time_from_nanos(std::chrono::nanoseconds(deadline_ - call->start_time).count(), GPR_TIMESPAN));
    }
    auto& stub = callee->GetClient().GetStub();
    call->reader = request.tasks(0).worker_address().empty()
                       ? stub.AsyncRunTasks(&call->context, request, &completion_queue_, call)
                       : stub.AsyncRelayTasks(&call->context, request, &completion_queue_, call);
}

void TaskCalls::AbandonAttempt(uint32_t attempt_id) {
    const auto entry = calls_by_attempt_id_.extract(attempt_id);
    if (entry.empty()) {
        return;
    }
    Call& call = *entry.mapped();
    call.unfinished_task_indexes.erase(attempt_id);
    if (call.unfinished_task_indexes.empty()) {
        call.context.TryCancel();
    }
}

std::vector<TaskOutcome> TaskCalls::WaitForOutcomes(SchedulerDuration timeout) {
    const gpr_timespec deadline = gpr_time_add(
        gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(std::chrono::nanoseconds(timeout).count(), GPR_TIMESPAN));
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
    const auto finish_attempt = [&](uint32_t attempt_id) {
        return call.unfinished_task_indexes.erase(attempt_id) > 0 && calls_by_attempt_id_.erase(attempt_id) > 0;
    };
    const auto now = SchedulerClock::now();
    call.callee->RecordResponse(now - call.start_time, now);
    RecordStartCause(call.context, call.start_time, *call.callee);
    bool is_expected =
        call.result.worker_state() == proto::TaskResult::STALLED || finish_attempt(call.result.attempt_id());
    for (const proto::AttemptReference& attempt : call.result.merged_attempts()) {
        is_expected |= finish_attempt(attempt.attempt_id());
    }
    if (is_expected) {
        outcomes.push_back({.stage_id = call.stage_id, .callee = call.callee, .result = std::move(call.result)});
    }
}

void TaskCalls::FailUnfinishedTasks(Call& call, std::vector<TaskOutcome>& outcomes) {
    for (const auto& [attempt_id, task_index] : call.unfinished_task_indexes) {
        calls_by_attempt_id_.erase(attempt_id);
        proto::TaskResult result;
        result.set_task_index(task_index);
        result.set_attempt_id(attempt_id);
        result.set_error(ConvertCallStatus(call.status, call.callee->GetDescription().name).what());
        if (call.status.error_code() == grpc::StatusCode::UNAVAILABLE && !Error::Parse(call.status.error_message())) {
            call.callee->MarkUnresponsive(SchedulerClock::now());
            result.set_worker_state(call.was_connected ? proto::TaskResult::DISCONNECTED
                                                       : proto::TaskResult::UNREACHABLE);
        }
        outcomes.push_back(
            {.stage_id = call.stage_id, .callee = call.callee, .result = std::move(result), .is_call_failure = true});
    }
}

bool TaskResultWriter::WriteResults(const std::vector<proto::TaskResult>& results, bool is_last) {
    bool is_open = true;
    for (const proto::TaskResult& result : results) {
        // The first write waits until the call's headers are sent. If it is buffered, only other traffic sends them.
        const bool can_buffer = std::exchange(has_written_, true) && &result != &results.back();
        if (is_last && &result == &results.back()) {
            writer_.WriteLast(result, {});
        } else {
            is_open = writer_.Write(result, can_buffer ? grpc::WriteOptions().set_buffer_hint() : grpc::WriteOptions());
        }
    }
    return is_open;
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
