#include "extension/bridge/bridge_download.hpp"

#include <duckdb/execution/executor.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>
#include <duckdb/parallel/pipeline.hpp>
#include <duckdb/planner/operator/logical_insert.hpp>

#include "extension/bridge/bridge_upload.hpp"
#include "extension/bridge/chunk_coalescer.hpp"
#include "extension/bridge/explain.hpp"
#include "extension/bridge/explain_analyze.hpp"
#include "extension/bridge/fragment_reader.hpp"
#include "extension/bridge/input_cache.hpp"
#include "extension/bridge/upload_policy.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/settings.hpp"
#include "plan/determinism.hpp"

namespace splitplan {
namespace {

/// Returns the weight of `upload` in the progress bar, relative to that of the remote work.
double EstimateProgressRatio(const duckdb::PhysicalOperator& upload, const RemoteFragment& fragment) {
    constexpr double kMinTotalRatio = 0.25;
    constexpr double kMaxRatio = 4;
    constexpr double kRowsPerUnitRatio = 5e6;  // The client needs seconds for this many.
    const auto* source = &upload;
    while (!source->children.empty()) {
        source = &source->children[0].get();
    }
    const auto row_count = static_cast<double>(source->estimated_cardinality);
    return std::clamp(row_count / kRowsPerUnitRatio, kMinTotalRatio / static_cast<double>(fragment.uploads.size()),
                      kMaxRatio);
}

/// Applies kMaxRawDownloadBytes to one execution of a download whose pipeline discards nearly all of it.
class DiscardLimit {
public:
    explicit DiscardLimit(const KeptRows& kept_rows)
        : kept_rows_(kept_rows), initial_row_count_(kept_rows.row_count), initial_byte_count_(kept_rows.byte_count) {}

    /// `total_byte_count` is the download size of the chunks up to this one, rounded down to whole batches.
    void RecordChunk(uint64_t row_count, uint64_t total_byte_count) {
        row_count_ += row_count;
        byte_count_ = total_byte_count;
    }

    /// The pipeline must have processed the recorded chunks.
    [[nodiscard]] bool IsExceeded() const {
        constexpr uint64_t kMaxRowsPerKeptRow = 100;
        constexpr uint64_t kMaxBytesPerKeptByte = 2;  // A few wide rows can be most of the download.
        return byte_count_ > kMaxRawDownloadBytes &&
               row_count_ > kMaxRowsPerKeptRow * (kept_rows_.row_count - initial_row_count_) &&
               byte_count_ > kMaxBytesPerKeptByte * (kept_rows_.byte_count - initial_byte_count_);
    }

private:
    const KeptRows& kept_rows_;
    uint64_t initial_row_count_;
    uint64_t initial_byte_count_;
    uint64_t row_count_ = 0;
    uint64_t byte_count_ = 0;
};

struct DownloadState final : duckdb::GlobalSourceState {
    DownloadState(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types)
        : coalescer(context, types) {}

    ChunkCoalescer coalescer;
    std::unique_ptr<FragmentReader> reader;
    std::optional<DiscardLimit> discard_limit;
    std::atomic<bool> has_reader = false;  ///< Publishes `reader` to the thread that draws the progress bar.
    // For a parallel download.
    std::mutex reader_mutex;
    bool is_finished = false;
    std::exception_ptr error;  ///< Keeps the other threads from continuing a failed call.

    duckdb::idx_t MaxThreads() override {
        constexpr duckdb::idx_t kMaxThreadCount = 8;  // More would only wait for the one receiving thread.
        return kMaxThreadCount;
    }
};

struct DownloadThreadState final : duckdb::LocalSourceState {
    std::unique_ptr<DownloadPart> part;
};

/// A source that keeps the order of a sorted result: it is single-threaded, or numbers its parts. It reads only as fast
/// as its consumer.
class PhysicalBridgeDownload final : public duckdb::PhysicalOperator {
public:
    PhysicalBridgeDownload(duckdb::PhysicalPlan& plan, const LogicalBridge& bridge,
                           std::shared_ptr<RemoteFragment> fragment, const duckdb::PhysicalOperator& remote_description,
                           StatementSchemas schemas)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, bridge.types, bridge.estimated_cardinality),
          fragment_(std::move(fragment)),
          remote_description_(remote_description),
          kept_rows_(bridge.kept_rows),
          is_parallel_(bridge.is_parallel),
          shares_pin_(bridge.shares_pin),
          has_recursion_(bridge.has_recursion),
          schemas_(std::move(schemas)) {}

    [[nodiscard]] const StatementSchemas& GetSchemas() const { return schemas_; }

    [[nodiscard]] std::string GetName() const override { return "BRIDGE_DOWNLOAD"; }

    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
        return DescribeDownload(*fragment_);
    }

    /// EXPLAIN and the profiler see the remote operators between this operator and the uploads.
    [[nodiscard]] duckdb::vector<duckdb::const_reference<PhysicalOperator>> GetChildren() const override {
        return {remote_description_};
    }

