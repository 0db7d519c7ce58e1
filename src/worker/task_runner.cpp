#include "worker/task_runner.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <utf8proc_wrapper.hpp>

#include <algorithm>

#include "base/file.hpp"
#include "base/memory_clearing.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "plan/pass_runner.hpp"
#include "storage/fault_point.hpp"
#include "worker/input_fetch.hpp"
#include "worker/input_source.hpp"
#include "worker/operators/distinct_counts.hpp"
#include "worker/operators/indexed_join.hpp"
#include "worker/operators/ordered_aggregates.hpp"
#include "worker/operators/radix_join.hpp"
#include "worker/operators/rank_filter.hpp"
#include "worker/operators/scan_binding.hpp"
#include "worker/operators/skewed_joins.hpp"
#include "worker/output_writer.hpp"
#include "worker/segment_output.hpp"
#include "worker/task_limits.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

void RecordFailure(const StageContext& stage, const std::exception& exception, proto::TaskResult& result) {
    const Error error = ConvertExecutionError(exception);
    // A message can quote a whole value, and would delay every other reply on the worker's stream.
    constexpr size_t kMaxErrorBytes = 64 << 10;
    std::string& message = *result.mutable_error() = std::string_view(error.what()).substr(0, kMaxErrorBytes);
    // DuckDB's messages quote excerpts that can end inside a character, which a protobuf string cannot.
    duckdb::Utf8Proc::MakeValid(message.data(), message.size());
    if (error.GetCode() != ErrorCode::kCancelled) {
        spdlog::warn("task failed query_id={} stage_id={} code={}", stage.request.query_id(),
                     stage.request.stage().stage_id(), error.GetCodeName());
    }
}

bool ReadsLocalPartition(const StageContext& stage, const proto::Task& task) {
    const std::string& address = stage.worker.config.internal_address();
    return std::ranges::any_of(task.partitioned_inputs(), [&](const proto::TaskInput& input) {
        return std::ranges::count(input.units(), address, &proto::Unit::worker_address) > 0;
    });
}

/// Returns the row count of each partitioned input, by input_id.
std::map<uint32_t, uint64_t> CountPartitionedRows(const proto::Task& task) {
    std::map<uint32_t, uint64_t> row_counts;
    for (const proto::TaskInput& input : task.partitioned_inputs()) {
        for (const proto::Unit& unit : input.units()) {
            row_counts[input.input_id()] += unit.row_count();
        }
    }
    return row_counts;
}

class TaskExecution {
public:
    TaskExecution(const StageContext& stage, const proto::Task& task, ScheduledTask& scheduled_task,
                  TaskProfiler& profiler, proto::TaskResult& result)
        : stage_(stage),
          task_(task),
          scheduled_task_(scheduled_task),
          profiler_(profiler),
          result_(result),
          limits_(stage, scheduled_task, [this] { return GetFootprint(); }),
          scan_task_{.column_cache = stage.worker.column_cache,
                     .scan = stage.request.stage().scan(),
                     .splits = task.splits(),
                     .slice = task.slice(),
                     .yield_cpu = [this] { guard_->RunCheck(); },
                     .run_blocking = profiler.MeasureIo(std::bind_front(&TaskExecution::RunBlocking, this)),
                     .build_scheduler = {.yield_cpu = [this] { limits_.YieldCpuWhileBuilding(); },
                                         .run_blocking = std::bind_front(&TaskExecution::RunMemoryWait, this),
                                         .promote_task = [this] { scheduled_task_.PromoteTask(); },
                                         .query_id = stage.request.query_id(),
                                         .time_slice = SchedulerOptions().time_slice},
                     .get_load_priority = std::bind_front(&ScheduledTask::GetLoadPriority, &scheduled_task),
                     .statistics = *result.mutable_statistics()} {}

