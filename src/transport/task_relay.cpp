#include "transport/task_relay.hpp"

#include <map>
#include <ranges>

#include "base/thread.hpp"
#include "transport/task_calls.hpp"
#include "transport/upload_tree.hpp"

namespace splitplan {
namespace {

/// Shorter than the coordinator's straggler delay, so that finished tasks are not hedged along with a slow one.
constexpr std::chrono::milliseconds kMaxMergeDelay{400};
/// Outputs that use less than this fraction of their inline limit cost less to forward than to merge.
constexpr uint64_t kUnmergedInlineDivisor = 64;
constexpr uint64_t kMaxMergeInputBytes = 4 << 20;

/// By task_index, so that a merge reads its input in a repeatable order.
using ResultMap = std::map<uint32_t, proto::TaskResult>;

bool HasInlineOutput(const proto::TaskResult& result) {
    return result.error().empty() && result.units(0).worker_address().empty();
}

}  // namespace

class TaskRelay::Call {
public:
    Call(TaskRelay& relay, uint64_t call_index, WorkerServer::CallPointer call, proto::RunTasksRequest request,
         std::shared_ptr<const void> inputs)
        : call_(std::move(call)),
          inputs_(std::move(inputs)),
          relay_(relay),
          request_(std::move(request)),
          calls_(SchedulerTime::max(), std::bind_front(&TaskRelay::WakeCall, &relay, call_index)),
          on_cancelled_(call_->GetStopToken(), std::bind_front(&TaskRelay::WakeCall, &relay, call_index)) {}

    /// Handles the events since the last step. Returns false once the call has ended.
    bool AdvanceCall(bool is_check_due) {
        bool is_running = false;
        call_->RunStep([&] {
            if (call_->GetStopToken().stop_requested()) {
                throw Error(ErrorCode::kCancelled, "the caller has cancelled the relayed tasks");
            }
            if (!std::exchange(has_started_, true)) {
                ForwardTasks();
            }
            for (TaskOutcome& outcome : calls_.WaitForOutcomes({})) {
                HandleResult(std::move(outcome.result));
            }
            const auto now = SchedulerClock::now();
            if (is_check_due) {
                ReportStalledTasks(now);
            }
            if (!merge_inputs_.empty() && (awaited_tasks_.empty() || now >= merge_deadline_)) {
                StartMerge();
            }
            if (is_check_due || !CanDelayResults()) {
                call_->SendResults(std::exchange(unsent_results_, {}), !calls_.HasUnfinishedAttempts());
            }
            is_running = calls_.HasUnfinishedAttempts();
        });
        return is_running;
    }

private:
    struct AwaitedTask {
        uint32_t task_index = 0;
        std::shared_ptr<WorkerStatus> worker;
    };

    /// Afterwards `request_` is the prototype of the merge requests.
    void ForwardTasks() {
        const std::unique_ptr<proto::Stage> merge_stage(request_.release_merge_stage());
        should_merge_ = merge_stage != nullptr;
        if (should_merge_) {
            request_.clear_max_inline_bytes();
        }
        std::map<std::shared_ptr<WorkerStatus>, google::protobuf::RepeatedPtrField<proto::Task>> tasks_by_worker;
        std::set<std::string> worker_addresses;
        for (proto::Task& task : *request_.mutable_tasks()) {
            worker_addresses.insert(task.worker_address());
            const auto worker = relay_.GetPeer(task.worker_address());
            awaited_tasks_[task.attempt_id()] = {.task_index = task.task_index(), .worker = worker};
            task.clear_worker_address();
            tasks_by_worker[worker].Add(std::move(task));
        }
        const UploadTree upload_tree(request_, worker_addresses);
        for (auto& [worker, tasks] : tasks_by_worker) {
            upload_tree.SetUploadAddresses(worker->GetDescription().address, request_);
            *request_.mutable_tasks() = std::move(tasks);
            calls_.StartCall(worker, request_);
        }
        request_.clear_tasks();
        request_.clear_complete_inputs();
        if (should_merge_) {
            *request_.mutable_stage() = std::move(*merge_stage);
        }
    }

    void HandleResult(proto::TaskResult result) {
        awaited_tasks_.erase(result.attempt_id());
        result.set_latency_microseconds((SchedulerClock::now() - start_time_) / std::chrono::microseconds(1));
        if (auto merge = running_merges_.extract(result.attempt_id())) {
            FinishMerge(std::move(result), merge.mapped());
        } else if (should_merge_ && HasInlineOutput(result)) {
            AddMergeInput(std::move(result));
        } else {
            unsent_results_.push_back(std::move(result));
        }
    }

