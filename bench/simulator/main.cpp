// Runs one simulation and prints a line per window.
#include <CLI/CLI.hpp>
#include <format>
#include <iostream>

#include "simulator/simulation.hpp"

int main(int argc, char** argv) try {
    using splitplan::SimulatedFault;
    const std::map<std::string, SimulatedFault> faults{{"none", SimulatedFault::kNone},
                                                       {"pause", SimulatedFault::kPause},
                                                       {"kill", SimulatedFault::kKill},
                                                       {"storage", SimulatedFault::kSlowStorage},
                                                       {"starve", SimulatedFault::kStarvation}};
    splitplan::SimulationOptions options;
    CLI::App app("Simulates freight traffic on a cluster; bench/simulator/simulation.hpp describes the options");
    app.option_defaults()->always_capture_default();
    app.add_option("--seed", options.seed);
    app.add_option("--concurrency", options.concurrency);
    app.add_option("--window-seconds", options.window_seconds)->check(CLI::PositiveNumber);
    app.add_option("--windows", options.window_count);
    app.add_option("--cost-deviation", options.cost_deviation)->check(CLI::NonNegativeNumber);
    app.add_option("--cost-history", options.uses_cost_history);
    app.add_option_function<std::vector<double>>(
           "--dense",
           [&](const auto& milliseconds) { options.query_types = splitplan::ListDenseQueryTypes(milliseconds); },
           "The milliseconds that each of q01 to q10 needs per worker thread")
        ->expected(10);
    app.add_option("--users", options.user_count)->check(CLI::PositiveNumber);
    app.add_flag("--repeated-queries", options.repeats_queries);
    app.add_option("--client-seconds", options.client_seconds)->check(CLI::NonNegativeNumber);
    app.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
    app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
    app.add_option("--max-started-tasks", options.max_started_task_count)->check(CLI::PositiveNumber);
    app.add_option("--row-groups-per-thread", options.row_groups_per_thread);
    app.add_option("--coordinators", options.coordinator_count)->check(CLI::PositiveNumber);
    app.add_option("--max-fan-out", options.max_fan_out);
    app.add_option("--task-seconds", options.task_seconds)->check(CLI::PositiveNumber);
    app.add_option("--message-seconds", options.message_seconds);
    app.add_option("--relay-seconds", options.relay_seconds);
    app.add_option("--network-seconds", options.network_seconds);
    app.add_option("--store-seconds", options.store_seconds);
    app.add_option("--cached-choices", options.cached_choice_count);
    app.add_option("--slowdown-deviation", options.slowdown_deviation)->check(CLI::PositiveNumber);
    app.add_option("--slow-host-share", options.slow_host_share)->check(CLI::Range(0.0, 1.0));
    app.add_option("--steal-share", options.steal_share)->check(CLI::Range(0.0, 1.0));
    app.add_option("--stalling-host-share", options.stalling_host_share)->check(CLI::Range(0.0, 1.0));
    app.add_option("--fault", options.fault)->transform(CLI::CheckedTransformer(faults));
    app.add_option("--faulty-workers", options.faulty_worker_count);
    app.add_flag("--tied-requests", options.ties_requests);
    std::vector<std::tuple<double, double, double, bool>> query_types;
    app.add_option("--query-type", query_types,
                   "WEIGHT TABLE_SHARE ROW_GROUP_SECONDS IS_SHORT; replaces the freight mix");
    CLI11_PARSE(app, argc, argv);
    if (!query_types.empty()) {
        options.query_types.clear();
    }
    for (const auto& [weight, table_share, row_group_seconds, is_short] : query_types) {
        options.query_types.push_back({weight, table_share, row_group_seconds, is_short});
    }
    if (options.fault != SimulatedFault::kNone && options.faulty_worker_count >= options.worker_count) {
        throw std::invalid_argument("--faulty-workers must be less than --workers");
    }
    std::cout << "queries/s short_p50_ms short_p99_ms long_p99_ms busy_% evicted_% retries cache_misses errors\n";
    for (const splitplan::SimulationWindow& window : RunSimulation(options)) {
        std::cout << std::format("{:9.1f} {:12.0f} {:12.0f} {:11.0f} {:6.0f} {:9.1f} {:7} {:12} {:6}\n",
                                 window.queries_per_second, 1000 * window.short_p50_seconds,
                                 1000 * window.short_p99_seconds, 1000 * window.long_p99_seconds,
                                 100 * window.busy_share, 100 * window.evicted_share, window.retry_count,
                                 window.cache_miss_count, window.error_count);
    }
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
