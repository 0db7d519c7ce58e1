#include "write/compaction/row_deletion.hpp"

#include "ingest/row_expression.hpp"
#include "ingest/segment_writer.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_store.hpp"
#include "storage/table_change.hpp"
#include "write/compaction/segment_merge.hpp"
#include "write/compaction/segment_source.hpp"

namespace splitplan {
namespace {

/// Amortizes the planning of a query, and bounds the memory for its matches.
constexpr uint64_t kRowsPerQuery = 4 << 20;

/// A DuckDB instance that can read only segments.
struct SegmentSession {
    SegmentSession(const IngestResources& resources, ObjectStore& object_store, const std::stop_token& stop_token)
        : session(resources), source(session, object_store, stop_token) {
        session.RestrictFileAccess();
    }

    IngestSession session;
    SegmentSource source;
};

using Matches = std::vector<std::vector<DeletedRange>>;  ///< By segment.

std::string FormatKey(const std::vector<std::string>& names) {
    return names.size() == 1 ? names.front() : std::format("row({})", JoinSqlList(names));
}

/// Returns the number of partitions at which each of the keys of the query `input` fits in memory.
uint64_t CountKeyPartitions(IngestSession& session, const std::vector<std::string>& names, const std::string& input) {
    // A key is in a table, and in a hash table that can be growing.
    constexpr uint64_t kOverheadBytesPerKey = 64;
    constexpr uint64_t kCopyCount = 3;
    // Bounds the repeated reads. Larger partitions spill.
    constexpr uint64_t kMaxPartitionCount = 64;
    // The rest is for the Parquet reader, and the limit of a small worker's job exceeds its grant.
    const uint64_t memory_bytes = session.GetResources().memory_limit_bytes / 4;
    const auto result =
        session.RunQuery(std::format("SELECT coalesce(sum({} + {} * strlen(CAST({} AS VARCHAR))), 0) FROM ({})",
                                     kOverheadBytesPerKey, kCopyCount, FormatKey(names), input));
    return std::min(kMaxPartitionCount, 1 + (result->GetValue(0, 0).GetValue<uint64_t>() / memory_bytes));
}

Matches RunMatchQuery(IngestSession& session, const std::string& query, size_t segment_count) {
    Matches matches(segment_count);
    duckdb::Connection connection(session.GetDatabase());
    const auto result = connection.SendQuery(query);
    while (const auto chunk = result->HasError() ? nullptr : result->Fetch()) {
        for (size_t index = 0; index < chunk->size(); ++index) {
            AppendDeletedRow(duckdb::FlatVector::GetData<uint64_t>(chunk->data[1])[index],
                             matches.at(duckdb::FlatVector::GetData<uint64_t>(chunk->data[0])[index]));
        }
    }
    if (result->HasError()) {
        throw ConvertIngestError(result->GetErrorObject());
    }
    return matches;
}

class RowDeletion {
public:
    RowDeletion(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                const IngestResources& resources, const std::stop_token& stop_token,
                const PredicateRunner& run_predicate)
        : object_store_(object_store),
          request_(request),
          resources_(resources),
          stop_token_(stop_token),
          run_predicate_(run_predicate) {}

    proto::RewriteSegmentsResponse RunRequest() {
        if (request_.stores_content_files()) {
            StoreContentFiles();
        } else if (request_.rewrites_live_rows()) {
            std::ranges::for_each(segments_, std::bind_front(&RowDeletion::RewriteSegment, this));
        } else if (!request_.partial_segments().empty()) {
            CompletePartialRows();
        } else if (request_.key_segments().empty()) {
            DeleteMatchingRows();
        } else {
            DeleteMergedRows();
        }
        return std::move(response_);
    }

private:
    /// Passes consecutive ranges of the request's segments to `visit`, or one empty range if there are none.
    void VisitSegmentRanges(const std::function<void(SegmentSource::Segments)>& visit) const {
        auto begin = segments_.begin();
        do {
            auto end = begin;
            for (uint64_t row_count = 0; end != segments_.end() && row_count < kRowsPerQuery; ++end) {
                row_count += end->row_count();
            }
            visit({std::exchange(begin, end), end});
        } while (begin != segments_.end());
    }

    /// Evaluates the predicate even without segments, which validates it.
    void DeleteMatchingRows() {
        VisitSegmentRanges([&](SegmentSource::Segments segments) {
            for (auto segment = segments.begin(); std::vector<DeletedRange>& ranges : EvaluatePredicate(segments)) {
                DeleteRanges(*segment++, std::move(ranges));
            }
        });
    }

