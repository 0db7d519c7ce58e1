#include "worker/worker_resources.hpp"

#include <sched.h>
#include <duckdb/common/local_file_system.hpp>

namespace splitplan {
namespace {

constexpr uint64_t kMinQueryMemoryBytes = 128 << 20;
constexpr uint64_t kDefaultDiskCacheBytes = 64ULL << 30;
constexpr uint64_t kDefaultExchangeDiskBytes = 32ULL << 30;
constexpr uint64_t kDefaultMaxQueryDiskBytes = 64ULL << 30;
/// A worker that has had no free CPU slot for this long is saturated, and makes no spare copies of columns.
constexpr std::chrono::seconds kIdleSlotTimeout{1};

// Shares of the memory that the column cache does not take. The remainder covers DuckDB instances, RPC buffers and
// fragmentation.
constexpr uint64_t kOperatorPercent = 55;
constexpr uint64_t kInputPercent = 20;
constexpr uint64_t kBatchPercent = 10;

proto::NodeConfig ApplyDefaults(proto::NodeConfig config) {
    duckdb::LocalFileSystem file_system;
    proto::WorkerConfig worker;
    worker.set_thread_count(CountAvailableCores());
    worker.set_memory_limit_bytes(duckdb::DBConfig::GetSystemAvailableMemory(file_system) / 4 * 3);
    worker.set_disk_cache_bytes(kDefaultDiskCacheBytes);
    worker.set_exchange_disk_bytes(kDefaultExchangeDiskBytes);
    worker.set_max_query_disk_bytes(kDefaultMaxQueryDiskBytes);
    worker.set_upload_ttl_seconds(std::chrono::seconds(kDefaultUploadTtl).count());
    worker.MergeFrom(config.worker());
    if (worker.memory_cache_bytes() == 0) {
        worker.set_memory_cache_bytes(worker.memory_limit_bytes() / 5 * 2);
    }
    if (worker.memory_limit_bytes() < worker.memory_cache_bytes() + kMinQueryMemoryBytes) {
        throw Error(ErrorCode::kInvalidArgument,
                    "memory_limit_bytes={} must exceed memory_cache_bytes={} by {} or more",
                    worker.memory_limit_bytes(), worker.memory_cache_bytes(), kMinQueryMemoryBytes);
    }
    *config.mutable_worker() = worker;
    return config;
}

uint64_t GetMemoryShare(const proto::NodeConfig& config, uint64_t percent) {
    return (config.worker().memory_limit_bytes() - config.worker().memory_cache_bytes()) / 100 * percent;
}

/// A started task holds buffers that no share covers, so small memory limits allow fewer of them.
uint32_t ChooseMaxStartedTaskCount(const proto::WorkerConfig& config) {
    constexpr uint64_t kLimitBytesPerTask = 64 << 20;
    return std::clamp<uint64_t>(config.memory_limit_bytes() / kLimitBytesPerTask, 4 + (2 * config.thread_count()),
                                16 + (8 * config.thread_count()));
}

std::filesystem::path ResetSpillDirectory(const proto::NodeConfig& config, std::string_view name) {
    auto directory = std::filesystem::path(config.data_directory()) / "spill" / name;
    std::filesystem::remove_all(directory);
    CreatePrivateDirectory(directory);
    return directory;
}

}  // namespace

uint32_t CountAvailableCores() {
    cpu_set_t allowed_cores{};
    sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);
    duckdb::LocalFileSystem file_system;
    return std::clamp<uint32_t>(CPU_COUNT(&allowed_cores), 1, duckdb::DBConfig::GetSystemMaxThreads(file_system));
}

WorkerResources::WorkerResources(const proto::NodeConfig& node_config, ObjectStore& object_store)
    : config(ApplyDefaults(node_config)),
      object_store(object_store),
      segment_directory(ResetSpillDirectory(config, "segments")),
      channels(config.security()),
      resident_memory(config.worker()),
      column_cache(object_store,
                   {.directory = std::filesystem::path(config.data_directory()) / "column_cache",
                    .memory_capacity_bytes = config.worker().memory_cache_bytes(),
                    .disk_capacity_bytes = config.worker().disk_cache_bytes(),
                    .thread_count = config.worker().thread_count(),
                    .run_decoder = std::bind_front(&ResidentMemory::RunDecoder, &resident_memory),
                    .wait_for_idle_time = [this] { return scheduler.WaitForIdleSlot(kIdleSlotTimeout); }}),
      batch_storage(ResetSpillDirectory(config, "batches"), GetMemoryShare(config, kBatchPercent)),
      units(std::chrono::seconds(config.worker().upload_ttl_seconds())),
      inputs(GetMemoryShare(config, kInputPercent), std::chrono::seconds(config.worker().upload_ttl_seconds())),
      operator_memory(GetMemoryShare(config, kOperatorPercent), config.worker().thread_count()),
      executors(operator_memory.GetTaskLimitBytes(), ResetSpillDirectory(config, "operators"),
                config.worker().thread_count()),
      scheduler({.slot_count = config.worker().thread_count(),
                 .max_started_task_count = ChooseMaxStartedTaskCount(config.worker())}) {}

}  // namespace splitplan
