#include "worker/compaction/segment_merge.hpp"

#include "base/file.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_store.hpp"
#include "storage/table_layout.hpp"
#include "worker/compaction/run_merger.hpp"

namespace splitplan {
namespace {

/// The rest of the memory is for decoding and encoding row groups.
constexpr uint64_t kBufferMemoryDivisor = 5;

bool ContinuesRun(const proto::TableSchema& table, const proto::Segment& previous, const proto::Segment& segment) {
    return table.cluster_column_ids().empty() ||
           (IsSorted(previous, table) && IsSorted(segment, table) &&
            previous.run().run_id() == segment.run().run_id() && segment.segment_id() - previous.segment_id() <= 1);
}

/// Returns the row groups that can have rows in the request's range, by run.
std::vector<std::deque<InputRowGroup>> ListInputRuns(const proto::MergeSegmentsRequest& request) {
    std::vector<std::deque<InputRowGroup>> runs;
    for (const proto::Segment& segment : request.segments()) {
        for (int index = 0; index < segment.row_group_row_counts_size(); ++index) {
            if (FindOverlap(request.range(), request.table(), segment, index) == RangeOverlap::kNone) {
                continue;
            }
            if (runs.empty() || !ContinuesRun(request.table(), *runs.back().back().segment, segment)) {
                runs.emplace_back();
            }
            runs.back().push_back({.segment = &segment, .index = index});
        }
    }
    return runs;
}

SegmentLimits ChooseLimits(uint64_t row_group_row_count) {
    SegmentLimits limits;
    if (row_group_row_count > 0 && row_group_row_count < limits.row_group_row_count) {
        limits.segment_row_count = limits.segment_row_count / limits.row_group_row_count * row_group_row_count;
        limits.row_group_row_count = row_group_row_count;
    }
    return limits;
}

}  // namespace

proto::MergeSegmentsResponse MergeSegments(ObjectStore& object_store, SegmentReader& reader,
                                           proto::MergeSegmentsRequest request, const IngestResources& resources,
                                           const std::stop_token& stop_token,
                                           const std::function<bool()>& should_yield) try {
    const proto::TableSchema& table = request.table();
    if (table.cluster_column_ids().empty()) {
        for (uint64_t segment_id = 0; proto::Segment& segment : *request.mutable_segments()) {
            segment.set_segment_id(++segment_id);  // All keys are empty, so the ids determine the sort order.
        }
    }
    IngestSession session(resources);
    session.RestrictFileAccess();
    const auto types = ParseColumnTypes(session, table);
    const RunSortKey sort_key(session, table);
    BatchStorage batch_storage(resources.directory, resources.memory_limit_bytes / kBufferMemoryDivisor);
    const MergeSource source{.request = request,
                             .types = types,
                             .sort_key = sort_key,
                             .object_store = object_store,
                             .reader = reader,
                             .batch_storage = batch_storage,
                             .stop_token = stop_token};
    RunMerger merger(source, ListInputRuns(request));
    bool has_progress = false;
    const SegmentLimits limits = ChooseLimits(request.row_group_row_count());
    const auto extend_row_group = [&](RowGroupRows& rows) {
        const bool is_full = rows.row_count >= limits.row_group_row_count || rows.byte_count >= limits.row_group_bytes;
        if (is_full || !merger.HasRows() ||
            (rows.row_count == 0 && std::exchange(has_progress, true) && should_yield())) {
            return false;
        }
        rows.AddChunk(merger.ReadChunk(limits.row_group_row_count - rows.row_count));
        return true;
    };
    const auto store_file = [&](const std::filesystem::path& path) {
        ReachFaultPoint("merge.before_store");
        return StoreSegment(object_store, request.lease_id(), File(path, O_RDONLY));
    };
    const auto segments = WriteSortedRows(session, table, sort_key, extend_row_group, store_file, limits);
    proto::MergeSegmentsResponse response;
    response.mutable_segments()->Assign(segments.begin(), segments.end());
    if (merger.HasRows()) {
        *response.mutable_resume_position() = EncodePosition(merger.GetNextPosition());
    }
    ReachFaultPoint("merge.before_response");
    return response;
} catch (const duckdb::Exception& exception) {
    throw ConvertIngestError(duckdb::ErrorData(exception));
}

}  // namespace splitplan
