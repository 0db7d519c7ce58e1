#include <random>
#include <thread>

#include "benchmarks.hpp"

namespace splitplan {

Measurements MeasurePins(Database& database, PinMethod method, bool is_batched, size_t thread_count) {
    constexpr size_t kPinsPerThread = 100;
    constexpr double kPinsPerSecond = 20;
    database.PinHead();
    Catalog& catalog = database.GetCatalog();
    catalog.GetClient().SelectLeader();
    const RenewedLease lease(catalog.GetClient(), catalog.GetLeaseTtl());
    const std::function<bool()> run_transaction = [&] {
        if (method == PinMethod::kRead) {
            return catalog.ReadHead().has_pin;
        }
        EtcdTransaction transaction;
        transaction.ReadRange({.begin = "database/head"}).PutValue("benchmark/pin", "holder", lease.GetId());
        return catalog.GetClient().RunTransaction(transaction).succeeded();
    };
    BatchedCall<bool> batched_call(run_transaction);

    std::vector<double> latencies(thread_count * kPinsPerThread);
    RunThreads(thread_count, [&](size_t thread_index) {
        std::mt19937_64 random(thread_index);
        for (double& latency : std::span(latencies).subspan(thread_index * kPinsPerThread, kPinsPerThread)) {
            std::this_thread::sleep_for(
                std::chrono::duration<double>(std::exponential_distribution(kPinsPerSecond)(random)));
            latency = MeasureMilliseconds([&] { is_batched ? batched_call.GetResult() : run_transaction(); });
        }
    });
    return {{"pin_count", latencies.size()},
            {"p50_ms", GetPercentile(latencies, 50)},
            {"p99_ms", GetPercentile(latencies, 99)}};
}

}  // namespace splitplan
