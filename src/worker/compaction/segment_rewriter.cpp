#include "worker/compaction/segment_rewriter.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "ingest/segment_writer.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_store.hpp"
#include "worker/compaction/segment_source.hpp"

namespace splitplan {
namespace {

/// Writes the live rows of `inputs`, which are of one partition.
std::vector<proto::Segment> RewritePartition(IngestSession& session, ObjectStore& object_store,
                                             const proto::RewriteSegmentsRequest& request, SegmentSource& source,
                                             SegmentSource::Segments inputs, const std::stop_token& stop_token) {
    const std::string source_sql = source.BuildQuery(request.table(), inputs);
    const auto store_file = [&](const std::filesystem::path& path) {
        return StoreSegment(object_store, request.lease_id(), File(path, O_RDONLY));
    };
    proto::TableSchema layout = request.table();
    layout.clear_partition_by();
    if (inputs.size() > 1 && !layout.cluster_column_ids().empty()) {
        try {
            return WriteSegments(session, layout, source_sql, store_file, stop_token);
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kLimitExceeded) {
                throw;
            }
            // The order makes scans faster, but no reader depends on it.
            spdlog::warn("merging segments of table_id={} unsorted, because the sort exceeds memory_limit_bytes={}",
                         layout.table_id(), session.GetResources().memory_limit_bytes);
        }
    }
    layout.clear_cluster_column_ids();
    return WriteSegments(session, layout, source_sql, store_file, stop_token);
}

}  // namespace

proto::RewriteSegmentsResponse RewriteSegments(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                               const IngestResources& resources, const std::stop_token& stop_token) {
    IngestSession session(resources);
    session.RestrictFileAccess();
    const proto::TableSchema& table = request.table();
    SegmentSource source(session, object_store, stop_token);

    proto::RewriteSegmentsResponse response;
    std::map<std::string, std::vector<proto::Segment>> partitions;
    uint64_t expected_row_count = 0;
    for (const auto& segment : request.segments()) {
        response.add_removed_object_keys(segment.object_key());
        expected_row_count += CountLiveRows(segment);
        partitions[segment.partition_value()].push_back(segment);
    }

    uint64_t row_count = 0;
    for (const auto& [partition_value, inputs] : partitions) {
        const auto rewrite = [&] {
            return RewritePartition(session, object_store, request, source, inputs, stop_token);
        };
        for (auto& segment : source.RunQueries(rewrite)) {
            segment.set_partition_value(partition_value);
            row_count += segment.row_count();
            *response.add_added_segments() = std::move(segment);
        }
    }
    if (row_count != expected_row_count) {
        throw Error(ErrorCode::kCorruptObject, "a rewrite of table '{}' gave row_count={}, expected {}", table.name(),
                    row_count, expected_row_count);
    }
    return response;
}

}  // namespace splitplan
