#include "simulator/simulation.hpp"

#include <ranges>

#include "simulator/simulated_query.hpp"

namespace splitplan {
namespace {

double ComputePercentile(std::vector<double>& values, size_t percent) {
    std::ranges::sort(values);
    return values.empty() ? 0 : values[values.size() * percent / 100];
}

class ClosedLoopClients {
public:
    explicit ClosedLoopClients(SimulationContext& context) : context_(context) {
        const auto weights = context.options.query_types | std::views::transform(&SimulatedQueryType::weight);
        type_distribution_ = {weights.begin(), weights.end()};
        std::vector<double> activities;
        for (uint32_t rank = 1; rank <= context.options.user_count; ++rank) {
            activities.push_back(1.0 / rank);
        }
        user_distribution_ = {activities.begin(), activities.end()};
        for (uint32_t index = 0; index < context.options.concurrency; ++index) {
            SubmitQuery(index);
        }
    }

    /// Returns the figures since the last call.
    SimulationWindow FinishWindow() {
        const SimulationOptions& options = context_.options;
        SimulationWindow window = std::exchange(context_.window, {});
        const size_t query_count = short_latencies_.size() + long_latencies_.size();
        window.queries_per_second = static_cast<double>(query_count) / options.window_seconds;
        window.short_p50_seconds = ComputePercentile(short_latencies_, 50);
        window.short_p99_seconds = ComputePercentile(short_latencies_, 99);
        window.long_p99_seconds = ComputePercentile(long_latencies_, 99);
        const double previous_busy_seconds = std::exchange(busy_seconds_, context_.cluster.SumBusySeconds());
        window.busy_share = (busy_seconds_ - previous_busy_seconds) /
                            (options.window_seconds * options.worker_count * options.thread_count);
        const double previous_evicted_seconds = std::exchange(evicted_seconds_, context_.cluster.SumEvictedSeconds());
        window.evicted_share = (evicted_seconds_ - previous_evicted_seconds) /
                               (options.window_seconds * options.worker_count * options.thread_count);
        short_latencies_.clear();
        long_latencies_.clear();
        return window;
    }

private:
    void SubmitQuery(size_t client_index) {
        const SimulationOptions& options = context_.options;
        const size_t type_index = options.repeats_queries ? client_index : type_distribution_(context_.random);
        const size_t user_index = options.repeats_queries ? client_index : user_distribution_(context_.random);
        const SimulatedQueryType& type = options.query_types[type_index % options.query_types.size()];
        const auto on_end = [this, client_index, &type,
                             start_seconds = context_.events.GetElapsedSeconds()](bool is_ok) {
            if (is_ok) {
                (type.is_short ? short_latencies_ : long_latencies_)
                    .push_back(context_.events.GetElapsedSeconds() + context_.options.client_seconds - start_seconds);
            } else {
                ++context_.window.error_count;
            }
            context_.events.ScheduleEventAfter(context_.options.client_seconds,
                                               [this, client_index] { SubmitQuery(client_index); });
        };
        std::make_shared<SimulatedQuery>(context_, type, std::to_string(user_index), on_end)->RequestAdmission();
    }

    SimulationContext& context_;
    std::discrete_distribution<size_t> type_distribution_;
    std::discrete_distribution<size_t> user_distribution_;
    std::vector<double> short_latencies_;
    std::vector<double> long_latencies_;
    double busy_seconds_ = 0;
    double evicted_seconds_ = 0;
};

}  // namespace

std::vector<SimulatedQueryType> ListFreightQueryTypes() {
    return {{30, 0.126, 0.001},     {20, 0.252, 0.0018},  {15, 0.042, 0.0015},   {10, 0.126, 0.0008},
            {8, 0.01, 0.0018},      {7, 0.042, 0.0045},   {5, 1, 0.0008, false}, {3, 0.126, 0.012, false},
            {1, 0.5, 0.003, false}, {1, 1, 0.0075, false}};
}

std::vector<SimulatedQueryType> ListDenseQueryTypes(const std::vector<double>& milliseconds) {
    std::vector<SimulatedQueryType> types = ListFreightQueryTypes();
    for (size_t index = 0; index < types.size(); ++index) {
        types[index].table_share = 1;
        types[index].row_group_seconds = milliseconds.at(index) / 1000 / SimulationOptions().row_groups_per_thread;
    }
    return types;
}

std::vector<SimulationWindow> RunSimulation(const SimulationOptions& options) {
    SimulationContext context{.options = options};
    ClosedLoopClients clients(context);
    std::vector<SimulationWindow> windows;
    for (uint32_t index = 1; index <= options.window_count; ++index) {
        if (index == options.window_count) {
            context.cluster.InjectFault();
        }
        context.events.RunUntil(index * options.window_seconds);
        windows.push_back(clients.FinishWindow());
    }
    return windows;
}

}  // namespace splitplan