    Matches EvaluatePredicate(SegmentSource::Segments segments) {
        Matches matches;
        run_predicate_([&](ExecutionGuard& guard) {
            SegmentSession reader(resources_, object_store_, stop_token_);
            std::string predicate;
            guard.RunGuarded([&] {
                predicate = AnalyzeDeletionPredicate(reader.session, request_.table(), request_.delete_predicate()).sql;
            });
            if (!segments.empty()) {
                const std::string query = reader.source.BuildMatchQuery(request_.table(), segments, predicate);
                reader.source.RunQueries([&] {
                    guard.RunGuarded([&] { matches = RunMatchQuery(reader.session, query, segments.size()); });
                });
            }
        });
        return matches;
    }

    void DeleteMergedRows() {
        std::vector<std::vector<bool>> is_matched;  // By segment and row.
        is_matched.reserve(segments_.size());
        for (const proto::Segment& segment : segments_) {
            is_matched.emplace_back(segment.row_count());
        }
        {
            SegmentSession reader(resources_, object_store_, stop_token_);
            reader.source.RunQueries([&] { MatchMergeKeys(reader, is_matched); });
        }
        for (size_t index = 0; index < segments_.size(); ++index) {
            std::vector<DeletedRange> ranges;
            for (uint64_t row_index = 0; row_index < is_matched[index].size(); ++row_index) {
                if (is_matched[index][row_index]) {
                    AppendDeletedRow(row_index, ranges);
                }
            }
            DeleteRanges(segments_[index], std::move(ranges));
        }
    }

    /// Holds one hash partition of the keys at a time, and reads the key columns of the segments once for each.
    void MatchMergeKeys(SegmentSession& reader, std::vector<std::vector<bool>>& is_matched) {
        const std::vector<std::string> names = ListKeyNames();
        const std::vector key_segments(request_.key_segments().begin(), request_.key_segments().end());
        const std::string input = reader.source.BuildQuery(request_.table(), key_segments);
        const std::string predicate = std::format("({0} IN (SELECT {0} FROM merge_keys))", FormatKey(names));
        std::vector<std::pair<std::string, size_t>> queries;  // With their segment counts.
        VisitSegmentRanges([&](SegmentSource::Segments segments) {
            if (!segments.empty()) {
                queries.emplace_back(reader.source.BuildMatchQuery(request_.table(), segments, predicate),
                                     segments.size());
            }
        });
        const uint64_t partition_count = CountKeyPartitions(reader.session, names, input);
        for (uint64_t partition_index = 0; partition_index < partition_count; ++partition_index) {
            // DuckDB's hash tables use the bits of the inner hash.
            LoadMergeKeys(reader.session, names,
                          std::format("SELECT {0} FROM ({1}) WHERE hash(hash({0})) % {2} = {3}", JoinSqlList(names),
                                      input, partition_count, partition_index));
            for (auto flags = is_matched.begin(); const auto& [query, segment_count] : queries) {
                for (const auto& ranges : RunMatchQuery(reader.session, query, segment_count)) {
                    for (const DeletedRange& range : ranges) {
                        std::fill_n(flags->begin() + static_cast<int64_t>(range.begin), range.end - range.begin, true);
                    }
                    ++flags;
                }
            }
            reader.session.RunQuery("DROP TABLE merge_keys");
        }
    }

    void CompletePartialRows() {
        const proto::TableSchema& table = request_.table();
        const std::vector<std::string> names = ListKeyNames();
        const std::vector inputs(request_.partial_segments().begin(), request_.partial_segments().end());
        std::vector<std::string> columns;
        for (const proto::ColumnSchema& column : table.columns()) {
            const bool is_updated = std::ranges::count(request_.updated_column_ids(), column.column_id()) > 0;
            columns.push_back(std::format("{}.{}", is_updated ? "input" : "stored", QuoteSqlIdentifier(column.name())));
        }
        SegmentSession reader(resources_, object_store_, stop_token_);
        const auto store_file = [&](const std::filesystem::path& path) {
            return StoreSegmentAt(object_store_, GenerateSegmentKey(request_.lease_id()), File(path, O_RDONLY));
        };
        const auto outputs = reader.source.RunQueries([&] {
            const std::string query = std::format(
                "SELECT {0} FROM ({1}) input LEFT JOIN (FROM ({2}) s SEMI JOIN ({1}) i USING ({3})) stored USING ({3})",
                JoinSqlList(columns), reader.source.BuildQuery(table, inputs),
                reader.source.BuildQuery(table, segments_), JoinSqlList(names));
            return WriteSegments(reader.session, table, query, store_file, stop_token_);
        });
        if (SumRowCounts(outputs) != SumRowCounts(inputs)) {
            throw Error(ErrorCode::kInvalidInput,
                        "several rows of table '{}' have the same values in the --merge-on columns {}, so the columns "
                        "that the input lacks have no single value; add those columns, or name a unique key",
                        table.name(), JoinSqlList(names));
        }
        response_.mutable_added_segments()->Assign(outputs.begin(), outputs.end());
    }