    void ExecuteTask() {
        while (true) {
            try {
                limits_.CheckCancellation();  // A task can be revoked again before it has restarted.
                ProduceUnits();
                return;
            } catch (const Error& error) {
                if (!PrepareRestart(error)) {
                    throw;
                }
            }
        }
    }

private:
    /// Returns true if another run can succeed where the last one failed with `error`.
    bool PrepareRestart(const Error& error) {
        if (limits_.TryReacquireMemory()) {
            return true;
        }
        if (error.GetCode() == ErrorCode::kLimitExceeded && has_exhausted_memory_) {
            return TryChangeSpillMode();
        }
        if (error.GetCode() != ErrorCode::kUnavailable || !IsDiskFullMessage(error.what())) {
            return false;
        }
        // A spill can exhaust the disk cache's reserve before the cache shrinks.
        if (auto space = released_disk_space_ ? nullptr : stage_.worker.column_cache.ReleaseDiskSpace()) {
            released_disk_space_ = std::move(space);
            spdlog::warn("cleared the disk cache for a spill of query_id={}", stage_.request.query_id());
            return true;
        }
        limits_.GetDisk().CheckFullDisk();
        return false;
    }

    /// The runs use kAtLimit and kEager, then both again with a rewritten join if the plan has one, then
    /// kMinimalMemory.
    bool TryChangeSpillMode() {
        if (spill_mode_ == SpillMode::kMinimalMemory) {
            return false;
        }
        if (spill_mode_ == SpillMode::kAtLimit) {
            spill_mode_ = SpillMode::kEager;
        } else if (limits_.GetMemory().TryEndConfinement()) {
            spill_mode_ = SpillMode::kAtLimit;
        } else {
            rewrites_skewed_join_ = !rewrites_skewed_join_;
            spill_mode_ = rewrites_skewed_join_ ? SpillMode::kAtLimit : SpillMode::kMinimalMemory;
        }
        return true;
    }

    void ProduceUnits() {
        executor_ = stage_.worker.executors.AcquireExecutor(SelectIcuLibrary(stage_.request.icu_version()),
                                                            std::bind_front(&TaskExecution::RunUncharged, this));
        executor_->SetMemoryLimit(limits_.GetMemory().GetSpillLimitBytes());
        output_.emplace(stage_, task_);
        guard_.emplace(std::bind_front(&TaskLimits::CheckLimits, &limits_));
        const absl::Cleanup end_run = [this] {
            has_exhausted_memory_ = executor_->HasExhaustedMemory();
            if (guard_->HasInterruptedCode() || guard_->HasStateBlocks()) {
                executor_->PreventReuse();
            }
            executor_.reset();
            guard_.reset();
            output_.reset();
        };
        guard_->RunGuarded([this] {
            if (stage_.request.stage().has_segment_output()) {
                StoreSegments();
                return;
            }
            executor_->ExecutePlan(stage_.request.settings(),
                                   {.create_plan = std::bind_front(&TaskExecution::CreatePlan, this),
                                    .consume_chunk = std::bind_front(&OutputWriter::AppendChunk, &*output_),
                                    .yield_cpu = scan_task_.yield_cpu,
                                    .is_partial = stage_.request.stage().is_partial()},
                                   spill_mode_);
        });
        *result_.mutable_units() = output_->FinishUnits(*stage_.outputs, stage_.worker.config.internal_address());
        profiler_.FinishPlan();
    }

    void StoreSegments() try {
        const uint32_t input_id = stage_.request.stage().inputs(0).input_id();
        StoreTaskSegments({.stage = stage_,
                           .row_count = CountPartitionedRows(task_)[input_id],
                           .memory_limit_bytes = stage_.worker.operator_memory.GetTaskLimitBytes(),
                           .open_input = std::bind_front(&TaskExecution::OpenGuardedInput, this, input_id),
                           .run_blocking = scan_task_.run_blocking,
                           .consume_chunk = std::bind_front(&OutputWriter::AppendChunk, &*output_)});
    } catch (const duckdb::Exception& exception) {
        throw ConvertExecutionError(exception);  // PrepareRestart must see a full disk.
    }

    [[nodiscard]] TaskFootprint GetFootprint() const {
        const BatchBuffer& batches = output_->GetBatches();
        return {.output_memory_bytes = batches.GetByteCount() - batches.GetSpilledBytes(),
                .spillable_bytes = executor_->GetUsedMemoryBytes(),
                .disk_bytes = batches.GetSpilledBytes() + executor_->GetSpilledBytes() + join_usage_.disk_bytes};
    }

