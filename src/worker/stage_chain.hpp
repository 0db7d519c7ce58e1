// The order and the inputs of the stages of one RunTasks call with chained_requests.
#pragma once

#include <map>
#include <vector>

#include "proto/task.pb.h"

namespace splitplan {

/// Performs no I/O. Not thread-safe.
class StageChain {
public:
    /// Throws INVALID_PLAN unless `request` and its chained_requests have one task each, and ascending stage ids.
    explicit StageChain(proto::RunTasksRequest request);

    /// Removes and returns the requests whose producers have succeeded, with the units of those as inputs. A request
    /// with a failed producer instead gets the result CANCELLED.
    std::vector<proto::RunTasksRequest> TakeRunnableRequests();
    void AddResult(uint32_t stage_id, proto::TaskResult result);
    /// Returns the results of all stages, producers first, once. Returns none while a stage lacks its result.
    std::vector<proto::TaskResult> TakeResults();

private:
    std::map<uint32_t, proto::RunTasksRequest> waiting_requests_;   ///< By stage_id.
    std::map<uint32_t, std::optional<proto::TaskResult>> results_;  ///< By stage_id, for every stage of the call.
};

}  // namespace splitplan
