// The state that all tasks of a worker share, and the division of its memory limit.
#pragma once

#include "rpc/channel.hpp"
#include "scan/column_cache.hpp"
#include "worker/cancellation_monitor.hpp"
#include "worker/cpu_scheduler.hpp"
#include "worker/input_cache.hpp"
#include "worker/operator_memory.hpp"
#include "worker/plan_executor.hpp"
#include "worker/resident_memory.hpp"
#include "worker/unit_store.hpp"

namespace splitplan {

/// Honors the affinity mask and the cgroup's CPU quota.
uint32_t CountAvailableCores();

/// Members are declared before those that use them. Thread-safe.
struct WorkerResources {
    /// Deletes the spill files of an earlier process. Throws INVALID_ARGUMENT if the memory settings are too small.
    WorkerResources(const proto::NodeConfig& node_config, ObjectStore& object_store);

    const proto::NodeConfig config;  ///< With every default of `config.worker` filled in.
    ObjectStore& object_store;
    const std::filesystem::path segment_directory;  ///< For the files of write tasks.
    ChannelPool channels;
    CancellationMonitor cancellation_monitor;
    ResidentMemory resident_memory;
    ColumnCache column_cache;
    BatchStorage batch_storage;
    UnitStore units;
    InputCache inputs;
    OperatorMemory operator_memory;
    PlanExecutorPool executors;
    CpuScheduler scheduler;
};

}  // namespace splitplan