    duckdb::unique_ptr<duckdb::LogicalOperator> CreatePlan(duckdb::ClientContext& context) {
        profiler_.StartPlan(context);
        auto plan = DeserializeExecutablePlan(context, stage_.request.stage().plan());
        const PassRunner runner(context);
        const auto run_pass = [&](std::string_view name, absl::FunctionRef<void()> run) {
            runner.RunPass(name, plan, run);
        };
        run_pass("choose_build_sides", [&] { ChooseBuildSides(plan, CountPartitionedRows(task_)); });
        if (rewrites_skewed_join_) {
            run_pass("rewrite_skewed_join", [&] { RewriteLargestJoin(plan); });
        }
        if (stage_.request.stage().has_scan()) {
            scan_task_.options = GetScanOptions(runner);
            run_pass("fuse_scan", [&] { FuseScan(context, plan); });
        }
        if (spill_mode_ == SpillMode::kAtLimit) {
            run_pass("radix_joins", [&] {
                AddRadixJoins(plan, CountPartitionedRows(task_),
                              {.yield_cpu = scan_task_.yield_cpu,
                               .memory_limit_bytes = limits_.GetMemory().GetSpillLimitBytes() / 2,
                               .spill_directory = stage_.worker.batch_storage.GetSpillDirectory(),
                               .usage = join_usage_});
            });
        }
        run_pass("bind_inputs", [&] { BindInputs(plan, std::bind_front(&TaskExecution::OpenGuardedInput, this)); });
        run_pass("replace_joins", [&] {
            ReplaceJoins(context, plan, {.yield_cpu = scan_task_.yield_cpu}, spill_mode_ == SpillMode::kMinimalMemory);
        });
        run_pass("sort_aggregate_inputs", [&] { SortAggregateInputs(context, *plan); });
        run_pass("split_distinct_counts", [&] { SplitDistinctCounts(*plan); });
        run_pass("add_rank_filters", [&] { AddRankFilters(context, plan, stage_.request.stage().is_partial()); });
        return plan;
    }

    void RewriteLargestJoin(OperatorPointer& plan) {
        auto row_counts = CountPartitionedRows(task_);
        for (const proto::TaskInput& input : stage_.request.complete_inputs()) {
            row_counts[input.input_id()] = CountInputRows(input);
        }
        if (!RewriteSkewedJoin(plan, row_counts)) {
            spill_mode_ = SpillMode::kEager;  // Skips that run too.
            throw duckdb::OutOfMemoryException("the plan has no join to rewrite");
        }
    }

    void FuseScan(duckdb::ClientContext& context, OperatorPointer& plan) {
        const auto requests = ListRelationRequests();
        // Relations and their indexes are shared, and have their own budget.
        ExecutionGuard::RunExempt([&] {
            AcquireRelations(requests);
            plan = BindScan(context, std::move(plan), scan_task_);
        });
    }

    ChunkReader OpenGuardedInput(uint32_t input_id, const duckdb::vector<duckdb::LogicalType>& types) {
        return [this, read_chunk = OpenInput(input_id, types)](duckdb::DataChunk& chunk) {
            guard_->RunCheck();
            return read_chunk(chunk);
        };
    }

    std::vector<InputRelationPool::Request> ListRelationRequests() {
        std::vector<InputRelationPool::Request> requests;
        requests.reserve(stage_.complete_inputs.size());
        for (const auto& [input_id, input] : stage_.complete_inputs) {
            requests.push_back(input.create_request(scan_task_.yield_cpu));
        }
        return requests;
    }

    void AcquireRelations(std::span<const InputRelationPool::Request> requests) {
        auto relations = relation_holder_.AcquireRelations(requests);
        for (auto relation = relations.begin(); const auto& [input_id, input] : stage_.complete_inputs) {
            if (auto acquired_relation = std::move(*relation++)) {
                scan_task_.inputs[input_id] = std::move(acquired_relation);
            }
        }
    }

    /// Returns nullptr if the input is not partitioned.
    BatchReader OpenPartitionedInput(uint32_t input_id) {
        for (const proto::TaskInput& input : task_.partitioned_inputs()) {
            if (input.input_id() == input_id) {
                return OpenUnits(stage_, input, result_, scan_task_.run_blocking);
            }
        }
        return nullptr;
    }

