#include "worker/segment_output.hpp"

#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/temporary_directory.hpp"
#include "plan/plan_codec.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_store.hpp"
#include "storage/table_change.hpp"
#include "worker/row_change_collector.hpp"

namespace splitplan {
namespace {

/// Segments of equal size leave no small one that a merge would rewrite.
SegmentLimits ChooseSegmentLimits(const SegmentOutputTask& task, const proto::SegmentOutput& output) {
    /// A row group exists as rows, as dictionaries and as pages.
    constexpr uint64_t kMemoryPerRowGroupByte = 4;
    const uint64_t last_row_index = std::max<uint64_t>(task.row_count, 1) - 1;
    const uint64_t segment_count = 1 + (last_row_index / output.segment_row_count());
    SegmentLimits limits{.segment_row_count = 1 + (last_row_index / segment_count), .stores_synchronously = true};
    limits.row_group_row_count = std::min(limits.row_group_row_count, limits.segment_row_count);
    limits.row_group_bytes = std::min(limits.row_group_bytes, task.memory_limit_bytes / kMemoryPerRowGroupByte);
    return limits;
}

void OutputMessage(const SegmentOutputTask& task, const proto::WriteTaskOutput& message) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {duckdb::LogicalType::BLOB}, 1);
    chunk.SetValue(0, 0, duckdb::Value::BLOB_RAW(message.SerializeAsString()));
    chunk.SetCardinality(1);
    task.consume_chunk(chunk);
}

/// Reads the input of a task. Not thread-safe.
class WriteInput {
public:
    WriteInput(const SegmentOutputTask& task, duckdb::vector<duckdb::LogicalType> types)
        : task_(task), types_(std::move(types)), read_chunk_(task.open_input(types_)) {}

    /// Returns the next rows to store, without the columns of row changes, or null at the end.
    duckdb::unique_ptr<duckdb::DataChunk> ReadStoredRows() {
        while (true) {
            auto chunk = duckdb::make_uniq<duckdb::DataChunk>();
            chunk->Initialize(duckdb::Allocator::DefaultAllocator(), types_);
            if (!read_chunk_(*chunk)) {
                return nullptr;
            }
            input_row_count_ += chunk->size();
            if (output_.has_row_changes()) {
                changes_.ExtractChanges(*chunk);
            }
            if (chunk->size() > 0 && !output_.discards_rows()) {
                stored_row_count_ += chunk->size();
                return chunk;
            }
        }
    }

    /// Throws LIMIT_EXCEEDED if the whole input has too many partitions.
    void CheckPartitionCount(uint64_t max_partition_count) const {
        PartitionCounter counter(output_.table().partition_by(), max_partition_count);
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
        for (const ChunkReader read_chunk = task_.open_input(types_); read_chunk(chunk);) {
            duckdb::DataChunk values;
            values.data.emplace_back(chunk.data[output_.table().columns_size()]);
            values.SetCardinality(chunk.size());
            counter.AddValues(values);
            counter.CheckLimit();
        }
    }

    /// Outputs the results of the task, once `segments` hold all rows that ReadStoredRows has returned.
    void FinishTask(const std::vector<proto::Segment>& segments) {
        if (input_row_count_ != task_.row_count || SumRowCounts(segments) != stored_row_count_) {
            throw Error(ErrorCode::kInternal, "a write task read {} of row_count={} rows, and stored {} of {}",
                        input_row_count_, task_.row_count, SumRowCounts(segments), stored_row_count_);
        }
        proto::WriteTaskOutput message;
        for (const proto::Segment& segment : segments) {
            *message.mutable_segment() = segment;
            OutputMessage(task_, message);
        }
        for (proto::SegmentMatch& match : changes_.TakeMatches()) {
            *message.mutable_match() = std::move(match);
            OutputMessage(task_, message);
        }
        message.set_inserted_row_count(stored_row_count_ -
                                       (output_.discards_rows() ? 0 : changes_.GetUpdatedRowCount()));
        OutputMessage(task_, message);
    }

private:
    const SegmentOutputTask& task_;
    const proto::SegmentOutput& output_ = task_.stage.request.stage().segment_output();
    duckdb::vector<duckdb::LogicalType> types_;
    ChunkReader read_chunk_;
    RowChangeCollector changes_;
    uint64_t input_row_count_ = 0;
    uint64_t stored_row_count_ = 0;
};

std::vector<proto::Segment> StoreRows(const SegmentOutputTask& task, IngestSession& session, WriteInput& input) {
    // Each partition costs an object, so a task that has stored this many counts the others first.
    constexpr uint64_t kUncountedSegmentCount = 100;
    const proto::SegmentOutput& output = task.stage.request.stage().segment_output();
    const SegmentLimits limits = ChooseSegmentLimits(task, output);
    PartitionSplitter splitter([&] {
        auto chunk = input.ReadStoredRows();
        if (chunk && output.table().partition_by().empty()) {
            chunk->data.emplace_back(duckdb::Value());
        }
        return chunk;
    });
    const auto extend_row_group = [&](RowGroupRows& rows) {
        return splitter.ExtendRowGroup(rows, limits.row_group_row_count, limits.row_group_bytes);
    };
    uint64_t segment_count = 0;
    const auto store_file = [&](const std::filesystem::path& path) {
        if (++segment_count == kUncountedSegmentCount && !output.table().partition_by().empty()) {
            input.CheckPartitionCount(limits.max_partition_count);
        }
        proto::Segment segment;
        task.run_blocking([&] {
            segment = StoreSegment(task.stage.worker.object_store, output.lease_id(), File(path, O_RDONLY));
            ReachFaultPoint("write.after_segment");
        });
        return segment;
    };
    return WriteSortedRows(session, output.table(), RunSortKey(session, output.table()), extend_row_group, store_file,
                           limits);
}

}  // namespace

void StoreTaskSegments(const SegmentOutputTask& task) {
    const proto::Stage& stage = task.stage.request.stage();
    const std::string& input_types = stage.inputs(0).column_types();
    if (stage.segment_output().discards_rows() || (task.row_count == 0 && !input_types.empty())) {
        WriteInput input(task, DeserializeTypes(input_types));
        input.ReadStoredRows();
        input.FinishTask({});
        return;
    }
    const TemporaryDirectory directory(task.stage.worker.segment_directory);
    IngestSession session({.directory = directory.GetPath()});
    WriteInput input(task, input_types.empty() ? ParseColumnTypes(session, stage.segment_output().table())
                                               : DeserializeTypes(input_types));
    input.FinishTask(StoreRows(task, session, input));
}

}  // namespace splitplan
