#include "write/write_stage.hpp"

#include "worker/input_source.hpp"

namespace splitplan {
namespace {

void AppendWriteStage(const proto::SegmentOutput& output, ExecutableQuery& query) {
    const uint32_t producer_id = query.plan.stages_size() - 1;
    proto::Stage& stage = *query.plan.add_stages();
    stage.set_stage_id(producer_id + 1);
    stage.set_parallelism(proto::Stage::PARTITIONS);
    *stage.mutable_segment_output() = output;
    proto::StageInput& input = *stage.add_inputs();
    input.set_producer_stage_id(producer_id);
    input.set_is_partitioned(true);
    query.stage_segments.emplace_back();
}

class SegmentSink final : public QuerySink {
public:
    explicit SegmentSink(const std::function<void(const QueryProgress&)>& report_progress)
        : report_progress_(report_progress) {}

    [[nodiscard]] std::vector<proto::Segment> TakeSegments() { return std::move(segments_); }

    void OpenResult(const StagedQuery& /*staged*/) override { segments_.clear(); }
    void RestartResult() override { segments_.clear(); }
    void ReportProgress(const QueryProgress& progress) override { report_progress_(progress); }
    void CheckResultSize(uint64_t /*byte_count*/) override {}

    void AppendResult(const BatchBuffer& batches) override {
        const duckdb::vector<duckdb::LogicalType> types{duckdb::LogicalType::BLOB};
        const ChunkReader read_chunk = MakeDecodingReader(types, batches);
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
        while (read_chunk(chunk)) {
            for (size_t row = 0; row < chunk.size(); ++row) {
                if (!segments_.emplace_back().ParseFromString(duckdb::StringValue::Get(chunk.GetValue(0, row)))) {
                    throw Error(ErrorCode::kInvalidBatch, "a write task returned a row that is not a segment");
                }
            }
        }
    }

private:
    const std::function<void(const QueryProgress&)>& report_progress_;
    std::vector<proto::Segment> segments_;
};

}  // namespace

std::vector<proto::Segment> RunWriteQuery(const QueryResources& resources, const QueryPlan& plan,
                                          const proto::SegmentOutput& output,
                                          const std::function<void(const QueryProgress&)>& report_progress) {
    const auto plan_stages = [&](const ObservedRowCounts& observed_row_counts) {
        StagedQuery staged = plan.plan_stages(observed_row_counts);
        // The write stage reads every task of its producer, so a row limit cannot end that early.
        staged.query.plan.mutable_stages()->rbegin()->clear_row_limit();
        AppendWriteStage(output, staged.query);
        return staged;
    };
    SegmentSink sink(report_progress);
    RunQuery(resources, {.plan_stages = plan_stages, .can_restart = plan.can_restart}, sink);
    return sink.TakeSegments();
}

}  // namespace splitplan
