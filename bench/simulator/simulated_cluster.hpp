// The machines of a simulation, their faults, and the messages between them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <random>

#include "query/cache/cache_warmer.hpp"
#include "scheduler/admission_controller.hpp"
#include "scheduler/cost_history.hpp"
#include "simulator/simulated_worker.hpp"
#include "simulator/simulation.hpp"

namespace splitplan {

struct SimulatedHost {
    SimulatedWorker worker;
    absl::flat_hash_set<uint64_t> cached_row_groups;  ///< By placement_hash.
    SimulatedFault fault = SimulatedFault::kNone;
};

/// Has one core, which handles its events in arrival order.
struct SimulatedCoordinator {
    SimulatedCoordinator(std::string name, WorkerPool::Options options, SchedulerTime now)
        : address(std::move(name)), pool(std::move(options), now) {}

    std::string address;
    WorkerPool pool;
    AdmissionController admission{{}};
    CostHistory cost_history;
    CacheWarmer warmer{pool};
    SchedulerTime idle_time;
};

/// Not thread-safe.
class SimulatedCluster {
public:
    SimulatedCluster(const SimulationOptions& options, EventQueue& events);

    SimulatedHost& GetHost(const WorkerStatus& worker) { return hosts_[std::stoul(worker.GetDescription().name)]; }
    SimulatedCoordinator& GetCoordinator(uint64_t index) { return coordinators_[index % coordinators_.size()]; }
    /// The newest is first.
    [[nodiscard]] const std::vector<proto::Segment>& GetSegments() const { return segments_; }
    [[nodiscard]] double SumBusySeconds() const;
    [[nodiscard]] double SumEvictedSeconds() const;

    /// Runs `function` once the coordinator has done its earlier work and handled one more message.
    void HandleMessage(SimulatedCoordinator& coordinator, std::function<void()> function);
    /// Runs `function` on `host` after one network hop. A killed host receives nothing.
    void SendMessage(SimulatedHost& host, std::function<void()> function);
    void ProbeWorker(SimulatedCoordinator& coordinator, const std::shared_ptr<WorkerStatus>& worker);
    void WarmCaches(SimulatedCoordinator& coordinator, const ExecutableQuery& query);
    /// Applies `options.fault` to the first workers.
    void InjectFault();

private:
    [[nodiscard]] double GetSlowdown(size_t host_index) const;
    void StealCpu(SimulatedHost& host, double mean_gap_seconds, double mean_pause_seconds);
    void MeasureQueueDelay(SimulatedCoordinator& coordinator);

    const SimulationOptions& options_;
    EventQueue& events_;
    std::mt19937_64 random_{options_.seed};
    std::deque<SimulatedHost> hosts_;
    WorkerPool::Membership membership_;
    std::deque<SimulatedCoordinator> coordinators_;
    std::vector<proto::Segment> segments_;
};

}  // namespace splitplan
