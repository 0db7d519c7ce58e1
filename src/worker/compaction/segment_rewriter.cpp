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

/// Returns the path of each of `segments`.
std::vector<std::string> DownloadSegments(ObjectStore& object_store,
                                          const google::protobuf::RepeatedPtrField<proto::Segment>& segments,
                                          const std::filesystem::path& directory, const std::stop_token& stop_token) {
    std::vector<std::string> paths(segments.size());
    RunParallelLoop(paths.size(), kMaxConcurrentDownloads, [&](size_t index) {
        if (stop_token.stop_requested()) {
            throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
        }
        paths[index] = directory / GenerateRandomId();
        DownloadSegment(object_store, segments[static_cast<int>(index)], paths[index]);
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

/// Creates the table merge_keys, and returns the predicate that is true for a row whose key it holds.
std::string LoadMergeKeys(IngestSession& session, const proto::TableSchema& table,
                          const google::protobuf::RepeatedField<uint32_t>& key_column_ids, const SegmentFiles& files) {
    std::vector<std::string> names;
    for (const uint32_t column_id : key_column_ids) {
        const auto column = std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id);
        if (column == table.columns().end()) {
            throw Error(ErrorCode::kInvalidArgument, "table '{}' has no column_id={}", table.name(), column_id);
        }
        names.push_back(QuoteSqlIdentifier(column->name()));
    }
    const std::string key = names.size() == 1 ? names.front() : std::format("row({})", JoinSqlList(names));
    session.RunQuery(std::format("CREATE TABLE merge_keys AS SELECT {} FROM ({})", JoinSqlList(names),
                                 BuildSegmentQuery(session, table, files)));
    const std::string has_null = JoinSqlList(names, " IS NULL OR ") + " IS NULL";
    const auto invalid_key = session.RunQuery(std::format(
        "SELECT CAST({0} AS VARCHAR), {1}, count(*) FROM merge_keys GROUP BY {2} HAVING count(*) > 1 OR {1} LIMIT 1",
        key, has_null, JoinSqlList(names)));
    if (invalid_key->RowCount() > 0) {
        throw Error(ErrorCode::kInvalidInput,
                    "{} input row(s) have {:.200} in the --merge-on columns {}, so nothing was committed; {}",
                    invalid_key->GetValue(2, 0).ToString(), invalid_key->GetValue(0, 0).ToString(), JoinSqlList(names),
                    invalid_key->GetValue(1, 0).GetValue<bool>() ? "a key cannot be NULL"
                                                                 : "a key cannot be a duplicate of another");
    }
    return std::format("({0} IN (SELECT {0} FROM merge_keys))", key);
}

/// Returns the predicate that is true for the rows to delete, or nullopt for a compaction.
std::optional<std::string> PrepareDeletion(IngestSession& session, ObjectStore& object_store,
                                           const proto::RewriteSegmentsRequest& request,
                                           const std::stop_token& stop_token) {
    if (!request.key_segments().empty()) {
        const auto& directory = session.GetResources().directory;
        return LoadMergeKeys(session, request.table(), request.key_column_ids(),
                             {.first_segment = &request.key_segments(0),
                              .paths = DownloadSegments(object_store, request.key_segments(), directory, stop_token)});
    }
    if (!request.delete_predicate().empty()) {
        return AnalyzeRowExpression(session, request.table(), request.delete_predicate(), "replace_where").sql;
    }
    return std::nullopt;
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
    const auto delete_predicate = PrepareDeletion(session, object_store, request, stop_token);
    const bool is_deletion = delete_predicate.has_value();
    const std::string predicate = delete_predicate.value_or("false");

    proto::RewriteSegmentsResponse response;
    for (const auto& segment : request.key_segments()) {
        response.set_key_count(response.key_count() + segment.row_count());
    }
    std::map<std::string, std::vector<SegmentFiles>> partitions;
    uint64_t expected_row_count = 0;
    const std::vector<std::string> paths =
        DownloadSegments(object_store, request.segments(), resources.directory, stop_token);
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
