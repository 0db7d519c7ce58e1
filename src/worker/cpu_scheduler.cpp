#include "worker/cpu_scheduler.hpp"

#include <absl/cleanup/cleanup.h>
#include <prometheus/counter.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/metrics.hpp"
#include "base/thread.hpp"

namespace splitplan {

using std::chrono::steady_clock;

namespace {

/// A task that reads from a paused peer or stores a segment exits only afterwards, so another is then evicted too.
constexpr std::chrono::milliseconds kEvictionTimeout{200};

/// Unlike elapsed time, it omits the time in which the kernel or the hypervisor ran something else.
std::chrono::nanoseconds GetCpuTime(std::jthread& thread) {
    clockid_t clock_id{};
    pthread_getcpuclockid(thread.native_handle(), &clock_id);
    timespec time{};
    clock_gettime(clock_id, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void RecordEvictedCpuTime(const std::string& resource, std::chrono::nanoseconds cpu_time) {
    static auto& discarded_seconds = prometheus::BuildCounter()
                                         .Name("splitplan_evicted_task_cpu_seconds_total")
                                         .Help("CPU time of tasks that were evicted to make room for smaller queries")
                                         .Register(*GetMetricsRegistry());
    discarded_seconds.Add({{"resource", resource}}).Increment(std::chrono::duration<double>(cpu_time).count());
}

QueryProfile ReadQueryProfile(const proto::QueryPriority& priority) {
    using std::chrono::microseconds;
    QueryProfile profile{.age = microseconds(priority.age_microseconds()),
                         .expected_service = microseconds(priority.expected_service_microseconds()),
                         .attained_service = microseconds(priority.attained_service_microseconds()),
                         .routine_service = microseconds(priority.routine_service_microseconds()),
                         .is_deferred = priority.is_deferred()};
    if (!priority.has_routine_service_microseconds() && !priority.is_deferred()) {
        profile.routine_service = std::chrono::hours(1);  // A user's first query defines what is usual for it.
    }
    if (priority.has_timeout_microseconds()) {
        profile.timeout = microseconds(priority.timeout_microseconds());
    }
    return profile;
}

void ScheduledTask::Thread::PinToCurrentCore() {
    cpu_set_t allowed_cores{};
    cpu_set_t current_core{};
    CPU_SET(sched_getcpu(), &current_core);
    if (pthread_getaffinity_np(handle.native_handle(), sizeof(cpu_set_t), &allowed_cores) == 0 &&
        pthread_setaffinity_np(handle.native_handle(), sizeof(cpu_set_t), &current_core) == 0) {
        saved_affinity = allowed_cores;
    }
}

void ScheduledTask::Thread::RestoreAffinity() {
    if (const auto allowed_cores = std::exchange(saved_affinity, std::nullopt)) {
        sched_setaffinity(0, sizeof(cpu_set_t), &*allowed_cores);
    }
}

bool ScheduledTask::YieldCpu() {
    if (is_blocked_ || steady_clock::now() - slice_start_time_ < scheduler_->options_.time_slice) {
        return false;
    }
    std::unique_lock lock(scheduler_->mutex_);
    scheduler_->ReleaseSlot(*this);
    scheduler_->WaitForSlot(*this, lock);
    return true;
}

void ScheduledTask::RunBlocking(const std::function<void()>& operation) {
    if (is_blocked_) {
        operation();
        return;
    }
    {
        const std::scoped_lock lock(scheduler_->mutex_);
        scheduler_->ReleaseSlot(*this);
        blocked_time_ = steady_clock::now();
        scheduler_->DispatchTasks(thread_);
    }
    is_blocked_ = true;
    const absl::Cleanup reacquire_slot = [this] {
        is_blocked_ = false;
        std::unique_lock lock(scheduler_->mutex_);
        scheduler_->ChargeBlockedTime(*this);
        blocked_time_.reset();
        scheduler_->WaitForSlot(*this, lock);
    };
    operation();
}

void ScheduledTask::RunMemoryWait(const std::function<void()>& operation) {
    {
        const std::scoped_lock lock(scheduler_->mutex_);
        ++group_->memory_wait_count;
    }
    RunBlocking([&] {
        const absl::Cleanup end_wait = [this] {
            const std::scoped_lock lock(scheduler_->mutex_);
            --group_->memory_wait_count;
        };
        operation();
    });
}

void ScheduledTask::RunUncharged(const std::function<void()>& operation) {
    {
        const std::scoped_lock lock(scheduler_->mutex_);
        is_uncharged_ = true;
    }
    const absl::Cleanup end_slice = [this] {
        std::unique_lock lock(scheduler_->mutex_);
        scheduler_->ReleaseSlot(*this);
        is_uncharged_ = false;
        scheduler_->WaitForSlot(*this, lock);
    };
    operation();
}

void ScheduledTask::ReportLoadCosts(proto::ExecutionStatistics& statistics) const {
    statistics.set_store_load_microseconds(group_->load_account->unreported_store_microseconds.exchange(0));
    statistics.set_disk_load_microseconds(group_->load_account->unreported_disk_microseconds.exchange(0));
}

bool ScheduledTask::TryRestart() {
    const std::scoped_lock lock(scheduler_->mutex_);
    should_restart_ = is_evicted_ && !call_stop_token_.stop_requested();
    return should_restart_;
}

void ScheduledTask::PromoteTask() {
    const std::scoped_lock lock(scheduler_->mutex_);
    is_promoted_ = true;
    if (thread_->running_task == nullptr) {
        scheduler_->QueuePromotedTasks();
    }
}

CpuScheduler::CpuScheduler(const SchedulerOptions& options)
    : options_(options), run_queue_(options), free_slot_count_(options.slot_count) {
    const std::scoped_lock lock(mutex_);
    AddIdleThread();  // One thread is enough to finish every task.
}

CpuScheduler::~CpuScheduler() {
    std::unique_lock lock(mutex_);
    tasks_finished_.wait(lock, [this] { return tasks_.empty(); });
    is_stopping_ = true;
    for (Thread& thread : threads_) {
        thread.slot_granted.notify_one();
    }
}

void CpuScheduler::SubmitTasks(const std::string& user, const std::string& group_id,
                               std::vector<TaskFunction> functions, const std::stop_token& stop_token,
                               const QueryProfile& profile) {
    const std::scoped_lock lock(mutex_);
    if (tasks_.size() >= options_.max_queued_task_count) {
        throw Error(ErrorCode::kOverloaded,
                    "the worker has reached max_queued_task_count={}; run the query again later",
                    options_.max_queued_task_count);
    }
    for (TaskFunction& function : functions) {
        ScheduledTask& task = tasks_.emplace_back();
        task.scheduler_ = this;
        task.function_ = std::move(function);
        task.call_stop_token_ = stop_token;
        task.position_ = std::prev(tasks_.end());
        task.group_ = &run_queue_.AddTask(user, group_id, task, profile, steady_clock::now());
    }
    DispatchTasks();
}

void CpuScheduler::SubmitTasks(const proto::RunTasksRequest& request, std::vector<TaskFunction> functions,
                               const std::stop_token& stop_token) {
    QueryProfile profile = ReadQueryProfile(request.priority());
    profile.is_background = request.is_background();
    profile.is_urgent = request.is_urgent();
    SubmitTasks(request.user(), request.query_id(), std::move(functions), stop_token, profile);
}

void CpuScheduler::PromoteCancelledTasks() {
    const std::scoped_lock lock(mutex_);
    QueuePromotedTasks();
    DispatchTasks();
}

void CpuScheduler::ReclaimStalledSlots() {
    const std::scoped_lock lock(mutex_);
    const auto stall_time = steady_clock::now() - options_.stall_timeout;
    for (Thread& thread : threads_) {
        if (thread.started_task != nullptr) {
            ChargeBlockedTime(*thread.started_task);
        }
        if (thread.running_task == nullptr || thread.running_task->slice_start_time_ > stall_time) {
            continue;
        }
        ChargeService(*thread.running_task);
        if (!thread.is_stalled) {
            thread.is_stalled = true;
            ++free_slot_count_;
        }
    }
    DispatchTasks();
}

bool CpuScheduler::WaitForIdleSlot(std::chrono::nanoseconds timeout) {
    std::unique_lock lock(mutex_);
    return slot_idled_.wait_until(lock, last_idle_time_ + timeout, [this] { return has_idle_slot_; });
}

void CpuScheduler::RunThread(Thread& thread) {
    std::unique_lock lock(mutex_);
    while (true) {
        thread.slot_granted.wait(lock, [&] { return thread.running_task != nullptr || is_stopping_; });
        if (is_stopping_) {
            return;
        }
        ScheduledTask& task = *thread.running_task;
        task.slice_start_time_ = steady_clock::now();
        lock.unlock();
        thread.RestoreAffinity();
        {
            const std::stop_callback forward_stop(task.call_stop_token_, [&] { task.run_stop_source_.request_stop(); });
            task.function_(task);
        }
        if (!task.should_restart_) {
            task.function_ = nullptr;
        }
        lock.lock();
        ReleaseSlot(task);
        thread.started_task = nullptr;
        task.thread_ = nullptr;
        if (std::exchange(task.is_evicted_, false)) {
            next_eviction_time_ = {};
        }
        if (std::exchange(task.should_restart_, false)) {
            run_queue_.RestartTask(*task.group_, task);
            QueuePromotedTasks();  // The call can have been cancelled since TryRestart.
        } else {
            run_queue_.FinishTask(*task.group_, steady_clock::now());
            tasks_.erase(task.position_);
        }
        idle_threads_.push_back(&thread);  // Last in, first out: this thread runs the next task without a switch.
        DispatchTasks(&thread);
        tasks_finished_.notify_one();
    }
}

void CpuScheduler::DispatchTasks(const Thread* releasing_thread) {
    while (free_slot_count_ > 0) {
        EvictTask();
        ScheduledTask* task = PopRunnableTask();
        if (task == nullptr) {
            has_idle_slot_ = true;
            slot_idled_.notify_all();
            return;
        }
        if (task->thread_ == nullptr) {
            StartTask(*task);
        }
        if (releasing_thread != nullptr && std::exchange(releasing_thread, nullptr) != task->thread_) {
            task->thread_->PinToCurrentCore();
        }
        --free_slot_count_;
        task->slice_start_time_ = steady_clock::now();
        task->thread_->running_task = task;
        task->thread_->slot_granted.notify_one();
    }
    if (std::exchange(has_idle_slot_, false)) {
        last_idle_time_ = steady_clock::now();
    }
}

ScheduledTask* CpuScheduler::PopRunnableTask() {
    const bool can_start_task = EnsureIdleThread();
    const auto position = std::ranges::find_if(
        promoted_tasks_, [&](const ScheduledTask* task) { return can_start_task || task->thread_ != nullptr; });
    if (position == promoted_tasks_.end()) {
        return run_queue_.PopTask(steady_clock::now(), can_start_task);
    }
    ScheduledTask* task = *position;
    promoted_tasks_.erase(position);
    return task;
}

void CpuScheduler::StartTask(ScheduledTask& task) {
    task.thread_ = idle_threads_.back();
    idle_threads_.pop_back();
    task.thread_->started_task = &task;
    task.run_stop_source_ = std::stop_source();
    task.service_ = {};
    run_queue_.StartTask(*task.group_);
}

void CpuScheduler::EvictTask() {
    const auto min_size = run_queue_.FindMinSizeToEvict();
    if (!min_size || steady_clock::now() < next_eviction_time_) {
        return;
    }
    ScheduledTask* victim = nullptr;
    for (const Thread& thread : threads_) {
        ScheduledTask* task = thread.started_task;
        if (task == nullptr || thread.running_task != nullptr || task->ShouldExit()) {
            continue;
        }
        if (task->group_->size >= *min_size && !task->group_->profile.is_background &&
            (victim == nullptr || task->service_ < victim->service_)) {
            victim = task;
        }
    }
    if (victim == nullptr) {
        return;
    }
    RecordEvictedCpuTime("started_tasks", victim->service_);
    victim->is_evicted_ = true;
    victim->run_stop_source_.request_stop();
    next_eviction_time_ = steady_clock::now() + kEvictionTimeout;
    QueuePromotedTasks();
}

void CpuScheduler::QueuePromotedTasks() {
    run_queue_.RemoveTasksIf([this](ScheduledTask* task) {
        const bool is_promoted = std::exchange(task->is_promoted_, false) || task->ShouldExit();
        if (is_promoted) {
            promoted_tasks_.push_back(task);
        }
        return is_promoted;
    });
}

void CpuScheduler::ChargeService(ScheduledTask& task) {
    const auto cpu_time = GetCpuTime(task.thread_->handle);
    const auto service = cpu_time - std::exchange(task.thread_->charged_cpu_time, cpu_time);
    task.service_ += service;
    if (task.is_uncharged_) {
        run_queue_.ChargeShares(*task.group_, service);
    } else {
        run_queue_.ChargeService(*task.group_, service);
    }
}

void CpuScheduler::ChargeBlockedTime(ScheduledTask& task) {
    if (task.blocked_time_) {
        const auto now = steady_clock::now();
        run_queue_.ChargeBlockedTime(*task.group_, now - std::exchange(*task.blocked_time_, now));
    }
}

bool CpuScheduler::EnsureIdleThread() {
    if (idle_threads_.empty() && steady_clock::now() >= next_thread_creation_time_) {
        try {
            AddIdleThread();
        } catch (const Error& error) {
            spdlog::warn("tasks are waiting for one of thread_count={}: {}", threads_.size(), error.what());
            next_thread_creation_time_ = steady_clock::now() + std::chrono::seconds(1);
        }
    }
    return !idle_threads_.empty();
}

void CpuScheduler::AddIdleThread() {
    Thread& thread = threads_.emplace_back();
    absl::Cleanup remove_thread = [this] { threads_.pop_back(); };
    thread.handle = StartThread([this, &thread] { RunThread(thread); });
    std::move(remove_thread).Cancel();
    idle_threads_.push_back(&thread);
}

void CpuScheduler::ReleaseSlot(ScheduledTask& task) {
    ChargeService(task);
    task.thread_->running_task = nullptr;
    if (!std::exchange(task.thread_->is_stalled, false)) {
        ++free_slot_count_;
    }
}

void CpuScheduler::WaitForSlot(ScheduledTask& task, std::unique_lock<std::mutex>& lock) {
    if (std::exchange(task.is_promoted_, false) || task.ShouldExit()) {
        promoted_tasks_.push_back(&task);
    } else {
        RunQueue::RequeueTask(*task.group_, task);
    }
    DispatchTasks(task.thread_);
    task.thread_->slot_granted.wait(lock, [&] { return task.thread_->running_task != nullptr; });
    task.slice_start_time_ = steady_clock::now();
    lock.unlock();
    task.thread_->RestoreAffinity();
}

}  // namespace splitplan