    /// Each write wakes the coordinator, which usually has no use for a result until the stage is complete.
    [[nodiscard]] bool CanDelayResults() const {
        return !awaited_tasks_.empty() && !is_streamed_ &&
               std::ranges::all_of(unsent_results_,
                                   [](const proto::TaskResult& result) { return result.error().empty(); });
    }

    void ReportStalledTasks(SchedulerTime now) {
        std::erase_if(awaited_tasks_, [&](const auto& entry) {
            const auto& [attempt_id, task] = entry;
            if (task.worker->IsCallSlow(start_time_, now)) {
                ProbeWorker(task.worker);
            }
            if (task.worker->IsResponsive(now)) {
                return false;
            }
            proto::TaskResult& notification = unsent_results_.emplace_back();
            notification.set_task_index(task.task_index);
            notification.set_attempt_id(attempt_id);
            notification.set_worker_state(proto::TaskResult::STALLED);
            return true;
        });
    }

    void AddMergeInput(proto::TaskResult result) {
        if (merge_inputs_.empty()) {
            merge_deadline_ = SchedulerClock::now() + kMaxMergeDelay;
        }
        for (const proto::Unit& unit : result.units()) {
            merge_input_bytes_ += unit.byte_count();
        }
        const uint32_t task_index = result.task_index();
        merge_inputs_.emplace(task_index, std::move(result));
        if (merge_input_bytes_ >= kMaxMergeInputBytes) {
            StartMerge();
        }
    }

    /// The merge task has the task_index and attempt_id of its first input.
    void StartMerge() {
        ResultMap inputs = std::exchange(merge_inputs_, {});
        proto::TaskResult& first_input = inputs.begin()->second;
        const uint64_t max_unmerged_bytes =
            inputs.size() == 1 ? max_inline_bytes_ : max_inline_bytes_ * inputs.size() / kUnmergedInlineDivisor;
        if (std::exchange(merge_input_bytes_, 0) <= max_unmerged_bytes) {
            QueueResults(inputs);
            return;
        }
        proto::RunTasksRequest request = request_;
        request.set_max_inline_bytes(max_inline_bytes_ * inputs.size());
        proto::Task& task = *request.add_tasks();
        task.set_task_index(first_input.task_index());
        task.set_attempt_id(first_input.attempt_id());
        proto::TaskInput& task_input = *task.add_partitioned_inputs();
        task_input.set_input_id(request.stage().inputs(0).input_id());
        for (const proto::TaskResult& input : std::views::values(inputs)) {
            task_input.mutable_units()->MergeFrom(input.units());
        }
        calls_.StartCall(relay_.GetPeer(relay_.local_address_), request);
        running_merges_.emplace(task.attempt_id(), std::move(inputs));
    }

    /// If the merge failed, the coordinator receives its inputs instead.
    void FinishMerge(proto::TaskResult result, ResultMap& inputs) {
        if (!result.error().empty()) {
            QueueResults(inputs);
            return;
        }
        for (const auto& [task_index, input] : inputs) {
            AddStatistics(input.statistics(), *result.mutable_statistics());
            result.mutable_profiles()->MergeFrom(input.profiles());
            proto::AttemptReference& attempt = *result.add_merged_attempts();
            attempt.set_task_index(task_index);
            attempt.set_attempt_id(input.attempt_id());
            attempt.set_backlog(input.backlog());
            attempt.set_latency_microseconds(input.latency_microseconds());
            attempt.set_is_cache_thrashing(input.is_cache_thrashing());
        }
        unsent_results_.push_back(std::move(result));
    }

    void QueueResults(ResultMap& results) {
        std::ranges::move(std::views::values(results), std::back_inserter(unsent_results_));
    }

