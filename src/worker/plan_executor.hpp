// Disposable single-threaded DuckDB instances that execute stage plans on the calling thread.
#pragma once

#include <duckdb/main/connection.hpp>

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "base/error.hpp"
#include "icu/icu_library.hpp"
#include "plan/plan_codec.hpp"

namespace splitplan {

struct PlanCallbacks {
    /// Returns the executable plan. It runs inside the plan's transaction.
    std::function<duckdb::unique_ptr<duckdb::LogicalOperator>(duckdb::ClientContext& context)> create_plan;
    /// Receives the output in order.
    std::function<void(duckdb::DataChunk& chunk)> consume_chunk;
    /// Runs between execution steps.
    std::function<void()> yield_cpu;
    bool is_partial = false;  ///< As in proto::Stage.
};

enum class SpillMode : uint8_t {
    kAtLimit,  ///< Faster, but a hash table that doubles just below the memory limit fails the plan.
    kEager,    ///< Operators use their out-of-core algorithms from the start.
    /// Like kEager, with the algorithms that need the least memory: few aggregate partitions, and multipass joins.
    kMinimalMemory,
};

/// One DuckDB instance, with its own memory limit and spill directory. Not thread-safe.
class PlanExecutor {
public:
    PlanExecutor(uint64_t memory_limit_bytes, const std::filesystem::path& spill_directory,
                 IcuLibrary icu_library = IcuLibrary::kShared);

    /// Throws Error. All operator state is destroyed before the method returns or throws.
    void ExecutePlan(const PlanSettings& settings, const PlanCallbacks& callbacks,
                     SpillMode spill_mode = SpillMode::kAtLimit);
    /// Sets the size at which the operators of the next plans spill.
    void SetMemoryLimit(uint64_t limit_bytes);
    // These take no lock, so a signal handler can call them during ExecutePlan.
    [[nodiscard]] uint64_t GetUsedMemoryBytes() const;
    [[nodiscard]] uint64_t GetSpilledBytes() const;
    void PreventReuse() { is_reusable_ = false; }
    /// Returns false after an internal error, which can leave the instance in any state.
    [[nodiscard]] bool IsReusable() const { return is_reusable_; }
    /// After ExecutePlan throws, returns true if the plan reached the memory limit.
    [[nodiscard]] bool HasExhaustedMemory() const { return has_exhausted_memory_; }

private:
    void RunTransaction(const PlanCallbacks& callbacks);

    std::unique_ptr<duckdb::DuckDB> database_;
    std::unique_ptr<duckdb::Connection> connection_;
    bool is_reusable_ = true;
    bool has_exhausted_memory_ = false;
};

/// Reuses executors, because creating one costs far more than a small task. Thread-safe.
class PlanExecutorPool {
public:
    /// Returns the executor to the pool on destruction.
    using Lease = std::unique_ptr<PlanExecutor, std::function<void(PlanExecutor*)>>;

    PlanExecutorPool(uint64_t memory_limit_bytes, std::filesystem::path spill_directory, uint32_t initial_count);

    /// If no executor is idle, passes `run_creation` the operation that creates one.
    Lease AcquireExecutor(IcuLibrary icu_library,
                          const std::function<void(const std::function<void()>& operation)>& run_creation);

private:
    std::unique_ptr<PlanExecutor> CreateExecutor(IcuLibrary icu_library);
    void ReleaseExecutor(IcuLibrary icu_library, std::unique_ptr<PlanExecutor> executor);

    uint64_t memory_limit_bytes_;
    std::filesystem::path spill_directory_;
    std::atomic<uint64_t> created_count_ = 0;
    std::mutex mutex_;
    std::map<IcuLibrary, std::vector<std::unique_ptr<PlanExecutor>>> idle_executors_;
};

/// Returns the Error that `exception` is or wraps, or the one that corresponds to its DuckDB exception type.
Error ConvertExecutionError(const std::exception& exception);

}  // namespace splitplan
