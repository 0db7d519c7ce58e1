// Drives one QueryScheduler with simulated calls, as QueryExecutor does with real ones.
#pragma once

#include "scheduler/query_scheduler.hpp"
#include "simulator/simulated_cluster.hpp"

namespace splitplan {

struct SimulationContext {
    const SimulationOptions& options;
    EventQueue events;
    SimulatedCluster cluster{options, events};
    std::mt19937_64 random{options.seed + 1};
    SimulationWindow window;  ///< Only its counts are current.
};

/// Its pending events keep it alive. Not thread-safe.
class SimulatedQuery final : public SchedulerActions, public std::enable_shared_from_this<SimulatedQuery> {
public:
    SimulatedQuery(SimulationContext& context, const SimulatedQueryType& type, const std::string& user,
                   std::function<void(bool is_ok)> on_end);

    void RequestAdmission();

private:
    struct RunningPart {
        uint32_t stage_id = 0;
        uint32_t task_index = 0;
        AttemptPart part;
        SchedulerTime start_time;
        uint64_t row_count = 0;
        std::vector<std::pair<SimulatedHost*, std::shared_ptr<SimulatedTask>>> copies;
        bool is_reported_stalled = false;
    };

    void StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) override;
    void AbandonAttempt(uint32_t attempt_id) override;
    void StartProbe(const std::shared_ptr<WorkerStatus>& worker) override;
    void ReportRetry(const StageState& stage, const TaskState& task) override { ++context_.window.retry_count; }

    [[nodiscard]] SchedulerTime GetTime() const { return context_.events.GetTime(); }
    void StartQuery();
    void EndQuery(bool is_ok);
    /// Passes `outcome`, if any, to the scheduler and advances it.
    void AdvanceScheduler(std::optional<TaskOutcome> outcome);
    void CheckParts();
    void CreatePart(const StageState& stage, const TaskAssignment& assignment);
    void AddCopy(RunningPart& part, SimulatedHost& host, double cpu_seconds, double blocked_seconds);
    void SubmitCopies(const RunningPart& part);
    void CancelCopies(const RunningPart& part, const SimulatedTask* kept_copy);
    void ReturnResult(uint32_t attempt_id, uint32_t backlog, double cpu_seconds);
    [[nodiscard]] static TaskOutcome CreateOutcome(const RunningPart& part);

    SimulationContext& context_;
    const SimulatedQueryType& type_;
    std::function<void(bool is_ok)> on_end_;  ///< Null once the query has ended.
    SimulatedCoordinator& coordinator_;
    ExecutableQuery query_;
    uint64_t row_count_ = 0;
    std::optional<AdmissionController::Ticket> ticket_;
    std::optional<QueryScheduler> scheduler_;
    SchedulerTime start_time_;
    double row_group_seconds_ = type_.row_group_seconds;
    proto::ExecutionStatistics statistics_;
    std::map<uint32_t, RunningPart> parts_;  ///< By attempt_id.
};

}  // namespace splitplan
