// Distinguishes a coordinator whose own host is starved of CPU from an overload of every coordinator.
#pragma once

#include "base/starvation_monitor.hpp"
#include "catalog/membership.hpp"
#include "proto/catalog.grpc.pb.h"

namespace splitplan {

/// Compares this process's scheduling delay with that of its peers, and serves their comparisons. Only one thread may
/// call DetectStarvation.
class StarvationDetector final : public proto::SchedulingDelayService::Service {
public:
    StarvationDetector(const proto::NodeConfig& config, ChannelPool& channels) : config_(config), channels_(channels) {}

    /// Returns true if, in the last seconds, this process was starved compared with one of `coordinators` that accepts
    /// clients, unless it is busy and an earlier starvation has ended recently. Performs no I/O while its delay is
    /// insignificant.
    bool DetectStarvation(std::vector<NodeDescription> coordinators);
    void SetServing(bool is_serving) { is_serving_ = is_serving; }

    grpc::Status GetSchedulingDelay(grpc::ServerContext* context, const proto::GetSchedulingDelayRequest* request,
                                    proto::SchedulingDelay* response) override;

private:
    /// Returns true if the process has been starved for a while, and has used too little CPU time to be the cause.
    bool DetectIdleStarvation(std::chrono::steady_clock::time_point now);

    const proto::NodeConfig& config_;
    ChannelPool& channels_;
    StarvationMonitor monitor_;
    std::atomic<bool> is_serving_ = false;
    std::chrono::steady_clock::time_point recovery_time_ = std::chrono::steady_clock::time_point::min();
    std::chrono::steady_clock::time_point starvation_start_time_;
    double initial_cpu_seconds_ = 0;  ///< Of the process, at `starvation_start_time_`.
};

}  // namespace splitplan
