#include "coordinator/stage_tail_recorder.hpp"

#include <algorithm>
#include <ranges>
#include <vector>

namespace splitplan {
namespace {

/// Returns the value of the nearest rank. `values` must not be empty.
uint64_t SelectPercentile(std::vector<uint64_t>& values, size_t percent) {
    const auto position = values.begin() + static_cast<ptrdiff_t>(((values.size() * percent) - 1) / 100);
    std::ranges::nth_element(values, position);
    return *position;
}

}  // namespace

std::optional<uint64_t> StageTailRecorder::DeferDispatch(uint32_t attempt_id, const StageTailRecorder& producer) {
    const auto dispatch = dispatch_times_.find(attempt_id);
    if (dispatch == dispatch_times_.end() || producer.workers_.size() != 1) {
        return std::nullopt;
    }
    const uint64_t finish_time = producer.workers_.begin()->second.finish_time;
    if (finish_time <= dispatch->second) {
        return std::nullopt;
    }
    deferred_dispatch_time_ = std::max(deferred_dispatch_time_, finish_time);
    return finish_time;
}

void StageTailRecorder::RecordTask(const proto::TaskProfile& task, uint64_t arrival_time) {
    uint64_t finish_time = arrival_time;
    if (const auto dispatch = dispatch_times_.extract(task.attempt_id())) {
        finish_time =
            std::min(arrival_time, std::max(dispatch.mapped(), deferred_dispatch_time_) + task.elapsed_microseconds());
    }
    WorkerTotals& worker = workers_[task.worker()];
    ++worker.task_count;
    worker.cpu_microseconds += task.cpu_microseconds();
    if (finish_time >= worker.finish_time) {
        worker.finish_time = finish_time;
        worker.task_elapsed_microseconds = task.elapsed_microseconds();
        worker.task_queueing_microseconds = task.queueing_microseconds();
        worker.task_io_microseconds = task.io_microseconds();
        worker.task_cpu_microseconds = task.cpu_microseconds();
    }
}

void StageTailRecorder::SetTail(proto::StageProfile& stage) const {
    if (workers_.empty()) {
        return;
    }
    std::vector<uint64_t> durations;
    std::vector<uint64_t> cpu_times;
    for (const WorkerTotals& worker : std::views::values(workers_)) {
        durations.push_back(std::max(worker.finish_time, stage.start_microseconds()) - stage.start_microseconds());
        cpu_times.push_back(worker.cpu_microseconds);
    }
    const auto& [last_name, last_worker] =
        *std::ranges::max_element(workers_, {}, [](const auto& entry) { return entry.second.finish_time; });
    proto::StageTail& tail = *stage.mutable_tail();
    tail.set_worker_count(workers_.size());
    tail.set_half_microseconds(SelectPercentile(durations, 50));
    tail.set_p90_microseconds(SelectPercentile(durations, 90));
    tail.set_last_microseconds(SelectPercentile(durations, 100));
    tail.set_median_worker_cpu_microseconds(SelectPercentile(cpu_times, 50));
    tail.set_last_worker(last_name);
    tail.set_last_worker_task_count(last_worker.task_count);
    tail.set_last_worker_cpu_microseconds(last_worker.cpu_microseconds);

    // The measured parts can exceed the total: a task can start before the last result of a producer arrives.
    uint64_t remaining_time = std::min(tail.last_microseconds(), last_worker.task_elapsed_microseconds);
    const auto take_time = [&remaining_time](uint64_t microseconds) {
        const uint64_t taken_time = std::min(remaining_time, microseconds);
        remaining_time -= taken_time;
        return taken_time;
    };
    proto::TaskTimes& times = *tail.mutable_last_task();
    times.set_dispatch_microseconds(tail.last_microseconds() - remaining_time);
    times.set_cpu_microseconds(take_time(last_worker.task_cpu_microseconds));
    times.set_io_microseconds(take_time(last_worker.task_io_microseconds));
    times.set_queueing_microseconds(take_time(last_worker.task_queueing_microseconds));
    times.set_suspension_microseconds(remaining_time);
    times.set_delivery_microseconds(stage.end_microseconds() - stage.start_microseconds() - tail.last_microseconds());
}

}  // namespace splitplan
