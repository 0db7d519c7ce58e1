// The physical operator at the top of each local input of a remote fragment.
#pragma once

#include <duckdb/execution/physical_operator.hpp>

#include "extension/bridge/input_cache.hpp"

namespace splitplan {

/// Returns the first integer join key of an input whose row order no operator of `fragment` depends on.
std::optional<size_t> ChooseSortColumn(const RemoteFragment& fragment, uint32_t input_id);

/// Materializes its child in a RowBuffer, in order if DuckDB would preserve the order, and encodes it. The
/// PhysicalBridgeDownload above it sends the rows.
class PhysicalBridgeUpload final : public duckdb::PhysicalOperator {
public:
    PhysicalBridgeUpload(duckdb::PhysicalPlan& plan, duckdb::ClientContext& context, duckdb::PhysicalOperator& child,
                         std::vector<UploadColumn> columns, std::optional<size_t> sort_column,
                         std::shared_ptr<InputCacheSlot> cache_slot);

    /// Makes `consumer` wait for each input of `download` that is not cached and does not equal an earlier one.
    static void BuildInputPipelines(PhysicalOperator& download, duckdb::Pipeline& consumer,
                                    duckdb::MetaPipeline& meta_pipeline);
    /// Returns the inputs of `download`, whose children are uploads, once its pipeline runs.
    static std::vector<SharedInput> CollectInputs(duckdb::ClientContext& context, const PhysicalOperator& download);
    [[nodiscard]] bool IsCached() const { return cached_input_ != nullptr || original_ != nullptr; }
    /// Requires that the input is complete.
    [[nodiscard]] uint64_t GetRowCount() const;

    [[nodiscard]] std::string GetName() const override { return "BRIDGE_UPLOAD"; }
    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override;

    [[nodiscard]] bool IsSink() const override { return true; }
    [[nodiscard]] bool ParallelSink() const override { return uses_batch_index_ || !preserves_order_; }
    [[nodiscard]] bool SinkOrderDependent() const override { return preserves_order_; }
    [[nodiscard]] duckdb::OperatorPartitionInfo RequiredPartitionInfo() const override;
    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override;
    duckdb::unique_ptr<duckdb::LocalSinkState> GetLocalSinkState(duckdb::ExecutionContext& context) const override;
    duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override;
    duckdb::SinkCombineResultType Combine(duckdb::ExecutionContext& context,
                                          duckdb::OperatorSinkCombineInput& input) const override;
    duckdb::SinkFinalizeType Finalize(duckdb::Pipeline& pipeline, duckdb::Event& event, duckdb::ClientContext& context,
                                      duckdb::OperatorSinkFinalizeInput& input) const override;

    /// DuckDB weights a pipeline by its source's rows, by which a large input would outweigh all remote work.
    void SetProgressWeight(double weight) { progress_weight_ = weight; }
    duckdb::ProgressData GetSinkProgress(duckdb::ClientContext& context, duckdb::GlobalSinkState& state,
                                         duckdb::ProgressData progress) const override {
        progress.Normalize(progress_weight_);
        return progress;
    }

private:
    /// Returns nullptr for an input that must still be encoded together with others.
    [[nodiscard]] SharedInput FindEncodedInput() const;

    std::vector<UploadColumn> columns_;
    std::vector<UploadColumn> sink_columns_;  ///< The result of ExcludeSharedIds.
    std::optional<size_t> sort_column_;
    std::shared_ptr<InputCacheSlot> cache_slot_;
    SharedInput cached_input_;
    const PhysicalBridgeUpload* original_ = nullptr;  ///< An earlier upload of the same fragment with the same rows.
    bool preserves_order_;
    bool uses_batch_index_;
    double progress_weight_ = 1;
};

}  // namespace splitplan
