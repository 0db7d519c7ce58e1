#include "write/write_stage.hpp"

#include "ingest/segment_writer.hpp"
#include "plan/plan_codec.hpp"
#include "storage/deletion_vector.hpp"
#include "worker/input_source.hpp"

namespace splitplan {
namespace {

/// Bounds the coordinator's memory for the deleted rows of one write.
constexpr uint64_t kMaxDeletedRangesPerWrite = 50'000'000;

uint64_t ChooseSegmentRowCount(const QueryResources& resources, const proto::Stage& producer) {
    // A task stores about one and a half segments, and each thread should get two tasks.
    constexpr uint64_t kSegmentsPerThread = 3;
    const SegmentLimits limits;
    const uint64_t thread_count = std::max<uint64_t>(CountThreads(*resources.worker_pool.ListRegisteredWorkers()), 1);
    return std::clamp(producer.estimated_row_count() / (kSegmentsPerThread * thread_count), limits.row_group_row_count,
                      limits.segment_row_count);
}

void AppendWriteStage(const QueryResources& resources, const proto::SegmentOutput& output, StagedQuery& staged) {
    proto::Stage& producer = *staged.query.plan.mutable_stages()->rbegin();
    // The write stage reads every task of its producer, so a row limit cannot end that early.
    producer.clear_row_limit();
    proto::Stage& stage = *staged.query.plan.add_stages();
    stage.set_stage_id(producer.stage_id() + 1);
    stage.set_parallelism(proto::Stage::PARTITIONS);
    *stage.mutable_segment_output() = output;
    if (output.segment_row_count() == 0) {
        stage.mutable_segment_output()->set_segment_row_count(ChooseSegmentRowCount(resources, producer));
    }
    proto::StageInput& input = *stage.add_inputs();
    input.set_producer_stage_id(producer.stage_id());
    input.set_is_partitioned(true);
    if (!staged.result_types.empty()) {
        input.set_column_types(SerializeTypes(staged.result_types));
    }
    staged.query.stage_segments.emplace_back();
}

class SegmentSink final : public QuerySink {
public:
    explicit SegmentSink(const std::function<void(const QueryProgress&)>& report_progress)
        : report_progress_(report_progress) {}

    [[nodiscard]] WriteOutput TakeOutput(proto::QuerySummary summary) {
        for (auto& [segment_id, parts] : matches_) {
            output_.matches.push_back(CombineMatches(parts));
        }
        output_.summary = std::move(summary);
        return std::move(output_);
    }

    void OpenResult(const StagedQuery& /*staged*/) override { RestartResult(); }
    void ReportProgress(const QueryProgress& progress) override { report_progress_(progress); }
    void CheckResultSize(uint64_t /*byte_count*/) override {}

    void RestartResult() override {
        output_ = {};
        matches_.clear();
        deleted_range_count_ = 0;
    }

    void AppendResult(const BatchBuffer& batches) override {
        const duckdb::vector<duckdb::LogicalType> types{duckdb::LogicalType::BLOB};
        const ChunkReader read_chunk = MakeDecodingReader(types, batches);
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
        while (read_chunk(chunk)) {
            for (size_t row = 0; row < chunk.size(); ++row) {
                AddMessage(duckdb::StringValue::Get(chunk.GetValue(0, row)));
            }
        }
    }

private:
    static proto::SegmentMatch CombineMatches(const std::vector<proto::SegmentMatch>& parts) {
        proto::SegmentMatch total;
        std::vector<DeletedRange> ranges;
        for (const proto::SegmentMatch& part : parts) {
            total.set_segment_id(part.segment_id());
            total.set_row_count(total.row_count() + part.row_count());
            total.set_checksum(total.checksum() + part.checksum());
            total.set_changed_row_count(total.changed_row_count() + part.changed_row_count());
            std::ranges::copy(DecodeRowBitmap(part.deleted_rows()), std::back_inserter(ranges));
        }
        *total.mutable_deleted_rows() = EncodeRowBitmap(std::move(ranges));
        return total;
    }

    void AddMessage(const std::string& bytes) {
        proto::WriteTaskOutput message;
        if (!message.ParseFromString(bytes)) {
            throw Error(ErrorCode::kInvalidBatch, "a write task returned a row that is not a WriteTaskOutput");
        }
        output_.inserted_row_count += message.inserted_row_count();
        deleted_range_count_ += message.match().deleted_rows().run_lengths_size() / 2;
        if (deleted_range_count_ > kMaxDeletedRangesPerWrite) {
            throw Error(ErrorCode::kLimitExceeded,
                        "the statement changes more than {} separate ranges of rows; divide it with a condition, or "
                        "write the table again with CREATE OR REPLACE TABLE AS",
                        kMaxDeletedRangesPerWrite);
        }
        if (message.has_segment()) {
            output_.segments.push_back(std::move(*message.mutable_segment()));
        } else if (message.has_match()) {
            auto& parts = matches_[message.match().segment_id()];
            parts.push_back(std::move(*message.mutable_match()));
        }
    }

    const std::function<void(const QueryProgress&)>& report_progress_;
    WriteOutput output_;
    std::map<uint64_t, std::vector<proto::SegmentMatch>> matches_;  ///< By segment_id.
    uint64_t deleted_range_count_ = 0;
};

}  // namespace

WriteOutput RunWriteStage(const QueryResources& resources, const QueryPlan& plan, const proto::SegmentOutput& output,
                          const std::function<void(const QueryProgress&)>& report_progress) {
    const auto plan_stages = [&](const ObservedRowCounts& observed_row_counts) {
        StagedQuery staged = plan.plan_stages(observed_row_counts);
        AppendWriteStage(resources, output, staged);
        return staged;
    };
    SegmentSink sink(report_progress);
    return sink.TakeOutput(RunQuery(resources, {.plan_stages = plan_stages, .can_restart = plan.can_restart}, sink));
}

}  // namespace splitplan
