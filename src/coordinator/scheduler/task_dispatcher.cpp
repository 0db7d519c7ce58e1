#include "coordinator/scheduler/task_dispatcher.hpp"

#include <map>
#include <ranges>
#include <set>

#include "coordinator/scheduler/merge_stages.hpp"
#include "dispatch/upload_tree.hpp"

namespace splitplan {

TaskDispatcher::~TaskDispatcher() {
    calls_.reset();
    const auto workers = std::views::values(retaining_workers_);
    std::map<std::shared_ptr<WorkerClient>, proto::ReleaseQueriesRequest> requests;
    for (const auto& worker : std::set(workers.begin(), workers.end())) {
        const auto relay = routes_.SelectRelay(worker);
        proto::ReleaseQueriesRequest& request = requests[relay];
        if (relay != worker) {
            request.add_forward_addresses(worker->GetDescription().address);
        }
    }
    for (auto& [relay, request] : requests) {
        request.add_query_ids(query_.request_prototype.query_id());
        relay->ReleaseQueries(std::move(request));
    }
}

void TaskDispatcher::StartTasks(proto::RunTasksRequest request, std::vector<TaskDispatch> dispatches) {
    const proto::Stage* merge_stage = FindRelayMergeStage(query_.plan, request.stage());
    std::map<std::pair<std::shared_ptr<WorkerClient>, bool>, std::vector<TaskDispatch*>> calls;
    std::set<std::string> callee_addresses;
    for (TaskDispatch& dispatch : dispatches) {
        callee_addresses.insert(dispatch.relay->GetDescription().address);
        retaining_workers_[dispatch.task.attempt_id()] = dispatch.worker;
        calls[{dispatch.relay, dispatch.is_mergeable && merge_stage != nullptr}].push_back(&dispatch);
    }
    const UploadTree upload_tree(request, callee_addresses);
    for (const auto& [key, call_dispatches] : calls) {
        const auto& [callee, should_merge] = key;
        const bool is_relayed = std::ranges::any_of(
            call_dispatches, [](const TaskDispatch* dispatch) { return dispatch->worker != dispatch->relay; });
        request.clear_tasks();
        request.clear_merge_stage();
        if (is_relayed && should_merge) {
            *request.mutable_merge_stage() = *merge_stage;
        }
        for (TaskDispatch* dispatch : call_dispatches) {
            if (is_relayed) {
                dispatch->task.set_worker_address(dispatch->worker->GetDescription().address);
            }
            request.mutable_tasks()->Add(std::move(dispatch->task));
        }
        upload_tree.SetUploadAddresses(callee->GetDescription().address, request);
        calls_->StartCall(callee, request);
    }
}

std::vector<TaskOutcome> TaskDispatcher::WaitForOutcomes(SchedulerClock::duration timeout) {
    auto outcomes = calls_->WaitForOutcomes(timeout);
    for (const TaskOutcome& outcome : outcomes) {
        RecordOutcome(outcome);
    }
    return outcomes;
}

void TaskDispatcher::RecordOutcome(const TaskOutcome& outcome) {
    const proto::TaskResult& result = outcome.result;
    if (result.units().empty()) {
        return;
    }
    const auto now = SchedulerClock::now();
    const auto finish_attempt = [&](const auto& attempt) {
        auto worker = std::move(retaining_workers_.at(attempt.attempt_id()));
        retaining_workers_.erase(attempt.attempt_id());
        worker->RecordFinishedTask(attempt.backlog(), now);
        worker->SetCacheThrashing(attempt.is_cache_thrashing());
        return worker;
    };
    std::ranges::for_each(result.merged_attempts(), finish_attempt);
    const auto worker = result.merged_attempts().empty() ? finish_attempt(result) : outcome.callee;
    if (!result.units(0).worker_address().empty()) {
        retaining_workers_[result.attempt_id()] = worker;
    }
}

}  // namespace splitplan
