#include "scheduler/task_graph.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"

namespace splitplan {
namespace {

uint64_t CountRows(const std::vector<AttemptPart>& parts) {
    uint64_t row_count = 0;
    for (const AttemptPart& part : parts) {
        for (const proto::Unit& unit : part.units) {
            row_count += unit.row_count();
        }
    }
    return row_count;
}

}  // namespace

std::vector<Attempt>::iterator FindAttempt(TaskState& task, uint32_t attempt_id) {
    return std::ranges::find_if(task.running_attempts, [&](const Attempt& attempt) {
        return std::ranges::count(attempt.parts, attempt_id, &AttemptPart::attempt_id) > 0;
    });
}

size_t StageState::CountCommittedTasks() const {
    return tasks.size() - pending_task_indexes.size() - running_task_indexes.size();
}

bool StageState::IsComplete() const {
    return !tasks.empty() && ((HasAllTasks() && CountCommittedTasks() == tasks.size()) ||
                              (stage->has_row_limit() && committed_row_count >= stage->row_limit()));
}

TaskGraph::TaskGraph(const proto::StagePlan& plan, const std::vector<uint32_t>& partition_counts, Callbacks callbacks)
    : callbacks_(std::move(callbacks)) {
    for (const proto::Stage& stage : plan.stages()) {
        stages_.push_back({.stage = &stage, .output_partition_count = partition_counts[stage.stage_id()]});
    }
}

const StageState& TaskGraph::GetProducer(const proto::StageInput& input) const {
    const uint32_t stage_id = input.producer_stage_id();
    return stages_[stages_[stage_id].is_skipped ? stage_id - 1 : stage_id];
}

std::vector<StageState*> TaskGraph::FindRunnableStages() {
    std::vector<bool> is_required = FindRequiredStages();
    const auto needs_restart = [&](const StageState& stage) {
        return stage.has_lost_output && is_required[stage.stage->stage_id()] && !IsRepeatable(*stage.stage);
    };
    for (auto stage = std::ranges::find_if(stages_, needs_restart); stage != stages_.end();
         stage = std::ranges::find_if(stages_, needs_restart)) {
        stage->has_lost_output = false;
        RestartConsumers(*stage);
        is_required = FindRequiredStages();
    }
    std::vector<StageState*> runnable_stages;
    for (StageState& stage : stages_) {
        if (is_required[stage.stage->stage_id()] && !stage.IsComplete() && AreInputsComplete(stage)) {
            runnable_stages.push_back(&stage);
        }
    }
    return runnable_stages;
}

void TaskGraph::AddTasks(StageState& stage, std::vector<TaskState> tasks) {
    for (TaskState& task : tasks) {
        task.task_index = stage.tasks.size();
        stage.committed_row_count += CountRows(task.output);
        if (task.output.empty()) {
            stage.pending_task_indexes.insert(stage.pending_task_indexes.end(), task.task_index);
        } else {
            ++stage.cached_task_count;
        }
        stage.tasks.push_back(std::move(task));
    }
}

void TaskGraph::AddAttempt(StageState& stage, TaskState& task, Attempt attempt) {
    task.has_started = true;
    // Every other event that ends an attempt overwrites the cause.
    task.retry_cause = {.name = "INPUT_LOST", .worker = attempt.parts.front().worker};
    task.running_attempts.push_back(std::move(attempt));
    stage.pending_task_indexes.erase(task.task_index);
    stage.running_task_indexes.insert(task.task_index);
}

AttemptPart* TaskGraph::FindRunningPart(TaskState& task, uint32_t attempt_id) {
    const auto attempt = FindAttempt(task, attempt_id);
    return attempt == task.running_attempts.end()
               ? nullptr
               : &*std::ranges::find(attempt->parts, attempt_id, &AttemptPart::attempt_id);
}

void TaskGraph::FinishMergedAttempts(StageState& stage, proto::TaskResult result, SchedulerTime now) {
    const auto attempts = std::move(*result.mutable_merged_attempts());
    const auto find_part = [&](const proto::AttemptReference& attempt) {
        return FindRunningPart(stage.tasks.at(attempt.task_index()), attempt.attempt_id());
    };
    const auto running_attempt = std::ranges::find_if(attempts, find_part);
    if (running_attempt == attempts.end()) {
        return;
    }
    // Only first attempts are merged, and one is still running, so no consumer has read the output of this stage.
    Attempt replacement = *FindAttempt(stage.tasks[running_attempt->task_index()], running_attempt->attempt_id());
    for (const proto::AttemptReference& attempt : attempts) {
        if (find_part(attempt) == nullptr) {
            replacement.parts.front().attempt_id = attempt.attempt_id();
            ResetTask(stage, stage.tasks[attempt.task_index()]);
            AddAttempt(stage, stage.tasks[attempt.task_index()], replacement);
        }
    }
    const uint32_t merged_task_index = result.task_index();
    const bool is_retained = !result.units(0).worker_address().empty();
    for (const proto::AttemptReference& attempt : attempts) {
        TaskState& task = stage.tasks[attempt.task_index()];
        proto::TaskResult task_result;
        task_result.set_attempt_id(attempt.attempt_id());
        if (task.task_index == merged_task_index) {
            task_result.mutable_units()->Swap(result.mutable_units());
        }
        FinishPart(stage, task, std::move(task_result), now);
        task.merged_task_index = merged_task_index;
        AttemptPart& part = task.output.front();
        part.worker = part.relay;
        part.has_retained_units = is_retained;
    }
}

void TaskGraph::FinishPart(StageState& stage, TaskState& task, proto::TaskResult result, SchedulerTime now) {
    if (!result.units().empty() &&
        result.units().rbegin()->unit_id().partition_index() >= stage.output_partition_count) {
        throw Error(ErrorCode::kInternal, "the units of stage_id={} task_index={} exceed partition_count={}",
                    stage.stage->stage_id(), task.task_index, stage.output_partition_count);
    }
    const auto attempt = FindAttempt(task, result.attempt_id());
    AttemptPart& part = *FindRunningPart(task, result.attempt_id());
    part.is_finished = true;
    part.end_time = now;
    part.units = std::move(*result.mutable_units());
    part.has_retained_units =
        std::ranges::any_of(part.units, [](const proto::Unit& unit) { return !unit.worker_address().empty(); });
    if (!std::ranges::all_of(attempt->parts, &AttemptPart::is_finished)) {
        return;
    }
    stage.max_task_duration = std::max(stage.max_task_duration, now - attempt->start_time);
    task.output = std::move(attempt->parts);
    task.running_attempts.erase(attempt);
    AbandonAttempts(task);
    stage.running_task_indexes.erase(task.task_index);
    stage.committed_row_count += CountRows(task.output);
    task.crash_count = 0;  // A task that can finish is not what crashed a worker.
    if (stage.IsComplete()) {
        ResetRunningTasks(stage);
    }
}

void TaskGraph::FailAttempt(StageState& stage, TaskState& task, uint32_t attempt_id) {
    const auto attempt = FindAttempt(task, attempt_id);
    std::ranges::for_each(attempt->parts, callbacks_.abandon_attempt, &AttemptPart::attempt_id);
    task.running_attempts.erase(attempt);
    if (task.running_attempts.empty()) {
        ResetTask(stage, task);
    }
}

void TaskGraph::DiscardLostOutput(
    const std::function<bool(const StageState& stage, const AttemptPart& part)>& is_lost) {
    std::vector<bool> has_changed(stages_.size());
    for (StageState& stage : stages_) {
        if (std::ranges::any_of(ListProducerIds(*stage.stage), [&](uint32_t id) -> bool { return has_changed[id]; })) {
            ResetRunningTasks(stage);
        }
        // `is_lost` can change at any time, and tasks with a merged output must be withdrawn together.
        std::set<const WorkerStatus*> lost_workers;
        for (const AttemptPart& part : stage.tasks | std::views::transform(&TaskState::output) | std::views::join) {
            if (part.has_retained_units && is_lost(stage, part)) {
                lost_workers.insert(part.worker.get());
            }
        }
        if (lost_workers.empty()) {
            continue;
        }
        const auto is_part_lost = [&](const AttemptPart& part) {
            return part.has_retained_units && lost_workers.contains(part.worker.get());
        };
        for (TaskState& task : stage.tasks) {
            if (const auto part = std::ranges::find_if(task.output, is_part_lost); part != task.output.end()) {
                task.retry_cause = {.name = "OUTPUT_LOST", .worker = part->worker};
                ResetTask(stage, task);
                stage.has_lost_output = true;
                has_changed[stage.stage->stage_id()] = true;
            }
        }
    }
}

std::vector<uint32_t> TaskGraph::ListProducerIds(const proto::Stage& stage) const {
    std::vector<uint32_t> stage_ids;
    for (const proto::StageInput& input : stage.inputs()) {
        if (input.has_producer_stage_id()) {
            stage_ids.push_back(GetProducer(input).stage->stage_id());
        }
    }
    return stage_ids;
}

std::vector<bool> TaskGraph::FindRequiredStages() const {
    std::vector<bool> is_required(stages_.size());
    is_required.back() = true;
    for (const StageState& stage : std::views::reverse(stages_)) {
        if (is_required[stage.stage->stage_id()] && !stage.IsComplete()) {
            for (const uint32_t producer_id : ListProducerIds(*stage.stage)) {
                is_required[producer_id] = true;
            }
        }
    }
    return is_required;
}

bool TaskGraph::AreInputsComplete(const StageState& stage) const {
    return std::ranges::all_of(ListProducerIds(*stage.stage), [&](uint32_t id) { return stages_[id].IsComplete(); });
}

void TaskGraph::AbandonAttempts(TaskState& task) const {
    for (const Attempt& attempt : std::exchange(task.running_attempts, {})) {
        std::ranges::for_each(attempt.parts, callbacks_.abandon_attempt, &AttemptPart::attempt_id);
    }
}

void TaskGraph::ResetTask(StageState& stage, TaskState& task) {
    AbandonAttempts(task);
    task.merged_task_index.reset();
    stage.committed_row_count -= CountRows(std::exchange(task.output, {}));
    stage.running_task_indexes.erase(task.task_index);
    stage.pending_task_indexes.insert(task.task_index);
}

void TaskGraph::ResetRunningTasks(StageState& stage) {
    while (!stage.running_task_indexes.empty()) {
        ResetTask(stage, stage.tasks[*stage.running_task_indexes.begin()]);
    }
}

void TaskGraph::RestartConsumers(const StageState& producer) {
    std::set<uint32_t> changed_ids{producer.stage->stage_id()};
    for (StageState& stage : stages_) {
        if (std::ranges::any_of(ListProducerIds(*stage.stage), [&](uint32_t id) { return changed_ids.contains(id); })) {
            changed_ids.insert(stage.stage->stage_id());
            for (TaskState& task : stage.tasks) {
                ResetTask(stage, task);
            }
            stage.committed_row_count = 0;
            stage.has_lost_output = false;
        }
    }
    if (&producer != &stages_.back()) {
        callbacks_.restart_result();
    }
}

// A stage with a row limit keeps whichever tasks finish first, so its output varies even if each task's does not.
bool IsRepeatable(const proto::Stage& stage) { return stage.is_deterministic() && !stage.has_row_limit(); }

bool IsResultRestartable(const proto::StagePlan& plan) {
    const auto last_stage = std::prev(plan.stages().end());
    return last_stage->parallelism() != proto::Stage::SINGLE &&
           !std::all_of(plan.stages().begin(), last_stage, IsRepeatable);
}

}  // namespace splitplan
