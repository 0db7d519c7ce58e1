#include "extension/bridge/upload_scan.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>

#include "bridge/batch_codec.hpp"

namespace splitplan {
namespace {

struct ScanState final : duckdb::GlobalSourceState {
    explicit ScanState(size_t batch_count) : batch_count(batch_count) {}
    duckdb::idx_t MaxThreads() override { return batch_count; }

    size_t batch_count;
    std::atomic<size_t> next_batch_index = 0;
};

struct ScanThreadState final : duckdb::LocalSourceState {
    std::optional<BatchDecoder> decoder;
};

class PhysicalUploadScan final : public duckdb::PhysicalOperator {
public:
    PhysicalUploadScan(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& leaf, SharedUpload upload)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, leaf.types, leaf.estimated_cardinality),
          upload_(std::move(upload)) {}

    [[nodiscard]] bool IsSource() const override { return true; }
    [[nodiscard]] bool ParallelSource() const override { return true; }

    duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext& context) const override {
        return duckdb::make_uniq<ScanState>(upload_->batches.size());
    }

    duckdb::unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(duckdb::ExecutionContext& context,
                                                                     duckdb::GlobalSourceState& state) const override {
        return duckdb::make_uniq<ScanThreadState>();
    }

    duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        auto& decoder = input.local_state.Cast<ScanThreadState>().decoder;
        while (!decoder || !decoder->ReadChunk(chunk)) {
            const size_t batch_index = input.global_state.Cast<ScanState>().next_batch_index++;
            if (batch_index >= upload_->batches.size()) {
                return duckdb::SourceResultType::FINISHED;
            }
            decoder.emplace(types, upload_->batches[batch_index]);
        }
        return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
    }

private:
    SharedUpload upload_;
};

class LogicalUploadScan final : public LogicalLeaf {
public:
    explicit LogicalUploadScan(SharedUpload upload) : upload_(std::move(upload)) {
        SetEstimatedCardinality(upload_->description.row_count());
    }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalUploadScan>(*this, upload_);
    }

private:
    SharedUpload upload_;
};

}  // namespace

duckdb::unique_ptr<duckdb::LogicalOperator> MakeUploadScan(const LogicalInput& input, SharedUpload upload) {
    auto scan = duckdb::make_uniq<LogicalUploadScan>(std::move(upload));
    scan->bindings = input.bindings;
    scan->column_types = input.column_types;
    return scan;
}

}  // namespace splitplan