    [[nodiscard]] duckdb::vector<duckdb::const_reference<PhysicalOperator>> GetSources() const override {
        return {*this};
    }
    [[nodiscard]] bool IsSource() const override { return true; }
    [[nodiscard]] duckdb::OrderPreservationType SourceOrder() const override {
        return duckdb::OrderPreservationType::FIXED_ORDER;
    }

    [[nodiscard]] bool ParallelSource() const override { return is_parallel_; }
    [[nodiscard]] bool SupportsPartitioning(const duckdb::OperatorPartitionInfo& partition_info) const override {
        return is_parallel_ && !partition_info.RequiresPartitionColumns();
    }
    duckdb::OperatorPartitionData GetPartitionData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                                   duckdb::GlobalSourceState& global_state,
                                                   duckdb::LocalSourceState& local_state,
                                                   const duckdb::OperatorPartitionInfo& partition_info) const override {
        return duckdb::OperatorPartitionData(local_state.Cast<DownloadThreadState>().part->GetIndex());
    }
    duckdb::unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(
        duckdb::ExecutionContext& context, duckdb::GlobalSourceState& global_state) const override {
        return duckdb::make_uniq<DownloadThreadState>();
    }

    void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) override {
        meta_pipeline.GetState().SetPipelineSource(current, *this);
        try {
            // This runs for every execution, and for every bridge before any of them sends data.
            CheckUploadPolicy(current.GetClientContext(), *fragment_);
            RemoteTransaction::Get(current.GetClientContext(), fragment_->catalog_name)
                .PinPastSnapshots(current.GetClientContext(), *fragment_->plan);
            PhysicalBridgeUpload::BuildInputPipelines(*this, current, meta_pipeline);
        } catch (const std::exception& exception) {
            if (!has_recursion_) {
                throw;
            }
            // An exception would free the plan while the executor refers to its recursive CTEs. This error interrupts
            // every pipeline before it reads its source.
            meta_pipeline.GetExecutor().PushError(duckdb::ErrorData(exception));
        }
    }

    duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext& context) const override {
        return duckdb::make_uniq<DownloadState>(context, types);
    }

    duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        auto& state = input.global_state.Cast<DownloadState>();
        if (is_parallel_) {
            auto& part = input.local_state.Cast<DownloadThreadState>().part;
            auto result = duckdb::SourceResultType::HAVE_MORE_OUTPUT;
            while (result == duckdb::SourceResultType::HAVE_MORE_OUTPUT && !(part && part->ReadChunk(chunk))) {
                result = TakePart(context.client, state, input.interrupt_state, part);
            }
            return result;
        }
        OpenReader(context.client, state);
        if (state.discard_limit && state.discard_limit->IsExceeded()) {
            ThrowRawDownloadError(*fragment_, {.reducer_name = "FILTER"});
        }
        const auto chunk_result = state.coalescer.ReadChunk(chunk, [&](duckdb::DataChunk& rows) {
            const auto result = state.reader->ReadChunk(rows, input.interrupt_state);
            if (result == duckdb::SourceResultType::FINISHED) {
                ShowRemoteProfiles(context.client, *this, state.reader->GetStatistics().profiles);
            }
            return result;
        });
        if (state.discard_limit && chunk.size() > 0) {
            state.discard_limit->RecordChunk(chunk.size(), state.reader->GetDecodedByteCount());
        }
        return chunk_result;
    }

    duckdb::ProgressData GetProgress(duckdb::ClientContext& context,
                                     duckdb::GlobalSourceState& global_state) const override {
        const auto& state = global_state.Cast<DownloadState>();
        return {.done = state.has_reader ? state.reader->GetProgressPercent() : 0.0, .total = 100};
    }

    ExplainParameters ExtraSourceParams(duckdb::GlobalSourceState& global_state,
                                        duckdb::LocalSourceState& local_state) const override {
        const auto& reader = global_state.Cast<DownloadState>().reader;
        return reader ? DescribeStatistics(reader->GetStatistics()) : ExplainParameters();
    }

private:
    duckdb::SourceResultType TakePart(duckdb::ClientContext& context, DownloadState& state,
                                      const duckdb::InterruptState& task, std::unique_ptr<DownloadPart>& part) const {
        const std::scoped_lock lock(state.reader_mutex);
        if (state.error) {
            std::rethrow_exception(state.error);
        }
        if (state.is_finished) {
            return duckdb::SourceResultType::FINISHED;
        }
        try {
            OpenReader(context, state);
            const auto result = state.reader->TakePart(context, task, part);
            state.is_finished = result == duckdb::SourceResultType::FINISHED;
            if (state.is_finished) {
                ShowRemoteProfiles(context, *this, state.reader->GetStatistics().profiles);
            }
            return result;
        } catch (...) {
            state.error = std::current_exception();
            throw;
        }
    }

    void OpenReader(duckdb::ClientContext& context, DownloadState& state) const {
        if (state.reader) {
            return;
        }
        if (shares_pin_) {
            RemoteTransaction::Get(context, fragment_->catalog_name).RetainPin(context);
        }
        auto inputs = PhysicalBridgeUpload::CollectInputs(context, *this);
        CorrectProfile(context, remote_description_);
        state.reader = std::make_unique<FragmentReader>(context, *fragment_, std::move(inputs), shares_pin_);
        state.has_reader = true;
        if (kept_rows_ && GetMaxDownloadBytes(context) == 0) {
            state.discard_limit.emplace(*kept_rows_);
        }
    }

    std::shared_ptr<RemoteFragment> fragment_;
    const duckdb::PhysicalOperator& remote_description_;
    std::shared_ptr<const KeptRows> kept_rows_;
    bool is_parallel_;
    bool shares_pin_;
    bool has_recursion_;
    StatementSchemas schemas_;
};

}  // namespace

