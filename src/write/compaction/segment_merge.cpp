#include "write/compaction/segment_merge.hpp"

#include <absl/container/flat_hash_map.h>

#include "base/file.hpp"
#include "ingest/table_definition.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_store.hpp"
#include "storage/table_layout.hpp"
#include "write/compaction/run_merger.hpp"

namespace splitplan {
namespace {

/// The rest of the memory is for decoding and encoding row groups.
constexpr uint64_t kBufferMemoryDivisor = 5;
/// Tree nodes and tasks hold a deletion vector inline, so it must stay small.
constexpr int kMaxOutputDeletionCount = 16'384;
/// A full chunk of wide rows would exceed the size of a row group.
constexpr uint64_t kTargetChunkBytes = 8 << 20;
constexpr uint64_t kCopyFooterCacheBytes = 16 << 20;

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

/// Removes the columns that do not affect the sort order, but keeps at least one.
void RemoveNonKeyColumns(IngestSession& session, proto::TableSchema& table) {
    std::vector<size_t> column_indexes = RunSortKey(session, table).GetColumnIndexes();
    if (column_indexes.empty()) {
        column_indexes.push_back(0);
    }
    for (size_t index = 0; const proto::ColumnSchema& column : std::exchange(*table.mutable_columns(), {})) {
        if (std::ranges::count(column_indexes, index++) > 0) {
            *table.add_columns() = column;
        }
    }
}

/// Repeats the order of a merge to find where the rows of `request.later_deletion_vectors` are in its output.
proto::MergeSegmentsResponse LocateDeletedRows(const proto::MergeSegmentsRequest& request, RunMerger& merger) {
    if (request.later_deletion_vectors_size() != request.segments_size()) {
        throw Error(ErrorCode::kInvalidArgument, "later_deletion_vectors has {} elements, and segments has {}",
                    request.later_deletion_vectors_size(), request.segments_size());
    }
    absl::flat_hash_map<uint64_t, std::vector<DeletedRange>> ranges_by_segment_id;
    for (int index = 0; proto::Segment segment : request.segments()) {
        *segment.mutable_deletion_vector() = request.later_deletion_vectors(index++);
        ranges_by_segment_id[segment.segment_id()] = ListDeletedRanges(segment);
    }
    proto::MergeSegmentsResponse response;
    auto& output_ranges = *response.mutable_output_deletions()->mutable_ranges();
    uint64_t output_index = 0;
    for (; merger.HasRows(); merger.SkipRow(), ++output_index) {
        const auto [key, segment_id, row_index] = merger.GetNextPosition();
        const std::vector<DeletedRange>& ranges = ranges_by_segment_id.at(segment_id);
        const auto range = std::ranges::upper_bound(ranges, row_index, {}, &DeletedRange::end);
        if (range == ranges.end() || row_index < range->begin) {
            continue;
        }
        if (output_ranges.empty() || output_ranges.rbegin()->end() != output_index) {
            if (output_ranges.size() == kMaxOutputDeletionCount) {
                return {};
            }
            output_ranges.Add()->set_begin(output_index);
        }
        output_ranges.rbegin()->set_end(output_index + 1);
    }
    response.mutable_output_deletions()->set_output_row_count(output_index);
    return response;
}

/// Extrapolates the width of the previous `rows` of a row group, whose count at most doubles in one step.
uint64_t ChooseChunkRowCount(const RowGroupRows& rows) {
    const uint64_t fitting_row_count = kTargetChunkBytes * rows.row_count / (rows.byte_count + 1);
    return std::max<uint64_t>(1, std::min(rows.row_count, fitting_row_count));
}

proto::MergeSegmentsResponse RunMerge(ObjectStore& object_store, SegmentReader& reader,
                                      proto::MergeSegmentsRequest request, const IngestResources& resources,
                                      const SegmentLimits& limits, const StoreSegmentFile& store_file,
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
    if (!request.later_deletion_vectors().empty()) {
        RemoveNonKeyColumns(session, *request.mutable_table());
    }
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
    if (!request.later_deletion_vectors().empty()) {
        return LocateDeletedRows(request, merger);
    }
    bool has_progress = false;
    const auto extend_row_group = [&](RowGroupRows& rows) {
        const bool is_full = rows.row_count >= limits.row_group_row_count || rows.byte_count >= limits.row_group_bytes;
        if (is_full || !merger.HasRows() ||
            (rows.row_count == 0 && std::exchange(has_progress, true) && should_yield())) {
            return false;
        }
        rows.AddChunk(
            merger.ReadChunk(std::min(limits.row_group_row_count - rows.row_count, ChooseChunkRowCount(rows))));
        return true;
    };
    const auto segments = WriteSortedRows(session, table, sort_key, extend_row_group, store_file, limits);
    proto::MergeSegmentsResponse response;
    response.mutable_segments()->Assign(segments.begin(), segments.end());
    if (merger.HasRows()) {
        *response.mutable_resume_position() = EncodePosition(merger.GetNextPosition());
    }
    return response;
} catch (const duckdb::Exception& exception) {
    throw ConvertIngestError(duckdb::ErrorData(exception));
}

}  // namespace

proto::MergeSegmentsResponse MergeSegments(ObjectStore& object_store, SegmentReader& reader,
                                           proto::MergeSegmentsRequest request, const IngestResources& resources,
                                           const std::stop_token& stop_token,
                                           const std::function<bool()>& should_yield) {
    const auto store_file = [&object_store, lease_id = request.lease_id()](const std::filesystem::path& path) {
        ReachFaultPoint("merge.before_store");
        return StoreSegment(object_store, lease_id, File(path, O_RDONLY));
    };
    const SegmentLimits limits = ChooseLimits(request.row_group_row_count());
    auto response =
        RunMerge(object_store, reader, std::move(request), resources, limits, store_file, stop_token, should_yield);
    if (!response.segments().empty()) {
        ReachFaultPoint("merge.before_response");
    }
    return response;
}

proto::Segment CopySegment(ObjectStore& object_store, const proto::TableSchema& table, const proto::Segment& segment,
                           const IngestResources& resources, const StoreSegmentFile& store_file,
                           const std::stop_token& stop_token) {
    proto::MergeSegmentsRequest request;
    *request.mutable_table()->mutable_columns() = table.columns();
    *request.add_segments() = segment;
    SegmentReader reader(/*decoder_count=*/1, /*page_buffer_bytes=*/0, kCopyFooterCacheBytes);
    auto response = RunMerge(object_store, reader, std::move(request), resources,
                             {.segment_row_count = UINT64_MAX, .segment_bytes = INT64_MAX}, store_file, stop_token,
                             [] { return false; });
    if (response.segments_size() != 1 || response.segments(0).row_count() != CountLiveRows(segment)) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} does not have the {} live rows of its manifest",
                    segment.object_key(), CountLiveRows(segment));
    }
    response.mutable_segments(0)->set_partition_value(segment.partition_value());
    return response.segments(0);
}

}  // namespace splitplan
