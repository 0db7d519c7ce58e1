#include "scheduler/worker_pool.hpp"

#include <algorithm>
#include <unordered_map>

namespace splitplan {
namespace {

// Hedges of responsive workers are meant for rare events. The burst covers the tasks of one worker and stage.
constexpr std::chrono::seconds kHedgeInterval{1};
constexpr int kHedgeBurstCount = 16;
/// Each return of a worker that is still slow delays some queries.
constexpr std::chrono::seconds kEjectionDuration{5};
constexpr size_t kWorkersPerEjection = 10;
/// The substitutes of an ejected worker are overloaded, and can reach the limit on ejections just before it returns.
constexpr double kReplacementLateTaskShare = 0.7;
/// This many workers can be slow together by chance.
constexpr size_t kMaxIndependentDelayCount = 8;
/// Short enough that the tasks of paused workers are still hedged before their keepalive fails them.
constexpr SchedulerDuration kMaxTimeoutExtension = std::chrono::seconds(4);

/// Returns the age that the probes of more than `worker_count` workers have reached.
SchedulerDuration FindSharedProbeAge(const WorkerList& workers, size_t worker_count, SchedulerTime now) {
    if (workers.size() <= worker_count) {
        return {};
    }
    std::vector<SchedulerDuration> ages(workers.size());
    std::ranges::transform(workers, ages.begin(), [&](const auto& worker) { return worker->GetProbeAge(now); });
    std::ranges::nth_element(ages, ages.begin() + static_cast<ptrdiff_t>(worker_count), std::greater());
    return ages[worker_count];
}

}  // namespace

uint32_t CountThreads(const WorkerList& workers) {
    uint32_t thread_count = 0;
    for (const auto& worker : workers) {
        thread_count += worker->GetDescription().thread_count;
    }
    return thread_count;
}

std::vector<uint64_t> ListNameHashes(const WorkerList& workers) {
    std::vector<uint64_t> hashes(workers.size());
    std::ranges::transform(workers, hashes.begin(), &WorkerStatus::GetNameHash);
    return hashes;
}

void RecordScanLatencies(const std::vector<TaskLatency>& tasks) {
    if (tasks.size() <= kMaxIndependentDelayCount) {
        return;
    }
    std::chrono::duration<double> total_latency = std::chrono::microseconds(1);
    for (const TaskLatency& task : tasks) {
        total_latency += task.latency;
    }
    for (const TaskLatency& task : tasks) {
        task.worker->RecordRelativeLatency(task.latency * std::ssize(tasks) / total_latency);
    }
}

WorkerPool::WorkerPool(Options options, SchedulerTime now)
    : options_(std::move(options)),
      timeouts_(std::make_shared<ProbeTimeouts>(options_.probe_timeout)),
      update_time_(now) {}

WorkerList SelectUsableWorkers(const WorkerList& workers, const ProbeFunction& probe_worker, SchedulerTime now) {
    WorkerList usable_workers;
    for (const auto& worker : workers) {
        if (worker->IsUsable(now)) {
            usable_workers.push_back(worker);
        }
        if (worker->IsSuspected(now)) {
            probe_worker(worker);
        }
    }
    return usable_workers.empty() ? workers : usable_workers;
}

std::shared_ptr<const WorkerList> WorkerPool::ListRegisteredWorkers() {
    const MutexLock lock(mutex_);
    Membership membership = options_.get_membership();
    if (membership == membership_) {
        return workers_;
    }
    std::unordered_map<std::string, std::shared_ptr<WorkerStatus>> known_workers;
    for (const auto& worker : *workers_) {
        known_workers[worker->GetDescription().name] = worker;
    }
    WorkerList workers;
    for (const NodeDescription& description : *membership) {
        const auto& known_worker = known_workers[description.name];
        const bool is_unchanged = known_worker && known_worker->GetDescription() == description;
        workers.push_back(is_unchanged ? known_worker
                                       : std::make_shared<WorkerStatus>(description, timeouts_, update_time_,
                                                                        options_.create_client(description.address)));
    }
    timeouts_->min_timeout = workers.size() > options_.max_fan_out
                                 ? std::max(options_.probe_timeout, kLargeClusterProbeTimeout)
                                 : options_.probe_timeout;
    membership_ = std::move(membership);
    workers_ = std::make_shared<WorkerList>(std::move(workers));
    return workers_;
}

std::shared_ptr<const WorkerList> WorkerPool::ListCompatibleWorkers() {
    auto workers = ListRegisteredWorkers();
    const MutexLock lock(mutex_);
    if (workers != compatible_workers_) {
        for (const auto& worker : *workers) {
            CheckExchangeVersion(worker->GetDescription().name, worker->GetDescription().exchange_version);
        }
        compatible_workers_ = workers;
    }
    return workers;
}

std::shared_ptr<const WorkerGrid> WorkerPool::GetGrid(const std::shared_ptr<const WorkerList>& workers) {
    const MutexLock lock(mutex_);
    if (std::exchange(grid_workers_, workers) != workers) {
        grid_ = std::make_shared<WorkerGrid>(*workers);
    }
    return grid_;
}

SchedulerDuration WorkerPool::UpdateQueueDelay(SchedulerDuration event_delay, SchedulerTime now) {
    const auto workers = ListRegisteredWorkers();
    const size_t fan_out = workers->size() > options_.max_fan_out ? GetGrid(workers)->GetGroupCount() : workers->size();
    const SchedulerDuration probe_delay =
        FindSharedProbeAge(*workers, std::max(kMaxIndependentDelayCount, fan_out / 2), now);
    const MutexLock lock(mutex_);
    update_time_ = now;
    queue_delay_ = UpdatePeakDelay(queue_delay_, std::min(std::max(event_delay, probe_delay), kMaxTimeoutExtension));
    timeouts_->extension =
        std::clamp((kTimeoutPerDelay * queue_delay_) - timeouts_->min_timeout.load(), {}, kMaxTimeoutExtension);
    return queue_delay_;
}

void WorkerPool::EjectWorker(WorkerStatus& worker, SchedulerTime now) {
    const MutexLock lock(mutex_);
    const size_t unusable_count =
        std::ranges::count_if(*workers_, [&](const auto& item) { return !item->IsUsable(now); });
    if (workers_->size() <= 2 || worker.IsEjected(now)) {
        return;
    }
    if (unusable_count * kWorkersPerEjection >= workers_->size()) {
        const auto other_worker = std::ranges::find_if(
            *workers_, [&](const auto& item) { return item->IsEjected(now) && item->IsResponsive(now); });
        if (other_worker == workers_->end() || worker.GetLateTaskShare() <= kReplacementLateTaskShare) {
            return;
        }
        (*other_worker)->EjectUntil(now);
    }
    worker.EjectUntil(now + kEjectionDuration);
}

bool WorkerPool::TryReserveHedge(SchedulerTime now) {
    const MutexLock lock(mutex_);
    if (hedge_refill_time_ >= now + (kHedgeBurstCount * kHedgeInterval)) {
        return false;
    }
    hedge_refill_time_ = std::max(hedge_refill_time_, now) + kHedgeInterval;
    return true;
}

}  // namespace splitplan
