#include "write/compaction/view_writer.hpp"

#include "bridge/unit_reader.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "storage/segment_store.hpp"
#include "storage/view_planner.hpp"
#include "worker/input_source.hpp"

namespace splitplan {
namespace {

/// Segments of equal size leave no small one that a merge would rewrite.
uint64_t ChooseSegmentRowCount(const proto::FetchBatchesRequest& rows) {
    uint64_t row_count = 0;
    for (const proto::Unit& unit : rows.units()) {
        row_count += unit.row_count();
    }
    return 1 + (row_count / std::max<uint64_t>(1, (row_count + kViewSegmentRowCount - 1) / kViewSegmentRowCount));
}

}  // namespace

proto::RewriteSegmentsResponse WriteViewSegments(ObjectStore& object_store, ChannelPool& channels,
                                                 const proto::RewriteSegmentsRequest& request,
                                                 const IngestResources& resources,
                                                 const std::stop_token& stop_token) try {
    IngestSession session(resources);
    const auto types = ParseColumnTypes(session, request.table());
    UnitReader units(channels, request.view_rows(), stop_token);
    const ChunkReader read_chunk = MakeDecodingReader(types, std::bind_front(&UnitReader::ReadBatch, &units));
    const uint64_t max_row_count = ChooseSegmentRowCount(request.view_rows());
    const SegmentLimits limits{.row_group_row_count = max_row_count, .segment_row_count = max_row_count};
    const auto extend_row_group = [&](RowGroupRows& rows) {
        auto chunk = duckdb::make_uniq<duckdb::DataChunk>();
        chunk->Initialize(duckdb::Allocator::DefaultAllocator(), types);
        if (rows.row_count >= max_row_count || rows.byte_count >= limits.row_group_bytes || !read_chunk(*chunk)) {
            return false;
        }
        rows.AddChunk(std::move(chunk));
        return true;
    };
    const auto store_file = [&](const std::filesystem::path& path) {
        return StoreSegment(object_store, request.lease_id(), File(path, O_RDONLY));
    };
    const std::vector<proto::Segment> outputs = WriteSortedRows(
        session, request.table(), RunSortKey(session, request.table()), extend_row_group, store_file, limits);
    proto::RewriteSegmentsResponse response;
    response.mutable_added_segments()->Assign(outputs.begin(), outputs.end());
    return response;
} catch (const duckdb::Exception& exception) {
    throw ConvertIngestError(duckdb::ErrorData(exception));
}

}  // namespace splitplan
