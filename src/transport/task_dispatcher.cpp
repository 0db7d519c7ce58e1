#include "transport/task_dispatcher.hpp"

#include <map>
#include <ranges>
#include <set>

#include "transport/upload_tree.hpp"

namespace splitplan {

// NOLINTNEXTLINE(bugprone-exception-escape): a release is far below the size limit of a message.
TaskDispatcher::~TaskDispatcher() {
    calls_.reset();
    const auto workers = std::views::values(retaining_workers_);
    std::map<std::shared_ptr<WorkerStatus>, proto::ReleaseQueriesRequest> requests;
    for (const auto& worker : std::set(workers.begin(), workers.end())) {
        const auto relay = select_relay_(worker);
        proto::ReleaseQueriesRequest& request = requests[relay];
        if (relay != worker) {
            request.add_forward_addresses(worker->GetDescription().address);
        }
    }
    for (auto& [relay, request] : requests) {
        request.add_query_ids(query_id_);
        relay->GetClient().ReleaseQueries(request);
    }
}

void TaskDispatcher::StartTasks(proto::RunTasksRequest request, const proto::Stage* merge_stage,
                                std::vector<TaskDispatch> dispatches) {
    std::map<std::pair<std::shared_ptr<WorkerStatus>, bool>, std::vector<TaskDispatch*>> calls;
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

void TaskDispatcher::StartChain(const std::shared_ptr<WorkerStatus>& worker,
                                std::vector<proto::RunTasksRequest> requests) {
    for (proto::RunTasksRequest& request : requests) {
        retaining_workers_[request.tasks(0).attempt_id()] = worker;
        if (&request != requests.data()) {
            *requests[0].add_chained_requests() = std::move(request);
        }
    }
    calls_->StartCall(worker, requests[0]);
}

std::vector<TaskOutcome> TaskDispatcher::WaitForOutcomes(SchedulerDuration timeout) {
    auto outcomes = calls_->WaitForOutcomes(timeout);
    for (const TaskOutcome& outcome : outcomes) {
        UpdateRetainingWorkers(outcome);
    }
    return outcomes;
}

void TaskDispatcher::UpdateRetainingWorkers(const TaskOutcome& outcome) {
    const proto::TaskResult& result = outcome.result;
    if (result.units().empty()) {
        return;
    }
    for (const proto::AttemptReference& attempt : result.merged_attempts()) {
        retaining_workers_.erase(attempt.attempt_id());
    }
    if (result.units(0).worker_address().empty()) {
        retaining_workers_.erase(result.attempt_id());
    } else if (!result.merged_attempts().empty()) {
        retaining_workers_[result.attempt_id()] = outcome.callee;
    }
}

}  // namespace splitplan
