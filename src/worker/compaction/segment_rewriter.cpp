#include "worker/compaction/segment_rewriter.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "base/digest.hpp"
#include "base/parallel_loop.hpp"
#include "ingest/row_expression.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "storage/segment_store.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kDownloadRangeBytes = 4 * kChecksumBlockBytes;
constexpr size_t kMaxConcurrentDownloads = 8;

/// Consecutive input files that have the same columns.
struct SegmentFiles {
    const proto::Segment* first_segment;
    std::vector<std::string> paths;
};

void DownloadSegment(ObjectStore& object_store, const proto::Segment& segment, const std::filesystem::path& path) {
    const File file(path, O_WRONLY | O_CREAT);
    std::vector<uint64_t> checksums;
    for (uint64_t offset = 0; offset < segment.byte_count(); offset += kDownloadRangeBytes) {
        const std::string range = object_store.GetObjectRange(
            segment.object_key(), offset, std::min(kDownloadRangeBytes, segment.byte_count() - offset));
        for (size_t block_offset = 0; block_offset < range.size(); block_offset += kChecksumBlockBytes) {
            checksums.push_back(ComputeChecksum(std::string_view(range).substr(block_offset, kChecksumBlockBytes)));
        }
        file.WriteAt(offset, range);
    }
    if (!std::ranges::equal(checksums, segment.block_checksums())) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} does not match its checksums; restore it from a backup",
                    segment.object_key());
    }
}

/// Returns the path of each segment of `request`.
std::vector<std::string> DownloadSegments(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                          const std::filesystem::path& directory, const std::stop_token& stop_token) {
    std::vector<std::string> paths(request.segments_size());
    RunParallelLoop(paths.size(), kMaxConcurrentDownloads, [&](size_t index) {
        if (stop_token.stop_requested()) {
            throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
        }
        paths[index] = directory / GenerateRandomId();
        DownloadSegment(object_store, request.segments(static_cast<int>(index)), paths[index]);
    });
    return paths;
}

std::string BuildSegmentQuery(IngestSession& session, const proto::TableSchema& table, const SegmentFiles& files) {
    const auto& column_ids = files.first_segment->column_ids();
    std::vector<std::string> columns;
    for (const auto& column : table.columns()) {
        const auto match = std::ranges::find(column_ids, column.column_id());
        columns.push_back(
            std::format("CAST({} AS {}) AS {}",
                        match == column_ids.end() ? "NULL" : std::format("#{}", match - column_ids.begin() + 1),
                        ParseTypeName(session, column.type()).ToString(), QuoteSqlIdentifier(column.name())));
    }
    return std::format("SELECT {} FROM read_parquet({}, hive_partitioning = false)", JoinSqlList(columns),
                       QuoteSqlPaths(files.paths));
}

uint64_t CountMatchingRows(IngestSession& session, const std::string& query, const std::string& predicate) {
    return session.RunQuery(std::format("SELECT count(*) FILTER ({} IS TRUE) FROM ({})", predicate, query))
        ->GetValue(0, 0)
        .GetValue<uint64_t>();
}

/// Writes the rows of one partition that `predicate` does not delete.
std::vector<proto::Segment> RewritePartition(IngestSession& session, ObjectStore& object_store,
                                             const proto::RewriteSegmentsRequest& request,
                                             const std::vector<SegmentFiles>& inputs, const std::string& predicate,
                                             const std::stop_token& stop_token) {
    std::vector<std::string> queries;
    queries.reserve(inputs.size());
    for (const auto& files : inputs) {
        queries.push_back(BuildSegmentQuery(session, request.table(), files));
    }
    const auto source_sql =
        std::format("FROM ({}) WHERE {} IS NOT TRUE", JoinSqlList(queries, " UNION ALL "), predicate);
    const auto store_file = [&](const std::filesystem::path& path) {
        return StoreSegment(object_store, request.lease_id(), File(path, O_RDONLY));
    };
    proto::TableSchema layout = request.table();
    layout.clear_partition_by();
    const bool is_merge = inputs.size() > 1 || inputs.front().paths.size() > 1;
    if (is_merge && !layout.cluster_column_ids().empty()) {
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
    const bool is_deletion = !request.delete_predicate().empty();
    const std::string predicate =
        is_deletion ? AnalyzeRowExpression(session, table, request.delete_predicate(), "replace_where").sql : "false";

    proto::RewriteSegmentsResponse response;
    std::map<std::string, std::vector<SegmentFiles>> partitions;
    uint64_t expected_row_count = 0;
    const std::vector<std::string> paths = DownloadSegments(object_store, request, resources.directory, stop_token);
    for (size_t index = 0; const auto& segment : request.segments()) {
        const std::string& path = paths[index++];
        const uint64_t deleted_row_count =
            is_deletion ? CountMatchingRows(
                              session, BuildSegmentQuery(session, table, {.first_segment = &segment, .paths = {path}}),
                              predicate)
                        : 0;
        if (is_deletion && deleted_row_count == 0) {
            continue;
        }
        response.add_removed_object_keys(segment.object_key());
        response.set_deleted_row_count(response.deleted_row_count() + deleted_row_count);
        expected_row_count += segment.row_count() - deleted_row_count;
        auto& inputs = partitions[segment.partition_value()];
        if (inputs.empty() || !std::ranges::equal(inputs.back().first_segment->column_ids(), segment.column_ids())) {
            inputs.emplace_back(&segment);
        }
        inputs.back().paths.push_back(path);
    }

    uint64_t row_count = 0;
    for (const auto& [partition_value, inputs] : partitions) {
        for (auto& segment : RewritePartition(session, object_store, request, inputs, predicate, stop_token)) {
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