    WorkerServer::CallPointer call_;
    std::shared_ptr<const void> inputs_;
    TaskRelay& relay_;
    proto::RunTasksRequest request_;
    uint64_t max_inline_bytes_ = request_.max_inline_bytes();  ///< Per task, in results for the coordinator.
    SchedulerTime start_time_ = SchedulerClock::now();
    bool is_streamed_ = request_.is_client_output() || request_.stage().has_row_limit();
    bool has_started_ = false;
    bool should_merge_ = false;
    std::map<uint32_t, AwaitedTask> awaited_tasks_;  ///< Neither finished nor stalled, by attempt_id.
    ResultMap merge_inputs_;
    uint64_t merge_input_bytes_ = 0;
    SchedulerTime merge_deadline_;
    std::map<uint32_t, ResultMap> running_merges_;  ///< Their inputs, by attempt_id.
    std::vector<proto::TaskResult> unsent_results_;
    TaskCalls calls_;
    std::stop_callback<std::function<void()>> on_cancelled_;
};

TaskRelay::TaskRelay(ChannelPool& channels, std::string local_address, std::chrono::milliseconds probe_timeout)
    : channels_(channels),
      local_address_(std::move(local_address)),
      timeouts_(std::make_shared<ProbeTimeouts>(probe_timeout)),
      thread_(StartThread([this](const std::stop_token& stop_token) { DriveCalls(stop_token); })) {}

TaskRelay::~TaskRelay() = default;

void TaskRelay::RelayTasks(WorkerServer::CallPointer call, proto::RunTasksRequest request,
                           std::shared_ptr<const void> inputs) {
    const uint64_t call_index = next_call_index_++;
    auto new_call = std::make_unique<Call>(*this, call_index, std::move(call), std::move(request), std::move(inputs));
    {
        const std::scoped_lock lock(events_mutex_);
        new_calls_.emplace(call_index, std::move(new_call));
    }
    WakeCall(call_index);
}

void TaskRelay::ForwardRelease(const proto::ReleaseQueriesRequest& request) {
    proto::ReleaseQueriesRequest forwarded_request;
    *forwarded_request.mutable_query_ids() = request.query_ids();
    for (const std::string& address : request.forward_addresses()) {
        GetPeer(address)->GetClient().ReleaseQueries(forwarded_request);
    }
}

void TaskRelay::ForwardWarmCache(proto::WarmCacheRequest request) {
    const auto peer = GetPeer(request.forward_address());
    request.clear_forward_address();
    peer->GetClient().WarmCache(request);
}

void TaskRelay::ForwardProbe(const WorkerServer::CallPointer& call, const std::string& address) {
    const auto peer = GetPeer(address);
    ProbeWorker(peer);  // Updates this relay's own estimate.
    // The handler owns `call`, which a paused peer must not keep from ending when this worker shuts down.
    struct PendingProbe {
        std::atomic<WorkerServer::CallPointer> call;
        std::optional<std::stop_callback<std::function<void()>>> on_cancelled;
    };
    const auto probe = std::make_shared<PendingProbe>(call);
    probe->on_cancelled.emplace(call->GetStopToken(), [&pending_call = probe->call] { pending_call = nullptr; });
    peer->GetClient().StartCall(proto::WorkerCall::PROBE, proto::ProbeWorkerRequest(), [probe](const auto& reply) {
        if (const auto pending_call = probe->call.exchange(nullptr)) {
            pending_call->FinishCall(GetCallStatus(reply));
        }
    });
}

void TaskRelay::WakeCall(uint64_t call_index) {
    const std::scoped_lock lock(events_mutex_);
    woken_call_indexes_.push_back(call_index);
    event_queued_.notify_one();
}

void TaskRelay::DriveCalls(const std::stop_token& stop_token) {
    std::map<uint64_t, std::unique_ptr<Call>> calls;
    SchedulerTime check_time;
    while (!stop_token.stop_requested()) {
        std::vector<uint64_t> call_indexes;
        {
            std::unique_lock lock(events_mutex_);
            const auto has_events = [this] { return !woken_call_indexes_.empty(); };
            if (calls.empty()) {
                event_queued_.wait(lock, stop_token, has_events);
                check_time = SchedulerClock::now() + timeouts_->GetCheckInterval({});
            } else {
                event_queued_.wait_until(lock, stop_token, check_time, has_events);
            }
            calls.merge(new_calls_);
            call_indexes.swap(woken_call_indexes_);
        }
        for (const uint64_t call_index : call_indexes) {
            const auto call = calls.find(call_index);
            if (call != calls.end() && !call->second->AdvanceCall(/*is_check_due=*/false)) {
                calls.erase(call);
            }
        }
        if (SchedulerClock::now() >= check_time) {
            std::erase_if(calls, [](const auto& entry) { return !entry.second->AdvanceCall(/*is_check_due=*/true); });
            check_time = SchedulerClock::now() + timeouts_->GetCheckInterval({});
        }
    }
}

std::shared_ptr<WorkerStatus> TaskRelay::GetPeer(const std::string& address) {
    const MutexLock lock(peers_mutex_);
    auto& peer = peers_[address];
    if (!peer) {
        peer =
            std::make_shared<WorkerStatus>(NodeDescription{.name = address, .address = address}, timeouts_,
                                           SchedulerClock::now(), std::make_shared<WorkerClient>(channels_, address));
    }
    return peer;
}

}  // namespace splitplan
