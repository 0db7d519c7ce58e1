// What the tasks of one RunTasks call share.
#pragma once

#include "worker/worker_resources.hpp"

namespace splitplan {

struct StageContext {
    WorkerResources& worker;
    const proto::RunTasksRequest& request;
    std::stop_token stop_token;
    std::shared_ptr<QueryOutputs> outputs;
    std::map<uint32_t, CompleteInput> complete_inputs;
    std::chrono::nanoseconds input_wait{0};  ///< The time that loading `complete_inputs` took.
    std::chrono::steady_clock::time_point receive_time = std::chrono::steady_clock::now();
};

}  // namespace splitplan
