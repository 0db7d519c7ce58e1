#include "simulator/simulated_worker.hpp"

namespace splitplan {

SimulatedWorker::SimulatedWorker(EventQueue& events, const SchedulerOptions& options,
                                 std::function<double()> get_slowdown)
    : events_(events),
      options_(options),
      get_slowdown_(std::move(get_slowdown)),
      run_queue_(options),
      free_slot_count_(options.slot_count) {}

void SimulatedWorker::RunWhenResumed(std::function<void()> function) {
    if (IsPaused()) {
        events_.ScheduleEvent(resume_time_, [this, function = std::move(function)] { RunWhenResumed(function); });
    } else {
        function();
    }
}

void SimulatedWorker::PreemptTasks(double cpu_seconds) {
    (free_slot_count_ == 0 ? preempted_seconds_ : busy_seconds_) += cpu_seconds * get_slowdown_();
}

void SimulatedWorker::SubmitTask(const std::shared_ptr<SimulatedTask>& task, const QueryProfile& profile) {
    if (task->is_cancelled) {
        return;
    }
    tasks_.emplace(task.get(), task);
    ++task_counts_[task->query_id];
    task->group = &run_queue_.AddTask(task->user, task->query_id, *task, profile, events_.GetTime());
    DispatchTasks();
}

void SimulatedWorker::CancelTask(SimulatedTask& task) {
    if (std::exchange(task.is_cancelled, true) || !tasks_.contains(&task)) {
        return;
    }
    bool was_waiting = false;
    run_queue_.RemoveTasksIf([&](const ScheduledTask* waiting_task) {
        was_waiting |= waiting_task == &task;
        return waiting_task == &task;
    });
    if (was_waiting) {
        if (!task.has_started) {
            run_queue_.StartTask(*task.group);
        }
        RemoveTask(task);
        DispatchTasks();
    }
}

void SimulatedWorker::DispatchTasks() {
    while (free_slot_count_ > 0) {
        EvictTask();
        auto* task = static_cast<SimulatedTask*>(run_queue_.PopTask(events_.GetTime()));
        if (task == nullptr) {
            return;
        }
        if (!std::exchange(task->has_started, true)) {
            run_queue_.StartTask(*task->group);
            task->on_start();
        }
        if (const double seconds = std::exchange(task->blocked_seconds, 0); seconds > 0) {
            run_queue_.ChargeBlockedTime(*task->group, ConvertSeconds(seconds));
            events_.ScheduleEventAfter(seconds, [=, this] { RunWhenResumed([=, this] { ContinueTask(*task); }); });
        } else {
            RunSlice(*task);
        }
    }
}

void SimulatedWorker::EvictTask() {
    const auto min_size = run_queue_.FindMinSizeToEvict();
    if (!min_size) {
        return;
    }
    SimulatedTask* victim = nullptr;
    run_queue_.RemoveTasksIf([&](ScheduledTask* waiting_task) {
        auto* task = static_cast<SimulatedTask*>(waiting_task);
        if (task->has_started && task->group->size >= *min_size &&
            (victim == nullptr || task->used_seconds < victim->used_seconds)) {
            victim = task;
        }
        return false;
    });
    if (victim != nullptr) {
        run_queue_.RemoveTasksIf([&](const ScheduledTask* task) { return task == victim; });
        evicted_seconds_ += victim->used_seconds;
        victim->cpu_seconds += std::exchange(victim->used_seconds, 0);
        victim->has_started = false;
        run_queue_.RestartTask(*victim->group, *victim);
    }
}

void SimulatedWorker::RunSlice(SimulatedTask& task) {
    const double cpu_seconds = std::min(task.cpu_seconds, std::chrono::duration<double>(options_.time_slice).count());
    const double seconds = (cpu_seconds * get_slowdown_()) + std::exchange(preempted_seconds_, 0);
    task.cpu_seconds -= cpu_seconds;
    task.used_seconds += cpu_seconds;
    busy_seconds_ += seconds;
    --free_slot_count_;
    run_queue_.ChargeService(*task.group, ConvertSeconds(cpu_seconds));
    events_.ScheduleEventAfter(seconds, [this, &task] {
        RunWhenResumed([this, &task] {
            ++free_slot_count_;
            ContinueTask(task);
        });
    });
}

void SimulatedWorker::ContinueTask(SimulatedTask& task) {
    if (task.is_cancelled) {
        RemoveTask(task);
    } else if (task.cpu_seconds > 0) {
        RunQueue::RequeueTask(*task.group, task);
    } else {
        const auto on_finish = std::move(task.on_finish);
        RemoveTask(task);
        on_finish();
    }
    DispatchTasks();
}

void SimulatedWorker::RemoveTask(SimulatedTask& task) {
    run_queue_.FinishTask(*task.group, events_.GetTime());
    if (--task_counts_[task.query_id] == 0) {
        task_counts_.erase(task.query_id);
    }
    tasks_.erase(&task);
}

}  // namespace splitplan
