// A seeded discrete-event simulation of a cluster. Admission, placement, hedging, retries, cache warming and each
// worker's run queue are the product's code. Costs, the network and the relays are a model, without shuffles or merges.
// See journal/scheduler-core.md.
#pragma once

#include <cstdint>
#include <vector>

namespace splitplan {

/// A scan of the newest row groups, followed by one task that combines the outputs.
struct SimulatedQueryType {
    double weight = 1;
    double table_share = 1;
    double row_group_seconds = 0.001;  ///< CPU time.
    bool is_short = true;
};

/// Returns a model of the freight traffic.
std::vector<SimulatedQueryType> ListFreightQueryTypes();

/// Returns the ten freight queries, each of which needs its element of `milliseconds` per worker thread.
std::vector<SimulatedQueryType> ListDenseQueryTypes(const std::vector<double>& milliseconds);

/// A pause stops a whole worker. After a kill, its calls fail, and it leaves the membership some seconds later. With
/// slow storage, it answers probes but each of its tasks waits until the fault ends. A starved worker is ten times
/// slower.
enum class SimulatedFault : uint8_t { kNone, kPause, kKill, kSlowStorage, kStarvation };

struct SimulationOptions {
    uint64_t seed = 1;
    std::vector<SimulatedQueryType> query_types = ListFreightQueryTypes();
    uint32_t concurrency = 150;  ///< Queries in flight, in a closed loop.
    uint32_t user_count = 400;   ///< Their activity is Zipf-distributed.
    /// Each client is a user of its own, and repeats the element of `query_types` with its index.
    bool repeats_queries = false;
    double client_seconds = 0.02;  ///< A client's time for its own work and the round trip.
    double window_seconds = 20;
    uint32_t window_count = 3;
    double cost_deviation = 0;      ///< Of the logarithm of a factor on each query's `row_group_seconds`.
    bool uses_cost_history = true;  ///< Without it, workers order queries by their attained service.

    uint32_t worker_count = 40;
    uint32_t thread_count = 1;
    uint32_t max_started_task_count = 24;
    uint32_t row_groups_per_thread = 5;
    uint32_t coordinator_count = 3;
    uint32_t max_fan_out = 48;
    double task_seconds = 0.006;       ///< The fixed CPU time of a task.
    double message_seconds = 0.0001;   ///< A coordinator's CPU time per call or probe, and again per reply.
    double relay_seconds = 0;          ///< A relay's CPU time per task that it forwards, which preempts its own tasks.
    double network_seconds = 0.0005;   ///< One hop.
    double store_seconds = 0.3;        ///< The wait of a task that reads a row group that its worker has not cached.
    uint32_t cached_choice_count = 3;  ///< How many of each row group's choices have it at the start.

    double slowdown_deviation = 0.15;  ///< Of the logarithm of each worker's constant slowdown.
    /// Every 10 s, a new sample of this share of the workers becomes three times slower.
    double slow_host_share = 0;
    /// The share of its time in which the hypervisor stops a worker, for exponential times with a mean of 50 ms.
    double steal_share = 0;
    double stalling_host_share = 0;  ///< These workers are stopped for half of the time, for a mean of 200 ms.
    SimulatedFault fault = SimulatedFault::kNone;  ///< It lasts from the start of the last window to the end.
    uint32_t faulty_worker_count = 1;
    /// Sends each scan task to a second worker too. The copy that starts first cancels the other. The product does not
    /// do this, and the model favors it: the second worker is taken to cache the task's row groups.
    bool ties_requests = false;
};

struct SimulationWindow {
    double queries_per_second = 0;
    double short_p50_seconds = 0;
    double short_p99_seconds = 0;
    double long_p99_seconds = 0;
    double busy_share = 0;     ///< Of the workers' threads.
    double evicted_share = 0;  ///< The part of `busy_share` that evictions discarded.
    uint64_t retry_count = 0;
    uint64_t cache_miss_count = 0;
    uint64_t error_count = 0;

    bool operator==(const SimulationWindow&) const = default;
};

/// Returns the figures of the queries that ended in each window. Throws std::logic_error if a query's result does not
/// cover each of its rows exactly once.
std::vector<SimulationWindow> RunSimulation(const SimulationOptions& options);

}  // namespace splitplan
