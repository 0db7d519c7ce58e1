// The event that a scheduler receives from the calls to its workers.
#pragma once

#include "proto/task.pb.h"
#include "transport/worker_status.hpp"

namespace splitplan {

/// How one attempt of a task ended, or that it is stalled.
struct TaskOutcome {
    uint32_t stage_id = 0;
    std::shared_ptr<WorkerStatus> callee;
    proto::TaskResult result;
    bool is_call_failure = false;  ///< `result` describes `callee`, which can be a relay, and not the task's worker.
};

}  // namespace splitplan
