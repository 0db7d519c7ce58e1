// Builds the profile of one query from the phases of its call and the profiles of its tasks.
#pragma once

#include <chrono>
#include <vector>

#include "coordinator/stage_tail_recorder.hpp"
#include "proto/plan.pb.h"
#include "proto/profile.pb.h"

namespace splitplan {

/// Divides the time since construction among the phases. The time of kExecution is then divided into CPU, I/O and
/// queueing along the chain of stages that ended last. Not thread-safe.
class QueryProfiler {
public:
    using Clock = std::chrono::steady_clock;

    enum class Phase : uint8_t { kUpload, kAdmission, kPin, kPlanning, kExecution, kDownload };

    /// The first phase is kUpload.
    explicit QueryProfiler(Clock::time_point start_time = Clock::now())
        : start_time_(start_time), phase_start_time_(start_time) {}

    /// Returns the phase that ends. A phase can occur several times.
    Phase StartPhase(Phase phase, Clock::time_point now = Clock::now());
    /// Starts kExecution. `thread_count` is the number of tasks that the cluster can run at once.
    void StartExecution(const proto::StagePlan& plan, uint32_t thread_count, Clock::time_point now = Clock::now());
    void RecordDispatch(uint32_t stage_id, uint32_t attempt_id, Clock::time_point now = Clock::now());
    void RecordTask(const proto::TaskProfile& task, Clock::time_point now = Clock::now());
    /// It also works for a query that failed in any phase.
    [[nodiscard]] proto::QueryProfile BuildProfile(Clock::time_point now = Clock::now());

private:
    [[nodiscard]] uint64_t GetPhaseMicroseconds(Phase phase) const;

    Clock::time_point start_time_;
    Clock::time_point phase_start_time_;
    Phase phase_ = Phase::kUpload;
    std::array<Clock::duration, static_cast<size_t>(Phase::kDownload) + 1> phase_durations_{};
    uint32_t thread_count_ = 1;
    proto::QueryProfile profile_;
    std::vector<StageTailRecorder> tail_recorders_;  ///< By stage_id.
};

}  // namespace splitplan