void MarkParallelDownload(duckdb::LogicalOperator& plan) {
    using enum duckdb::LogicalOperatorType;
    if ((plan.type != LOGICAL_CREATE_TABLE && plan.type != LOGICAL_INSERT && plan.type != LOGICAL_COPY_TO_FILE) ||
        plan.children.empty()) {
        return;
    }
    duckdb::LogicalOperator* source = plan.children[0].get();
    // A volatile function, such as nextval, would see the rows in another order.
    while (source->type == LOGICAL_PROJECTION && !HasVolatileExpression(*source)) {
        source = source->children[0].get();
    }
    const auto* insert = dynamic_cast<duckdb::LogicalInsert*>(&plan);
    const bool has_volatile_default =
        insert != nullptr &&
        std::ranges::any_of(insert->bound_defaults, [](const auto& value) { return IsVolatile(*value); });
    if (auto* bridge = dynamic_cast<LogicalBridge*>(source); bridge != nullptr && !has_volatile_default) {
        const RemoteFragment& fragment = bridge->GetFragment();
        bridge->is_parallel = fragment.uploads.empty() && !bridge->IsWrite() && !bridge->kept_rows &&
                              std::ranges::none_of(fragment.downloads, [](const auto& column) {
                                  return column.opaque_constant.has_value();
                              });
    }
}

const StatementSchemas* GetStatementSchemas(const duckdb::PhysicalOperator& node) {
    const auto* download = dynamic_cast<const PhysicalBridgeDownload*>(&node);
    return download != nullptr ? &download->GetSchemas() : nullptr;
}

LogicalBridge::LogicalBridge(RemoteFragment fragment,
                             duckdb::vector<duckdb::unique_ptr<duckdb::LogicalOperator>> local_inputs)
    : fragment_(std::make_shared<RemoteFragment>(std::move(fragment))) {
    children = std::move(local_inputs);
    SetEstimatedCardinality(fragment_->plan->estimated_cardinality);
}

duckdb::vector<duckdb::ColumnBinding> LogicalBridge::GetColumnBindings() {
    auto bindings = fragment_->plan->GetColumnBindings();
    bindings.resize(fragment_->downloads.size());
    return bindings;
}

void LogicalBridge::ResolveTypes() {
    for (const auto& column : fragment_->downloads) {
        types.push_back(column.type);
    }
}

duckdb::PhysicalOperator& LogicalBridge::CreatePlan(duckdb::ClientContext& context,
                                                    duckdb::PhysicalPlanGenerator& planner) {
    std::vector<InputPlan> inputs;
    inputs.reserve(children.size());
    for (size_t input_id = 0; input_id < children.size(); ++input_id) {
        inputs.push_back({.plan = children[input_id].get(),
                          .columns = &fragment_->uploads[input_id],
                          .sort_column = ChooseSortColumn(*fragment_, input_id)});
    }
    // Physical planning consumes the children's expressions.
    const auto cache_slots = InputCacheSlot::CreateSlots(context, inputs);
    std::vector<duckdb::PhysicalOperator*> uploads;
    uploads.reserve(inputs.size());
    for (const auto& [plan, columns, sort_column] : inputs) {
        uploads.push_back(&planner.Make<PhysicalBridgeUpload>(context, planner.CreatePlan(*plan), *columns, sort_column,
                                                              cache_slots[uploads.size()]));
    }
    StatementSchemas schemas{.has_unscanned_tables = has_unscanned_tables,
                             .has_write = IsWrite(),
                             .is_in_block = !context.transaction.IsAutoCommit()};
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        schemas.by_catalog_name[catalog->GetName()] = RemoteTransaction::Get(context, *catalog).GetBoundSchemas();
    }
    auto& download = planner.Make<PhysicalBridgeDownload>(
        *this, fragment_, DescribeRemotePlan(planner, *fragment_->plan, uploads), std::move(schemas));
    for (auto* upload : uploads) {
        download.children.push_back(*upload);
        upload->Cast<PhysicalBridgeUpload>().SetProgressWeight(EstimateProgressRatio(*upload, *fragment_) *
                                                               static_cast<double>(estimated_cardinality + 1));
    }
    return download;
}

}  // namespace splitplan