    ChunkReader OpenInput(uint32_t input_id, const duckdb::vector<duckdb::LogicalType>& types) {
        if (auto read_batch = OpenPartitionedInput(input_id)) {
            return MakeDecodingReader(types, std::move(read_batch));
        }
        const auto position = stage_.complete_inputs.find(input_id);
        if (position == stage_.complete_inputs.end()) {
            throw Error(ErrorCode::kInvalidPlan, "the plan reads input_id={}, which the task does not supply",
                        input_id);
        }
        const auto relation = scan_task_.inputs.find(input_id);
        return relation != scan_task_.inputs.end() ? MakeRelationReader(relation->second)
                                                   : MakeDecodingReader(types, *position->second.batches);
    }

    /// Creating an executor takes more CPU time than a small query needs. The coordinator derives the
    /// query's service from the profiler's time, so both omit it.
    void RunUncharged(const std::function<void()>& operation) {
        profiler_.RunUntimed([&] { scheduled_task_.RunUncharged(operation); });
    }

    void RunBlocking(const std::function<void()>& operation) {
        const ExecutionGuard::Suspension suspension(*guard_);
        scheduled_task_.RunBlocking(operation);
    }

    void RunMemoryWait(const std::function<void()>& operation) {
        const ExecutionGuard::Suspension suspension(*guard_);
        scheduled_task_.RunMemoryWait(operation);
    }

    const StageContext& stage_;
    const proto::Task& task_;
    ScheduledTask& scheduled_task_;
    TaskProfiler& profiler_;
    proto::TaskResult& result_;
    TaskLimits limits_;
    // What the earlier runs of the task have changed.
    SpillMode spill_mode_ = SpillMode::kAtLimit;
    bool rewrites_skewed_join_ = false;
    bool has_exhausted_memory_ = false;
    std::shared_ptr<void> released_disk_space_;
    // The state of the current run.
    JoinUsage join_usage_;
    PlanExecutorPool::Lease executor_;
    std::optional<OutputWriter> output_;
    std::optional<ExecutionGuard> guard_;
    ScanTask scan_task_;
    InputRelationPool::Holder relation_holder_{scan_task_.build_scheduler};
};

}  // namespace

std::optional<proto::TaskResult> LoadCompleteInputs(StageContext& stage) {
    const auto& declared_inputs = stage.request.stage().inputs();
    const auto start_time = std::chrono::steady_clock::now();
    proto::TaskResult failure;
    try {
        for (const proto::TaskInput& input : stage.request.complete_inputs()) {
            const auto declaration = std::ranges::find(declared_inputs, input.input_id(), &proto::StageInput::input_id);
            if (declaration == declared_inputs.end()) {
                throw Error(ErrorCode::kInvalidPlan, "the stage does not declare input_id={}", input.input_id());
            }
            stage.complete_inputs[input.input_id()] =
                stage.worker.inputs.LoadInput(stage.request.user(), input, declaration->column_types(),
                                              [&] { return FetchCompleteInput(stage, input, failure); });
        }
        stage.input_wait = std::chrono::steady_clock::now() - start_time;
        return std::nullopt;
    } catch (const std::exception& exception) {
        RecordFailure(stage, exception, failure);
        return failure;
    }
}

proto::TaskResult RunTask(const StageContext& stage, const proto::Task& task, ScheduledTask& scheduled_task) {
    TaskProfiler profiler(stage, task.attempt_id());
    ClearUnusedStack();
    proto::TaskResult result;
    try {
        TaskExecution(stage, task, scheduled_task, profiler, result).ExecuteTask();
        if (ReadsLocalPartition(stage, task)) {
            ReachFaultPoint("shuffle.before_result");
        }
    } catch (const std::exception& exception) {
        RecordFailure(stage, exception, result);
    }
    result.set_is_cache_thrashing(stage.worker.column_cache.IsThrashing());
    scheduled_task.ReportLoadCosts(*result.mutable_statistics());
    profiler.FinishTask(result);
    return result;
}

}  // namespace splitplan
