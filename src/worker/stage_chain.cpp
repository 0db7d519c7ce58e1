#include "worker/stage_chain.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"

namespace splitplan {

StageChain::StageChain(proto::RunTasksRequest request) {
    auto chained_requests = std::move(*request.mutable_chained_requests());
    request.clear_chained_requests();
    const auto add_request = [this](proto::RunTasksRequest& stage_request) {
        const uint32_t stage_id = stage_request.stage().stage_id();
        if (stage_request.tasks_size() != 1 || results_.lower_bound(stage_id) != results_.end()) {
            throw Error(ErrorCode::kInvalidPlan, "the chained stage_id={} is out of order or has task_count={}",
                        stage_id, stage_request.tasks_size());
        }
        results_.emplace(stage_id, std::nullopt);
        waiting_requests_.emplace(stage_id, std::move(stage_request));
    };
    add_request(request);
    std::ranges::for_each(chained_requests, add_request);
}

std::vector<proto::RunTasksRequest> StageChain::TakeRunnableRequests() {
    std::vector<proto::RunTasksRequest> requests;
    for (auto entry = waiting_requests_.begin(); entry != waiting_requests_.end();) {
        auto& [stage_id, request] = *entry;
        std::map<uint32_t, const proto::TaskResult*> inputs;  // By input_id. Null while the producer runs.
        for (const proto::StageInput& input : request.stage().inputs()) {
            const auto result = results_.find(input.producer_stage_id());
            if (input.has_producer_stage_id() && result != results_.end() && result->first < stage_id) {
                inputs[input.input_id()] = result->second ? &*result->second : nullptr;
            }
        }
        if (std::ranges::count(std::views::values(inputs), nullptr) > 0) {
            ++entry;
            continue;
        }
        if (std::ranges::all_of(inputs, [](const auto& input) { return input.second->error().empty(); })) {
            for (proto::TaskInput& input : *request.mutable_complete_inputs()) {
                if (const auto result = inputs.find(input.input_id()); result != inputs.end()) {
                    std::ranges::copy_if(result->second->units(),
                                         google::protobuf::RepeatedFieldBackInserter(input.mutable_units()),
                                         &proto::Unit::row_count);
                }
            }
            requests.push_back(std::move(request));
        } else {
            proto::TaskResult& result = results_[stage_id].emplace();
            result.set_task_index(request.tasks(0).task_index());
            result.set_attempt_id(request.tasks(0).attempt_id());
            result.set_error(Error(ErrorCode::kCancelled, "a producer of stage_id={} has failed", stage_id).what());
        }
        entry = waiting_requests_.erase(entry);
    }
    return requests;
}

void StageChain::AddResult(uint32_t stage_id, proto::TaskResult result) { results_.at(stage_id) = std::move(result); }

std::vector<proto::TaskResult> StageChain::TakeResults() {
    std::vector<proto::TaskResult> results;
    if (std::ranges::all_of(std::views::values(results_), &std::optional<proto::TaskResult>::has_value)) {
        for (auto& [stage_id, result] : std::exchange(results_, {})) {
            results.push_back(std::move(result).value_or(proto::TaskResult()));
        }
    }
    return results;
}

}  // namespace splitplan
