#include "extension/bridge/bridge_upload.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>

#include "extension/bridge/explain.hpp"
#include "planner/plan_builder.hpp"
#include "planner/plan_leaves.hpp"

namespace splitplan {
namespace {

struct UploadState final : duckdb::GlobalSinkState {
    UploadState(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types)
        : rows(std::make_shared<RowBuffer>(context, types)) {}

    duckdb::idx_t MaxThreads(duckdb::idx_t source_thread_count) override {
        return std::min(source_thread_count, kMaxInputThreadCount);
    }

    std::mutex mutex;
    ValueNumberings numberings;
    uint64_t next_thread_index = 0;
    std::shared_ptr<RowBuffer> rows;
    SharedInput input;  ///< Replaces `rows`, unless they must be encoded together with another input.
};

struct UploadThreadState final : duckdb::LocalSinkState {
    UploadThreadState(RowBuffer& rows, uint64_t thread_index) : writer(rows), thread_index(thread_index) {}

    RowBufferWriter writer;
    uint64_t thread_index;
    std::optional<ChunkNumberer> numberer;
};

bool SharesIds(const std::vector<UploadColumn>& columns) {
    return std::ranges::any_of(columns,
                               [](const auto& column) { return column.id_space && column.id_space->spans_inputs; });
}

}  // namespace

std::optional<size_t> ChooseSortColumn(const RemoteFragment& fragment, uint32_t input_id) {
    using enum duckdb::LogicalOperatorType;
    const auto is_input = [&](const OperatorPointer& node) {
        const auto* input = dynamic_cast<const LogicalInput*>(node.get());
        return input != nullptr && input->input_id == input_id;
    };
    const bool is_joined = ContainsOperator(*fragment.plan, [&](duckdb::LogicalOperator& node) {
        return (node.type == LOGICAL_COMPARISON_JOIN || node.type == LOGICAL_DELIM_JOIN) &&
               std::ranges::any_of(node.children, is_input);
    });
    const auto& columns = fragment.uploads[input_id];
    const auto key = std::ranges::find_if(columns, [](const UploadColumn& column) {
        const auto type = column.type.InternalType();
        return column.exposure == ColumnExposure::kJoinKey &&
               (type == duckdb::PhysicalType::INT32 || type == duckdb::PhysicalType::INT64);
    });
    return is_joined && key != columns.end() ? std::optional<size_t>(key - columns.begin()) : std::nullopt;
}

PhysicalBridgeUpload::PhysicalBridgeUpload(duckdb::PhysicalPlan& plan, duckdb::ClientContext& context,
                                           duckdb::PhysicalOperator& child, std::vector<UploadColumn> columns,
                                           std::optional<size_t> sort_column, std::optional<InputCacheSlot> cache_slot)
    : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
      columns_(std::move(columns)),
      sort_column_(sort_column),
      cache_slot_(std::move(cache_slot)),
      preserves_order_(duckdb::PhysicalPlanGenerator::PreserveInsertionOrder(context, child)),
      uses_batch_index_(preserves_order_ && duckdb::PhysicalPlanGenerator::UseBatchIndex(context, child)) {
    children.push_back(child);
}

void PhysicalBridgeUpload::BuildInputPipeline(duckdb::Pipeline& consumer, duckdb::MetaPipeline& meta_pipeline) {
    sink_state.reset();
    cached_input_ = cache_slot_ ? cache_slot_->FindInput(consumer.GetClientContext()) : nullptr;
    if (!cached_input_) {
        meta_pipeline.CreateChildMetaPipeline(consumer, *this).Build(children[0]);
    }
}

std::vector<SharedInput> PhysicalBridgeUpload::CollectInputs(duckdb::ClientContext& context,
                                                             const PhysicalOperator& download) {
    std::vector<SharedInput> inputs;
    std::vector<InputRows> pending_inputs;
    for (const PhysicalOperator& child : download.children) {
        const auto& upload = child.Cast<PhysicalBridgeUpload>();
        inputs.push_back(upload.cached_input_ ? upload.cached_input_ : upload.sink_state->Cast<UploadState>().input);
        if (!inputs.back()) {
            pending_inputs.push_back({.rows = upload.sink_state->Cast<UploadState>().rows,
                                      .columns = upload.columns_,
                                      .sort_column = upload.sort_column_});
        }
    }
    for (auto& input : EncodeInputs(context, pending_inputs)) {
        *std::ranges::find(inputs, nullptr) = std::move(input);
    }
    return inputs;
}

uint64_t PhysicalBridgeUpload::GetRowCount() const {
    const auto& input = cached_input_ ? cached_input_ : sink_state->Cast<UploadState>().input;
    return input ? input->upload->description.row_count() : sink_state->Cast<UploadState>().rows->GetRowCount();
}

duckdb::InsertionOrderPreservingMap<std::string> PhysicalBridgeUpload::ParamsToString() const {
    auto parameters = DescribeUpload(columns_);
    SetEstimatedCardinality(parameters, estimated_cardinality);
    return parameters;
}

duckdb::OperatorPartitionInfo PhysicalBridgeUpload::RequiredPartitionInfo() const {
    return duckdb::OperatorPartitionInfo(uses_batch_index_);
}

duckdb::unique_ptr<duckdb::GlobalSinkState> PhysicalBridgeUpload::GetGlobalSinkState(
    duckdb::ClientContext& context) const {
    return duckdb::make_uniq<UploadState>(context, SharesIds(columns_) ? types : ListRemoteTypes(columns_));
}

duckdb::unique_ptr<duckdb::LocalSinkState> PhysicalBridgeUpload::GetLocalSinkState(
    duckdb::ExecutionContext& context) const {
    auto& state = sink_state->Cast<UploadState>();
    const std::scoped_lock guard(state.mutex);
    auto thread_state = duckdb::make_uniq<UploadThreadState>(*state.rows, state.next_thread_index++);
    if (!SharesIds(columns_)) {
        thread_state->numberer.emplace(columns_, state.numberings);
    }
    return thread_state;
}

duckdb::SinkResultType PhysicalBridgeUpload::Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                                  duckdb::OperatorSinkInput& input) const {
    auto& state = input.local_state.Cast<UploadThreadState>();
    state.writer.AppendChunk(state.numberer ? state.numberer->NumberChunk(chunk) : chunk,
                             uses_batch_index_ ? state.partition_info.batch_index.GetIndex() : state.thread_index);
    return duckdb::SinkResultType::NEED_MORE_INPUT;
}

duckdb::SinkCombineResultType PhysicalBridgeUpload::Combine(duckdb::ExecutionContext& context,
                                                            duckdb::OperatorSinkCombineInput& input) const {
    input.local_state.Cast<UploadThreadState>().writer.FlushBlock();
    return duckdb::SinkCombineResultType::FINISHED;
}

duckdb::SinkFinalizeType PhysicalBridgeUpload::Finalize(duckdb::Pipeline& pipeline, duckdb::Event& event,
                                                        duckdb::ClientContext& context,
                                                        duckdb::OperatorSinkFinalizeInput& input) const {
    auto& state = input.global_state.Cast<UploadState>();
    if (SharesIds(columns_)) {
        return duckdb::SinkFinalizeType::READY;
    }
    state.input = EncodeNumberedInputs(
        context, {{.rows = std::move(state.rows), .columns = columns_, .sort_column = sort_column_}},
        std::move(state.numberings))[0];
    if (cache_slot_) {
        cache_slot_->StoreInput(context, state.input);
    }
    return duckdb::SinkFinalizeType::READY;
}

}  // namespace splitplan
