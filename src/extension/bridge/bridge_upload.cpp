#include "extension/bridge/bridge_upload.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>

#include "base/error.hpp"
#include "extension/bridge/explain.hpp"
#include "extension/bridge/input_timeout.hpp"
#include "extension/settings.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

struct UploadState final : duckdb::GlobalSinkState {
    UploadState(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types)
        : max_input_bytes(GetMaxInputBytes(context)),
          timeout_seconds(GetStatementTimeoutSeconds(context)),
          rows(std::make_shared<RowBuffer>(context, types)) {}

    /// Throws LIMIT_EXCEEDED if the input, which is incomplete, is too large or too late. Thread-safe.
    void CheckLimits(duckdb::ClientContext& context) const {
        // The size of the upload is known only after its rows have been sorted and compressed again.
        constexpr uint64_t kMaxBufferRatio = 16;
        constexpr uint64_t kMinBufferLimitBytes = 256 << 20;
        const uint64_t byte_count = rows->GetByteCount();
        if (byte_count > kMinBufferLimitBytes && byte_count / kMaxBufferRatio > max_input_bytes) {
            throw Error(ErrorCode::kLimitExceeded,
                        "a local input exceeds {} times splitplan_max_input_bytes={} before its final compression; "
                        "select fewer rows or columns, load it as a remote table, or raise the setting",
                        kMaxBufferRatio, max_input_bytes);
        }
        CheckStatementTimeout(context, timeout_seconds);
    }

    duckdb::idx_t MaxThreads(duckdb::idx_t source_thread_count) override {
        return std::min(source_thread_count, kMaxInputThreadCount);
    }

    uint64_t max_input_bytes;
    double timeout_seconds;
    std::mutex mutex;
    ValueNumberings numberings;
    uint64_t next_thread_index = 0;
    std::shared_ptr<RowBuffer> rows;
    SharedInput input;  ///< Replaces `rows`, unless they must be encoded together with another input.
};

struct UploadThreadState final : duckdb::LocalSinkState {
    /// The caller holds `state.mutex`.
    UploadThreadState(UploadState& state, const std::vector<UploadColumn>& columns)
        : writer(*state.rows), thread_index(state.next_thread_index++), numberer(columns, state.numberings) {}

    RowBufferWriter writer;
    uint64_t thread_index;
    ChunkNumberer numberer;
};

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
                                           std::optional<size_t> sort_column,
                                           std::shared_ptr<InputCacheSlot> cache_slot)
    : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
      columns_(std::move(columns)),
      sink_columns_(ExcludeSharedIds(columns_)),
      sort_column_(sort_column),
      cache_slot_(std::move(cache_slot)),
      preserves_order_(duckdb::PhysicalPlanGenerator::PreserveInsertionOrder(context, child)),
      uses_batch_index_(preserves_order_ && duckdb::PhysicalPlanGenerator::UseBatchIndex(context, child)) {
    InsertTimeoutChecks(context, plan, child);
    children.push_back(child);
}

void PhysicalBridgeUpload::BuildInputPipelines(PhysicalOperator& download, duckdb::Pipeline& consumer,
                                               duckdb::MetaPipeline& meta_pipeline) {
    std::map<InputCacheSlot*, std::vector<PhysicalBridgeUpload*>> uploads_by_slot;
    std::vector<const PhysicalBridgeUpload*> originals;
    for (PhysicalOperator& child : download.children) {
        auto& upload = child.Cast<PhysicalBridgeUpload>();
        upload.sink_state.reset();
        upload.cached_input_.reset();
        if (!upload.cache_slot_) {
            continue;
        }
        const auto original = std::ranges::find_if(originals, [&](const auto* other) {
            return other->cache_slot_ != upload.cache_slot_ && other->cache_slot_->IsEquivalent(*upload.cache_slot_);
        });
        upload.original_ = original != originals.end() ? *original : nullptr;
        if (upload.original_ == nullptr) {
            originals.push_back(&upload);
            uploads_by_slot[upload.cache_slot_.get()].push_back(&upload);
        }
    }
    for (const auto& [slot, uploads] : uploads_by_slot) {
        const auto group = slot->FindInputs(consumer.GetClientContext());
        for (size_t index = 0; group && index < uploads.size(); ++index) {
            uploads[index]->cached_input_ = group->inputs.at(index);
        }
    }
    for (PhysicalOperator& child : download.children) {
        if (!child.Cast<PhysicalBridgeUpload>().IsCached()) {
            meta_pipeline.CreateChildMetaPipeline(consumer, child).Build(child.children[0]);
        }
    }
}

SharedInput PhysicalBridgeUpload::FindEncodedInput() const {
    if (original_ != nullptr) {
        return original_->FindEncodedInput();
    }
    return cached_input_ ? cached_input_ : sink_state->Cast<UploadState>().input;
}

std::vector<SharedInput> PhysicalBridgeUpload::CollectInputs(duckdb::ClientContext& context,
                                                             const PhysicalOperator& download) {
    std::vector<SharedInput> inputs;
    std::vector<InputRows> pending_inputs;
    const InputCacheSlot* pending_slot = nullptr;
    for (const PhysicalOperator& child : download.children) {
        const auto& upload = child.Cast<PhysicalBridgeUpload>();
        if (!inputs.emplace_back(upload.FindEncodedInput())) {
            const auto& state = upload.sink_state->Cast<UploadState>();
            pending_inputs.push_back({.rows = state.rows,
                                      .columns = upload.columns_,
                                      .sort_column = upload.sort_column_,
                                      .numberings = state.numberings});
            pending_slot = upload.cache_slot_.get();
        }
    }
    const InputGroup group = EncodeInputs(context, std::move(pending_inputs));
    if (pending_slot != nullptr) {
        pending_slot->StoreInputs(context, group);
    }
    for (const auto& input : group.inputs) {
        *std::ranges::find(inputs, nullptr) = input;
    }
    return inputs;
}

uint64_t PhysicalBridgeUpload::GetRowCount() const {
    const auto input = FindEncodedInput();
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
    return duckdb::make_uniq<UploadState>(context, ListRemoteTypes(sink_columns_));
}

duckdb::unique_ptr<duckdb::LocalSinkState> PhysicalBridgeUpload::GetLocalSinkState(
    duckdb::ExecutionContext& context) const {
    auto& state = sink_state->Cast<UploadState>();
    const std::scoped_lock guard(state.mutex);
    return duckdb::make_uniq<UploadThreadState>(state, sink_columns_);
}

duckdb::SinkResultType PhysicalBridgeUpload::Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                                  duckdb::OperatorSinkInput& input) const {
    auto& state = input.local_state.Cast<UploadThreadState>();
    state.writer.AppendChunk(state.numberer.NumberChunk(chunk),
                             uses_batch_index_ ? state.partition_info.batch_index.GetIndex() : state.thread_index);
    input.global_state.Cast<UploadState>().CheckLimits(context.client);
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
    if (std::ranges::any_of(columns_, SharesIds)) {
        return duckdb::SinkFinalizeType::READY;
    }
    std::vector<InputRows> inputs;
    inputs.push_back({.rows = std::move(state.rows),
                      .columns = columns_,
                      .sort_column = sort_column_,
                      .numberings = std::move(state.numberings)});
    const InputGroup group = EncodeInputs(context, std::move(inputs));
    state.input = group.inputs[0];
    if (cache_slot_) {
        cache_slot_->StoreInputs(context, group);
    }
    return duckdb::SinkFinalizeType::READY;
}

}  // namespace splitplan
