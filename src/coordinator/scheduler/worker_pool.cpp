#include "coordinator/scheduler/worker_pool.hpp"

#include <algorithm>
#include <unordered_map>

namespace splitplan {
namespace {

constexpr std::chrono::seconds kHedgeInterval{1};
constexpr int kHedgeBurstCount = 16;
constexpr ptrdiff_t kMaxOverdueProbeCount = 8;
constexpr std::chrono::seconds kTimeoutExtensionPeriod{10};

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
    std::ranges::transform(workers, hashes.begin(), &WorkerClient::GetNameHash);
    return hashes;
}

WorkerPool::WorkerPool(std::function<Membership()> get_membership, ChannelPool& channels,
                       std::chrono::milliseconds probe_timeout, size_t max_fan_out)
    : get_membership_(std::move(get_membership)),
      channels_(channels),
      probe_timeout_(probe_timeout),
      max_fan_out_(max_fan_out) {}

WorkerList SelectUsableWorkers(const WorkerList& workers) {
    const auto now = SchedulerClock::now();
    WorkerList responsive_workers;
    for (const auto& worker : workers) {
        if (worker->IsResponsive(now)) {
            responsive_workers.push_back(worker);
        }
        if (!worker->IsResponsive(now) || worker->HasOverdueProbe(now)) {
            worker->StartProbe(now);
        }
    }
    return responsive_workers.empty() ? workers : responsive_workers;
}

std::shared_ptr<const WorkerList> WorkerPool::ListRegisteredWorkers() {
    const std::scoped_lock lock(mutex_);
    Membership membership = get_membership_();
    if (membership == membership_) {
        return workers_;
    }
    std::unordered_map<std::string, std::shared_ptr<WorkerClient>> known_workers;
    for (const auto& worker : *workers_) {
        known_workers[worker->GetDescription().name] = worker;
    }
    WorkerList workers;
    for (const NodeDescription& description : *membership) {
        const auto& known_worker = known_workers[description.name];
        const bool is_unchanged = known_worker && known_worker->GetDescription() == description;
        workers.push_back(is_unchanged ? known_worker
                                       : std::make_shared<WorkerClient>(description, channels_, probe_timeout_));
        workers.back()->SetProbeTimeout(
            membership->size() > max_fan_out_ ? std::max(probe_timeout_, kLargeClusterProbeTimeout) : probe_timeout_);
    }
    membership_ = std::move(membership);
    workers_ = std::make_shared<WorkerList>(std::move(workers));
    return workers_;
}

std::shared_ptr<const WorkerList> WorkerPool::ListCompatibleWorkers() {
    auto workers = ListRegisteredWorkers();
    const std::scoped_lock lock(mutex_);
    if (workers != compatible_workers_) {
        for (const auto& worker : *workers) {
            CheckExchangeVersion(worker->GetDescription().name, worker->GetDescription().exchange_version);
        }
        compatible_workers_ = workers;
    }
    return workers;
}

std::shared_ptr<const WorkerGrid> WorkerPool::GetGrid(const std::shared_ptr<const WorkerList>& workers) {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(grid_workers_, workers) != workers) {
        grid_ = std::make_shared<WorkerGrid>(*workers);
    }
    return grid_;
}

void WorkerPool::ExtendProbeTimeoutsIfOverloaded(SchedulerClock::time_point now) {
    const auto workers = ListRegisteredWorkers();
    const auto has_overdue_probe = [&](const auto& worker) { return worker->HasOverdueProbe(now); };
    if (workers->size() <= max_fan_out_ ||
        std::ranges::count_if(*workers, has_overdue_probe) <= kMaxOverdueProbeCount) {
        return;
    }
    for (const auto& worker : *workers) {
        worker->ExtendProbeTimeout(now + kTimeoutExtensionPeriod);
    }
}

bool WorkerPool::TryReserveHedge(SchedulerClock::time_point now) {
    const std::scoped_lock lock(mutex_);
    if (hedge_refill_time_ >= now + (kHedgeBurstCount * kHedgeInterval)) {
        return false;
    }
    hedge_refill_time_ = std::max(hedge_refill_time_, now) + kHedgeInterval;
    return true;
}

}  // namespace splitplan
