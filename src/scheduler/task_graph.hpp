// The state of a query's stages and tasks: which output is committed, and what must run again when output is lost.
#pragma once

#include <functional>
#include <set>

#include "base/retry_budget.hpp"
#include "scheduler/task_sizing.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {

/// The share of an attempt that runs on one worker.
struct AttemptPart {
    uint32_t attempt_id = 0;
    std::shared_ptr<WorkerStatus> worker;  ///< Becomes the relay if that merges the output.
    std::shared_ptr<WorkerStatus> relay;   ///< The worker that the coordinator calls, which can be `worker`.
    bool is_finished = false;
    SchedulerTime end_time;
    google::protobuf::RepeatedPtrField<proto::Unit> units;  ///< As in TaskResult. Empty if merged into another part.
    bool has_retained_units = false;
    bool is_late = false;  ///< It has been counted in its worker's share of late tasks.
};

/// One execution of a task. A repeated scan has one part on the next choice of each of its row groups; any other
/// attempt has a single part. The parts are committed together or not at all.
struct Attempt {
    SchedulerTime start_time;
    std::vector<AttemptPart> parts;
};

/// Why a task needs another attempt. docs/monitoring.md lists the names.
struct RetryCause {
    std::string_view name;
    std::shared_ptr<WorkerStatus> worker;
};

/// A lost worker that was counted in TaskState::crash_count.
struct WorkerLoss {
    std::string worker_name;
    SchedulerTime time;
    bool is_discounted = false;  ///< The worker has since shown that it did not crash.
};

struct TaskState {
    uint32_t task_index = 0;
    std::vector<RowGroupReference> row_groups;
    uint32_t slice_index = 0;  ///< See proto::RowSlice.
    uint32_t slice_count = 1;
    PartitionRange partitions;
    std::shared_ptr<WorkerStatus> preferred_worker;
    uint32_t group_index = 0;  ///< A task of a merge stage reads only the tasks of its own group.

    std::vector<Attempt> running_attempts;
    /// The parts of the committed attempt. Empty before the commit, and after delivery to the client.
    std::vector<AttemptPart> output;
    /// The task whose `output` includes the rows of this one, if a relay merged them.
    std::optional<uint32_t> merged_task_index;

    bool has_started = false;
    RetryCause retry_cause;  ///< Set if `has_started`.
    WorkerList failed_workers;
    uint32_t failure_count = 0;
    uint32_t lost_output_count = 0;  ///< How often a consumer could not read its output.
    uint32_t crash_count = 0;
    std::vector<WorkerLoss> worker_losses;
    bool prefers_lost_workers = false;  ///< It has lost as many workers as a task that crashes them may visit.
    RetryBudget retry_budget;           ///< For the failures that responsive workers report.
    /// The loss of an attempt that started before this time is part of the last counted crash.
    SchedulerTime crash_window_end_time;
    SchedulerTime earliest_start_time;
};

struct StageState {
    const proto::Stage* stage = nullptr;
    uint32_t output_partition_count = 1;
    /// Empty until the stage's inputs are first complete, and only appended to afterwards, so unit ids are stable.
    std::vector<TaskState> tasks;
    /// Set once the stage has tasks. The segments that it has not returned have none yet.
    std::optional<SegmentCursor> segment_cursor;
    std::vector<SegmentList> segment_batches;  ///< Keep the segments of `tasks` alive.
    /// A task that is in neither set is committed.
    std::set<uint32_t> pending_task_indexes;
    std::set<uint32_t> running_task_indexes;
    size_t cached_task_count = 0;
    uint64_t committed_row_count = 0;
    SchedulerDuration max_task_duration{};
    bool has_lost_output = false;
    bool is_skipped = false;  ///< For a merge stage: its consumers read its producer instead.

    [[nodiscard]] size_t CountCommittedTasks() const;
    /// Counts the committed tasks that ran for this query.
    [[nodiscard]] size_t CountExecutedTasks() const { return CountCommittedTasks() - cached_task_count; }
    [[nodiscard]] bool HasAllTasks() const { return !tasks.empty() && (!segment_cursor || segment_cursor->IsAtEnd()); }
    /// Includes the tasks that are yet to be created.
    [[nodiscard]] size_t EstimateTaskCount() const {
        return segment_cursor ? segment_cursor->ExtrapolateCount(tasks.size()) : tasks.size();
    }
    [[nodiscard]] bool IsComplete() const;
};

/// Accepts the output of each task from exactly one attempt. Performs no I/O. Not thread-safe.
class TaskGraph {
public:
    struct Callbacks {
        /// The part's outcome is no longer needed.
        std::function<void(uint32_t attempt_id)> abandon_attempt;
        /// The last stage starts over. If IsResultRestartable is false, none of its output has been taken.
        std::function<void()> restart_result;
    };

    TaskGraph(const proto::StagePlan& plan, const std::vector<uint32_t>& partition_counts, Callbacks callbacks);

    [[nodiscard]] std::vector<StageState>& GetStages() { return stages_; }
    [[nodiscard]] const std::vector<StageState>& GetStages() const { return stages_; }
    [[nodiscard]] const StageState& GetProducer(const proto::StageInput& input) const;

    /// Returns the incomplete stages that the result depends on and whose inputs are complete. First restarts the
    /// consumers of any nondeterministic stage that must replace lost output.
    std::vector<StageState*> FindRunnableStages();

    /// A task that already has its `output` is committed.
    static void AddTasks(StageState& stage, std::vector<TaskState> tasks);
    static void AddAttempt(StageState& stage, TaskState& task, Attempt attempt);
    /// Returns nullptr if the attempt has ended or was abandoned.
    [[nodiscard]] static AttemptPart* FindRunningPart(TaskState& task, uint32_t attempt_id);
    /// Records the output of a running part. The last part of an attempt commits it and abandons the task's others.
    void FinishPart(StageState& stage, TaskState& task, proto::TaskResult result, SchedulerTime now);
    /// Commits all attempts that `result` covers, unless none is running. They replace any committed hedges.
    void FinishMergedAttempts(StageState& stage, proto::TaskResult result, SchedulerTime now);
    /// Abandons the running attempt that contains `attempt_id`.
    void FailAttempt(StageState& stage, TaskState& task, uint32_t attempt_id);

    /// Withdraws each committed output that has a retained part for which `is_lost` returns true, and abandons the
    /// running attempts that read it.
    void DiscardLostOutput(const std::function<bool(const StageState& stage, const AttemptPart& part)>& is_lost);

private:
    [[nodiscard]] std::vector<uint32_t> ListProducerIds(const proto::Stage& stage) const;
    [[nodiscard]] std::vector<bool> FindRequiredStages() const;
    [[nodiscard]] bool AreInputsComplete(const StageState& stage) const;
    void AbandonAttempts(TaskState& task) const;
    void ResetTask(StageState& stage, TaskState& task);
    void ResetRunningTasks(StageState& stage);
    void RestartConsumers(const StageState& producer);

    std::vector<StageState> stages_;
    Callbacks callbacks_;
};

/// Returns the running attempt that contains `attempt_id`, or the end iterator.
std::vector<Attempt>::iterator FindAttempt(TaskState& task, uint32_t attempt_id);

/// Returns true if `stage` yields the same rows whenever its inputs do.
bool IsRepeatable(const proto::Stage& stage);

/// Returns true if the loss of a worker can invalidate result tasks that were already delivered.
bool IsResultRestartable(const proto::StagePlan& plan);

}  // namespace splitplan
