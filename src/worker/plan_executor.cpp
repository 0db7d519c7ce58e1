#include "worker/plan_executor.hpp"

#include <duckdb/execution/operator/helper/physical_result_collector.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/materialized_query_result.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "base/file.hpp"
#include "containment/aggregate_partitions.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "plan/pass_runner.hpp"
#include "plan/plan_statement.hpp"
#include "worker/operators/hash_aggregate.hpp"
#include "worker/operators/memory_window.hpp"
#include "worker/spill_file_system.hpp"

namespace splitplan {
namespace {

/// Passes each chunk to a callback, in order, and returns an empty result.
class PhysicalCallbackCollector final : public duckdb::PhysicalResultCollector {
public:
    PhysicalCallbackCollector(duckdb::PhysicalPlan& plan, duckdb::PreparedStatementData& statement,
                              const PlanCallbacks& callbacks)
        : PhysicalResultCollector(plan, statement), callbacks_(callbacks) {}

    [[nodiscard]] bool SinkOrderDependent() const override { return true; }

    duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        callbacks_.consume_chunk(chunk);
        callbacks_.yield_cpu();
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::unique_ptr<duckdb::QueryResult> GetResult(duckdb::GlobalSinkState& state) override {
        return duckdb::make_uniq<duckdb::MaterializedQueryResult>(
            statement_type, properties, names,
            duckdb::make_uniq<duckdb::ColumnDataCollection>(duckdb::Allocator::DefaultAllocator(), types),
            duckdb::ClientProperties());
    }

private:
    const PlanCallbacks& callbacks_;
};

}  // namespace

PlanExecutor::PlanExecutor(uint64_t memory_limit_bytes, const std::filesystem::path& spill_directory,
                           IcuLibrary icu_library)
    : database_(CreatePlanDatabase(memory_limit_bytes, spill_directory, icu_library)) {
    if (!spill_directory.empty()) {
        database_->GetFileSystem().RegisterSubSystem(CreateSpillFileSystem(spill_directory));
    }
}

void PlanExecutor::ExecutePlan(const PlanSettings& settings, const PlanCallbacks& callbacks, SpillMode spill_mode) {
    has_exhausted_memory_ = false;
    try {
        if (!connection_) {
            connection_ = std::make_unique<duckdb::Connection>(*database_);
        }
        connection_->context->config.enable_optimizer = true;
        connection_->context->config.force_external = spill_mode != SpillMode::kAtLimit;
        SetUsesFewAggregatePartitions(spill_mode == SpillMode::kMinimalMemory);
        ApplyPlanSettings(*connection_->context, settings);
        RunTransaction(callbacks);
    } catch (const std::exception& exception) {
        has_exhausted_memory_ = duckdb::ErrorData(exception).Type() == duckdb::ExceptionType::OUT_OF_MEMORY;
        // A failed write can leave a spill file that DuckDB never removes.
        is_reusable_ =
            ConvertExecutionError(exception).GetCode() != ErrorCode::kInternal &&
            (GetSpilledBytes() == 0 || ConvertExecutionError(exception).GetCode() != ErrorCode::kUnavailable);
        if (connection_) {
            connection_->Interrupt();  // Closing a connection otherwise runs its queued pipelines to completion.
            connection_->context->Destroy();
            connection_.reset();
        }
        throw ConvertExecutionError(exception);
    }
}

void PlanExecutor::SetMemoryLimit(uint64_t limit_bytes) {
    if (duckdb::BufferManager& buffers = database_->instance->GetBufferManager();
        buffers.GetMaxMemory() != limit_bytes) {
        buffers.SetMemoryLimit(limit_bytes);
    }
}

uint64_t PlanExecutor::GetUsedMemoryBytes() const { return database_->instance->GetBufferManager().GetUsedMemory(); }

uint64_t PlanExecutor::GetSpilledBytes() const { return database_->instance->GetBufferManager().GetUsedSwap(); }

void PlanExecutor::RunTransaction(const PlanCallbacks& callbacks) {
    duckdb::ClientContext& context = *connection_->context;
    context.config.get_result_collector = [&](duckdb::ClientContext&,
                                              duckdb::PreparedStatementData& statement) -> duckdb::PhysicalOperator& {
        ReplaceHashAggregates(context, *statement.physical_plan, callbacks.is_partial, callbacks.yield_cpu);
        if (!PassRunner(context).IsDisabled("replace_windows")) {
            ReplaceWindows(context, *statement.physical_plan, callbacks.yield_cpu);
        }
        return statement.physical_plan->Make<PhysicalCallbackCollector>(statement, callbacks);
    };
    context.transaction.SetAutoCommit(false);  // Begins a transaction without parsing a statement.
    auto plan = callbacks.create_plan(context);
    PreparePlan(PlanPhase::kFinal, {.client = context}, plan);
    const auto pending = context.PendingQuery(MakePlanStatement(std::move(plan)), false);
    ThrowIfFailed(*pending);
    while (!duckdb::PendingQueryResult::IsResultReady(pending->ExecuteTask())) {
        callbacks.yield_cpu();
    }
    ThrowIfFailed(*pending);
    ThrowIfFailed(*pending->Execute());
    context.transaction.Commit();
}

PlanExecutorPool::PlanExecutorPool(uint64_t memory_limit_bytes, std::filesystem::path spill_directory,
                                   uint32_t initial_count)
    : memory_limit_bytes_(memory_limit_bytes), spill_directory_(std::move(spill_directory)) {
    CreatePrivateDirectory(spill_directory_);
    auto& executors = idle_executors_[IcuLibrary::kShared];
    while (executors.size() < initial_count) {
        executors.push_back(CreateExecutor(IcuLibrary::kShared));
    }
}

PlanExecutorPool::Lease PlanExecutorPool::AcquireExecutor(
    IcuLibrary icu_library, const std::function<void(const std::function<void()>& operation)>& run_creation) {
    const auto release = [this, icu_library](PlanExecutor* executor) {
        ReleaseExecutor(icu_library, std::unique_ptr<PlanExecutor>(executor));
    };
    {
        const std::scoped_lock lock(mutex_);
        if (auto& executors = idle_executors_[icu_library]; !executors.empty()) {
            Lease lease(executors.back().release(), release);
            executors.pop_back();
            return lease;
        }
    }
    std::unique_ptr<PlanExecutor> executor;
    run_creation([&] { executor = CreateExecutor(icu_library); });
    return {executor.release(), release};
}

std::unique_ptr<PlanExecutor> PlanExecutorPool::CreateExecutor(IcuLibrary icu_library) {
    return std::make_unique<PlanExecutor>(memory_limit_bytes_, spill_directory_ / std::to_string(created_count_++),
                                          icu_library);
}

void PlanExecutorPool::ReleaseExecutor(IcuLibrary icu_library, std::unique_ptr<PlanExecutor> executor) {
    if (executor->IsReusable()) {
        const std::scoped_lock lock(mutex_);
        idle_executors_[icu_library].push_back(std::move(executor));
    }
}

Error ConvertExecutionError(const std::exception& exception) {
    const duckdb::ErrorData data(exception);
    switch (data.Type()) {
        case duckdb::ExceptionType::INVALID:  // DuckDB's type for every exception that is not its own.
            return Error::Parse(data.RawMessage()).value_or(Error(ErrorCode::kInternal, "{}", data.RawMessage()));
        case duckdb::ExceptionType::INTERNAL:
        case duckdb::ExceptionType::FATAL:
            return {ErrorCode::kInternal, "{}", data.RawMessage()};
        case duckdb::ExceptionType::IO:
            return {ErrorCode::kUnavailable, "a task cannot spill: {}; check the worker's disk", data.RawMessage()};
        case duckdb::ExceptionType::OUT_OF_MEMORY:
            return {ErrorCode::kLimitExceeded,
                    "an operator cannot spill enough to stay within a task's memory limit: {}; select fewer rows or "
                    "raise the workers' memory_limit_bytes",
                    data.RawMessage().substr(0, data.RawMessage().find('\n'))};
        default:
            return {ErrorCode::kQueryFailed, "{}", data.Message()};
    }
}

}  // namespace splitplan
