// Measures one task: always its CPU time, waits and output, and on request each of its operators.
#pragma once

#include <duckdb/main/client_context.hpp>

#include <chrono>
#include <deque>
#include <functional>

#include "proto/task.pb.h"
#include "worker/task_usage.hpp"

namespace duckdb {
class ProfilingNode;
}

namespace splitplan {

struct StageContext;

/// DuckDB's profiler times DuckDB's operators. Sources, fused operators and the output can wait for I/O or for a CPU
/// slot, so they are timed with Scope, which counts only CPU time. An instance belongs to the thread that creates it.
class TaskProfiler {
public:
    using BlockingRunner = std::function<void(const std::function<void()>& operation)>;

    /// The key of the physical operator parameter that holds the result of AddSource.
    static constexpr const char* kSourceIndexKey = "source_index";

    /// Charges the thread's CPU time to `profile`, except during nested scopes. Does nothing if `profile` is null.
    class Scope {
    public:
        explicit Scope(proto::OperatorProfile* profile);
        Scope(const Scope&) = delete;
        Scope& operator=(const Scope&) = delete;
        ~Scope();

    private:
        TaskProfiler* profiler_;
        proto::OperatorProfile* outer_profile_ = nullptr;
    };

    /// Construct it when the task starts.
    TaskProfiler(const StageContext& stage, uint32_t attempt_id);
    TaskProfiler(const TaskProfiler&) = delete;
    TaskProfiler& operator=(const TaskProfiler&) = delete;
    ~TaskProfiler();

    /// Returns the profiler of the calling thread's task, or null unless that task profiles operators.
    static TaskProfiler* FindOperatorProfiler();
    /// Returns the profile of the operator that encodes the output, or null as FindOperatorProfiler does.
    static proto::OperatorProfile* FindOutputProfile();

    /// Returns a runner that counts the duration of its operations as I/O.
    BlockingRunner MeasureIo(BlockingRunner run_blocking);
    /// Omits the CPU time of `operation` from that of the task.
    void RunUntimed(const std::function<void()>& operation) { cpu_timer_.RunUntimed(operation); }

    /// Enclose one execution of the task's plan. A failed execution needs no FinishPlan.
    void StartPlan(duckdb::ClientContext& context);
    void FinishPlan();
    /// Sets the CPU time and the profile of `result`, whose units must be set.
    void FinishTask(proto::TaskResult& result);

    /// Returns the index of a new source. Without `input_id`, it is the one that reads from the fused operators.
    size_t AddSource(std::optional<uint32_t> input_id);
    proto::OperatorProfile& GetSource(size_t source_index) { return sources_.at(source_index); }
    /// Returns an unnamed operator above the preceding ones. The first is the scan.
    proto::OperatorProfile& AddFusedOperator() { return fused_operators_.emplace_back(); }
    /// Calls `fuse`, and names the fused operators that it adds after `logical`, or KEY_FILTER if that is null. If it
    /// returns true without adding one, `logical` is listed in the details of the last. Works without a profiler too.
    static bool DescribeFusion(const duckdb::LogicalOperator* logical, const std::function<bool()>& fuse);

private:
    /// Charges the time since the last call to `active_profile_`, and replaces that with `profile`.
    proto::OperatorProfile* SwitchOperator(proto::OperatorProfile* profile);
    void AppendOperator(proto::OperatorProfile profile, uint32_t depth);
    /// Adds the indexes of the operators that DuckDB timed to `timed_indexes`.
    void AppendSubtree(const duckdb::ProfilingNode& node, std::vector<int>& timed_indexes);

    bool profiles_operators_;
    proto::TaskProfile profile_;
    std::chrono::steady_clock::time_point receive_time_;
    std::chrono::nanoseconds io_duration_;
    TaskCpuTimer cpu_timer_;
    duckdb::ClientContext* context_ = nullptr;
    proto::OperatorProfile output_;
    std::deque<proto::OperatorProfile> sources_;
    std::deque<proto::OperatorProfile> fused_operators_;
    proto::OperatorProfile* active_profile_ = nullptr;
    std::chrono::steady_clock::time_point switch_time_;
    std::chrono::nanoseconds switch_cpu_time_{0};  ///< The thread's CPU clock at `switch_time_`, or an upper bound.
};

}  // namespace splitplan
