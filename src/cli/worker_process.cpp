#include "cli/worker_process.hpp"

#include <spdlog/spdlog.h>

#include "base/shutdown_signal.hpp"
#include "catalog/membership.hpp"
#include "catalog/membership_service.hpp"
#include "containment/shared_heap.hpp"
#include "rpc/server.hpp"
#include "worker/cache_sweeper.hpp"
#include "worker/heap_usage.hpp"
#include "worker/task_usage.hpp"
#include "worker/worker_service.hpp"
#include "write/compaction/compaction_service.hpp"

namespace splitplan {
namespace {

/// Calls that are still running after this time are cancelled, and coordinators retry them on other workers.
constexpr std::chrono::seconds kDrainTimeout{5};
constexpr std::chrono::milliseconds kMonitorInterval{25};

}  // namespace

void RunWorker(const proto::NodeConfig& config, bool is_crash_restart) {
    const auto object_store = CreateS3ObjectStore(config.object_store());
    WorkerResources worker(config, *object_store);
    const proto::WorkerConfig& limits = worker.config.worker();
    ConfigureMalloc(limits.thread_count());
    const PeriodicTask monitor("resource monitor", kMonitorInterval, [&] {
        worker.scheduler.ReclaimStalledSlots();
        ReleaseExpiredHeapPages();
        worker.resident_memory.ResizeCache(worker.column_cache);
    });
    const CacheSweeper cache_sweeper(*object_store, worker.column_cache.GetDiskCache());
    WorkerService worker_service(worker, is_crash_restart);
    WorkerExchangeService exchange_service(worker);
    CompactionService compaction_service(worker.config, *object_store, worker.operator_memory);
    TaskUsageService usage_service(config.security());
    std::atomic<bool> has_registered = false;
    MembershipService membership_service(config.security(), [&](const proto::NodeRecord& node) {
        return has_registered && node.name() == config.name();
    });
    const auto server = StartInternalServer(
        config.internal_address(), config.security(),
        {&worker_service, &exchange_service, &compaction_service, &usage_service, &membership_service});
    {
        const NodeRegistration registration(config.catalog(), worker.channels,
                                            {.name = config.name(),
                                             .address = config.internal_address(),
                                             .thread_count = limits.thread_count(),
                                             .memory_limit_bytes = limits.memory_limit_bytes()},
                                            NodeRole::kWorker, [&] { has_registered = true; });
        spdlog::info("worker started address={} thread_count={} memory_limit_bytes={}", config.internal_address(),
                     limits.thread_count(), limits.memory_limit_bytes());
        WaitForShutdownSignal();
    }
    spdlog::info("worker is draining");
    worker_service.DrainStreams();
    server->Shutdown(std::chrono::system_clock::now() + kDrainTimeout);
}

}  // namespace splitplan
