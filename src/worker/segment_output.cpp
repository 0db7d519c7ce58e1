#include "worker/segment_output.hpp"

#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/temporary_directory.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_store.hpp"
#include "storage/table_change.hpp"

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

void OutputSegment(const SegmentOutputTask& task, const proto::Segment& segment) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {duckdb::LogicalType::BLOB}, 1);
    chunk.SetValue(0, 0, duckdb::Value::BLOB_RAW(segment.SerializeAsString()));
    chunk.SetCardinality(1);
    task.consume_chunk(chunk);
}

}  // namespace

void StoreTaskSegments(const SegmentOutputTask& task) {
    const proto::SegmentOutput& output = task.stage.request.stage().segment_output();
    const TemporaryDirectory directory(task.stage.worker.segment_directory);
    IngestSession session({.directory = directory.GetPath()});
    const auto types = ParseColumnTypes(session, output.table());
    const ChunkReader read_chunk = task.open_input(types);
    const SegmentLimits limits = ChooseSegmentLimits(task, output);
    const auto extend_row_group = [&](RowGroupRows& rows) {
        auto chunk = duckdb::make_uniq<duckdb::DataChunk>();
        chunk->Initialize(duckdb::Allocator::DefaultAllocator(), types);
        if (rows.row_count >= limits.row_group_row_count || rows.byte_count >= limits.row_group_bytes ||
            !read_chunk(*chunk)) {
            return false;
        }
        rows.AddChunk(std::move(chunk));
        return true;
    };
    const auto store_file = [&](const std::filesystem::path& path) {
        proto::Segment segment;
        task.run_blocking([&] {
            segment = StoreSegment(task.stage.worker.object_store, output.lease_id(), File(path, O_RDONLY));
            ReachFaultPoint("write.after_segment");
        });
        return segment;
    };
    const std::vector<proto::Segment> segments = WriteSortedRows(
        session, output.table(), RunSortKey(session, output.table()), extend_row_group, store_file, limits);
    if (SumRowCounts(segments) != task.row_count) {
        throw Error(ErrorCode::kInternal, "a write task stored {} rows of an input with row_count={}",
                    SumRowCounts(segments), task.row_count);
    }
    std::ranges::for_each(segments, std::bind_front(OutputSegment, std::cref(task)));
}

}  // namespace splitplan