    /// Returns the quoted names of the key columns.
    [[nodiscard]] std::vector<std::string> ListKeyNames() const {
        const proto::TableSchema& table = request_.table();
        std::vector<std::string> names;
        for (const uint32_t column_id : request_.key_column_ids()) {
            const auto column = std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id);
            if (column == table.columns().end()) {
                throw Error(ErrorCode::kInvalidArgument, "table '{}' has no column_id={}", table.name(), column_id);
            }
            names.push_back(QuoteSqlIdentifier(column->name()));
        }
        return names;
    }

    /// Creates the table merge_keys from `query`, and validates its keys.
    void LoadMergeKeys(IngestSession& session, const std::vector<std::string>& names, const std::string& query) {
        const auto key_count = session.RunQuery("CREATE TABLE merge_keys AS " + query);
        response_.set_key_count(response_.key_count() + key_count->GetValue(0, 0).GetValue<uint64_t>());
        const std::string has_null = JoinSqlList(names, " IS NULL OR ") + " IS NULL";
        const auto invalid_key =
            session.RunQuery(std::format("SELECT CAST({0} AS VARCHAR), {1}, count(*) FROM merge_keys GROUP BY {2} "
                                         "HAVING count(*) > 1 OR {1} LIMIT 1",
                                         FormatKey(names), has_null, JoinSqlList(names)));
        if (invalid_key->RowCount() > 0) {
            throw Error(ErrorCode::kInvalidInput,
                        "{} input row(s) have {:.200} in the --merge-on columns {}, so nothing was committed; {}",
                        invalid_key->GetValue(2, 0).ToString(), invalid_key->GetValue(0, 0).ToString(),
                        JoinSqlList(names),
                        invalid_key->GetValue(1, 0).GetValue<bool>() ? "a key cannot be NULL"
                                                                     : "a key cannot be a duplicate of another");
        }
    }

    void DeleteRanges(proto::Segment segment, std::vector<DeletedRange> ranges) {
        if (ranges.empty()) {
            return;
        }
        const uint64_t previous_row_count = CountLiveRows(segment);
        *segment.mutable_deletion_vector() = ExtendDeletionVector(segment, std::move(ranges), request_.lease_id());
        response_.set_deleted_row_count(response_.deleted_row_count() + previous_row_count - CountLiveRows(segment));
        if (!request_.allows_deletion_vectors() || ShouldRewriteSegment(segment)) {
            RewriteSegment(segment);
        } else {
            (*response_.mutable_deletion_vectors())[segment.object_key()] = segment.deletion_vector();
        }
    }

    void RewriteSegment(const proto::Segment& segment) {
        if (CountLiveRows(segment) > 0) {
            proto::Segment copy = CopyLiveRows(segment, GenerateSegmentKey(request_.lease_id()));
            *response_.add_added_segments() = std::move(copy);
        }
        response_.add_removed_object_keys(segment.object_key());
    }

    void StoreContentFiles() {
        for (const proto::Segment& segment : request_.segments()) {
            *response_.add_added_segments() = CopyLiveRows(segment, segment.deletion_vector().content_key());
        }
    }

    /// The bytes depend only on `segment`, so concurrent writers of one content file store the same object.
    proto::Segment CopyLiveRows(const proto::Segment& segment, const std::string& object_key) {
        proto::TableSchema layout;
        for (const proto::ColumnSchema& column : request_.table().columns()) {
            if (std::ranges::count(segment.column_ids(), column.column_id()) > 0) {
                *layout.add_columns() = column;
            }
        }
        const auto store_file = [&](const std::filesystem::path& path) {
            return StoreSegmentAt(object_store_, object_key, File(path, O_RDONLY));
        };
        return CopySegment(object_store_, layout, segment, resources_, store_file, stop_token_);
    }

    ObjectStore& object_store_;
    const proto::RewriteSegmentsRequest& request_;
    const IngestResources& resources_;
    const std::stop_token& stop_token_;
    const PredicateRunner& run_predicate_;
    const std::vector<proto::Segment> segments_{request_.segments().begin(), request_.segments().end()};
    proto::RewriteSegmentsResponse response_;
};

}  // namespace

bool IsDeletionRequest(const proto::RewriteSegmentsRequest& request) {
    return !request.delete_predicate().empty() || !request.key_segments().empty() || request.stores_content_files() ||
           !request.partial_segments().empty() || request.rewrites_live_rows();
}

proto::RewriteSegmentsResponse DeleteRows(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                          const IngestResources& resources, const std::stop_token& stop_token,
                                          const PredicateRunner& run_predicate) {
    return RowDeletion(object_store, request, resources, stop_token, run_predicate).RunRequest();
}

}  // namespace splitplan
