#include "ingest/segment_writer.hpp"

#include <deque>
#include <future>
#include <limits>

#include "base/digest.hpp"
#include "base/thread.hpp"
#include "bridge/column_bounds.hpp"
#include "bridge/distinct_sketch.hpp"
#include "ingest/parquet_file.hpp"
#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

/// A query allocates several vectors of 2,048 values for each of its columns and aggregates.
constexpr size_t kMaxDescribedColumnCount = 500;
constexpr size_t kMaxConcurrentUploads = 4;

using SketchList = std::vector<duckdb::HyperLogLog>;  ///< By column index.

struct EncodedRowGroup {
    duckdb::unique_ptr<duckdb::PreparedBatchData> pages;
    duckdb::Value partition_value;
    uint64_t row_count = 0;
    SketchList sketches;
    std::string first_key;
    std::string last_key;
};

std::string EncodeKeyBound(const RunSortKey& sort_key, const duckdb::DataChunk& chunk, duckdb::sel_t row_index) {
    duckdb::DataChunk row;
    row.InitializeEmpty(chunk.GetTypes());
    row.Slice(chunk, duckdb::SelectionVector(&row_index), 1);
    const duckdb::Vector keys = sort_key.EncodeKeys(row);
    return duckdb::StringValue::Get(keys.GetValue(0)).substr(0, proto::RunMembership::MAX_KEY_BOUND_BYTES);
}

void SketchColumns(duckdb::DataChunk& chunk, SketchList& sketches) {
    for (size_t index = 0; index < sketches.size(); ++index) {
        if (!chunk.data[index].GetType().IsNested()) {
            AddToSketch(sketches[index], chunk.data[index], chunk.size());
        }
    }
}

IngestResources ChooseEncodingResources(IngestResources resources) {
    resources.memory_limit_bytes = std::numeric_limits<int64_t>::max();
    resources.loads_only_parquet = true;
    return resources;
}

template <typename Value>
bool IsFirstReady(const std::deque<std::future<Value>>& futures) {
    return !futures.empty() && futures.front().wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

/// Encodes row groups in parallel, appends them to files in order, and stores finished files in parallel.
class SegmentPipeline {
public:
    SegmentPipeline(IngestSession& sort_session, const proto::TableSchema& table, const RunSortKey& sort_key,
                    const StoreSegmentFile& store_file, const SegmentLimits& limits)
        : table_(table),
          sort_key_(sort_key),
          store_file_(store_file),
          limits_(limits),
          session_(ChooseEncodingResources(sort_session.GetResources())),
          encoder_(session_, table, ParseColumnTypes(sort_session, table), DictionaryEncoding::kEnabled),
          plain_encoder_(session_, table, encoder_.GetTypes(), DictionaryEncoding::kDisabled) {}

    void AddRowGroup(RowGroupRows rows) {
        encodings_.push_back(StartAsyncTask([this, rows = std::move(rows)]() mutable {
            return EncodeRowGroup(std::move(rows), [](RowGroupRows& /*rows*/) { return false; });
        }));
        DrainEncodings(session_.GetResources().thread_count - 1);
    }

    /// Encodes on the calling thread, and copies each chunk while it is in the CPU's cache.
    void StreamRowGroup(RowGroupRows rows, const ExtendRowGroup& extend_row_group) {
        AppendRowGroup(EncodeRowGroup(std::move(rows), extend_row_group));
    }

    std::vector<proto::Segment> FinishSegments() {
        DrainEncodings(0);
        CloseFile();
        DrainUploads(0);
        return std::move(stored_segments_);
    }

private:
    EncodedRowGroup EncodeRowGroup(RowGroupRows rows, const ExtendRowGroup& extend_row_group) {
        EncodedRowGroup row_group{.partition_value = rows.partition_value,
                                  .sketches = SketchList(table_.columns_size()),
                                  .first_key = EncodeKeyBound(sort_key_, *rows.chunks.front(), 0)};
        auto buffer = encoder_.CreateRowBuffer();
        duckdb::unique_ptr<duckdb::DataChunk> last_chunk;
        while (!rows.chunks.empty() || extend_row_group(rows)) {
            for (auto& chunk : std::exchange(rows.chunks, {})) {
                SketchColumns(*chunk, row_group.sketches);
                buffer->Append(*chunk);
                last_chunk = std::move(chunk);
            }
        }
        row_group.row_count = rows.row_count;
        row_group.last_key = EncodeKeyBound(sort_key_, *last_chunk, last_chunk->size() - 1);
        // DuckDB's dictionary would merge -0.0 with 0.0, and -NaN with NaN.
        row_group.pages = (rows.has_negative_zero_or_nan ? plain_encoder_ : encoder_).EncodeRowGroup(std::move(buffer));
        return row_group;
    }

    void DrainEncodings(size_t max_pending_count) {
        while (encodings_.size() > max_pending_count || IsFirstReady(encodings_)) {
            AppendRowGroup(encodings_.front().get());
            encodings_.pop_front();
        }
    }

    void DrainUploads(size_t max_pending_count) {
        for (; uploads_.size() > max_pending_count || IsFirstReady(uploads_); uploads_.pop_front()) {
            stored_segments_.push_back(uploads_.front().get());
        }
    }

    void AppendRowGroup(const EncodedRowGroup& row_group) {
        DrainUploads(kMaxConcurrentUploads);  // Reports a failed upload without waiting for further segments.
        if (!duckdb::Value::NotDistinctFrom(row_group.partition_value, partition_value_)) {
            CloseFile();
            run_id_ = GenerateRandomInteger();  // NULL and 'NULL' have one partition_value, but are sorted separately.
        }
        if (!file_) {
            partition_value_ = row_group.partition_value;
            path_ = session_.GetResources().directory / (GenerateRandomId() + ".parquet");
            file_ = std::make_unique<ParquetFile>(encoder_, path_);
            segment_.set_partition_value(table_.partition_by().empty() ? "" : partition_value_.ToString());
        }
        file_->AppendRowGroup(*row_group.pages);
        sketches_.resize(row_group.sketches.size());
        for (size_t index = 0; index < sketches_.size(); ++index) {
            sketches_[index].Merge(row_group.sketches[index]);
        }
        if (!sort_key_.GetColumnIndexes().empty()) {
            ExtendKeyBounds(row_group);
        }
        segment_.add_row_group_row_counts(row_group.row_count);
        segment_.set_row_count(segment_.row_count() + row_group.row_count);
        if (segment_.row_count() >= limits_.segment_row_count || file_->IsLargerThan(limits_.segment_bytes)) {
            CloseFile();
        }
    }

    void ExtendKeyBounds(const EncodedRowGroup& row_group) {
        proto::RunMembership& run = *segment_.mutable_run();
        if (run.key_bounds().empty()) {
            run.set_run_id(run_id_);
            *run.mutable_cluster_column_ids() = table_.cluster_column_ids();
        } else {
            run.mutable_key_bounds()->RemoveLast();
        }
        run.add_key_bounds(row_group.first_key);
        run.add_key_bounds(row_group.last_key);
    }

    void CloseFile() {
        if (!file_) {
            return;
        }
        file_->WriteFooter();
        file_.reset();
        if (limits_.stores_synchronously) {
            stored_segments_.push_back(StoreSegment(path_, std::exchange(segment_, {}), std::exchange(sketches_, {})));
            return;
        }
        DrainUploads(std::min<size_t>(kMaxConcurrentUploads, session_.GetResources().thread_count) - 1);
        uploads_.push_back(StartAsyncTask(&SegmentPipeline::StoreSegment, this, path_, std::exchange(segment_, {}),
                                          std::exchange(sketches_, {})));
    }

    proto::Segment StoreSegment(const std::filesystem::path& path, proto::Segment segment, const SketchList& sketches) {
        DescribeColumns(path, sketches, segment);
        segment.MergeFrom(store_file_(path));
        std::filesystem::remove(path);
        return segment;
    }

    /// Takes the ranges from the decoded file, because Parquet's own statistics omit NaN and truncate strings.
    /// A nested column has no range, but is decoded too, so that no unreadable segment is committed.
    void DescribeColumns(const std::filesystem::path& path, const SketchList& sketches, proto::Segment& segment) {
        const size_t column_count = encoder_.GetTypes().size();
        for (size_t begin = 0; begin < column_count; begin += kMaxDescribedColumnCount) {
            DescribeColumnRange(path, sketches, begin, std::min(begin + kMaxDescribedColumnCount, column_count),
                                segment);
        }
    }

    void DescribeColumnRange(const std::filesystem::path& path, const SketchList& sketches, size_t begin, size_t end,
                             proto::Segment& segment) {
        std::vector<std::string> aggregates;
        for (size_t index = begin; index < end; ++index) {
            aggregates.push_back(encoder_.GetTypes()[index].IsNested()
                                     ? std::format("min(NULL), max(NULL), count(#{})", index + 1)
                                     : std::format("min(#{0}), max(#{0}), count(#{0})", index + 1));
        }
        const auto bounds = session_.RunQuery(std::format("SELECT {} FROM read_parquet({}, hive_partitioning = false)",
                                                          JoinSqlList(aggregates), QuoteSqlPath(path)));
        for (size_t index = begin; index < end; ++index) {
            const auto& type = encoder_.GetTypes()[index];
            const uint32_t column_id = table_.columns(static_cast<int>(index)).column_id();
            const size_t offset = 3 * (index - begin);
            segment.add_column_ids(column_id);
            proto::ColumnRange& range = *segment.add_column_ranges();
            range = MakeColumnRange(column_id, bounds->GetValue(offset, 0).DefaultCastAs(type),
                                    bounds->GetValue(offset + 1, 0).DefaultCastAs(type));
            if (!type.IsNested()) {
                range.set_null_count(segment.row_count() - bounds->GetValue(offset + 2, 0).GetValue<uint64_t>());
                range.set_distinct_sketch(EncodeSketch(sketches[index]));
            }
        }
    }

    const proto::TableSchema& table_;
    const RunSortKey& sort_key_;
    uint64_t run_id_ = GenerateRandomInteger();
    const StoreSegmentFile& store_file_;
    const SegmentLimits& limits_;
    /// Separate from the sort's session, whose memory limit would make encoding fail. The queues bound its memory.
    IngestSession session_;
    ParquetEncoder encoder_;
    ParquetEncoder plain_encoder_;

    duckdb::Value partition_value_;
    std::filesystem::path path_;
    std::unique_ptr<ParquetFile> file_;
    proto::Segment segment_;
    SketchList sketches_;
    std::vector<proto::Segment> stored_segments_;

    // Declared last, so that their destructors wait for the tasks before other members are destroyed.
    std::deque<std::future<EncodedRowGroup>> encodings_;
    std::deque<std::future<proto::Segment>> uploads_;
};

}  // namespace

std::vector<proto::Segment> WriteSortedRows(IngestSession& session, const proto::TableSchema& table,
                                            const RunSortKey& sort_key, const ExtendRowGroup& extend_row_group,
                                            const StoreSegmentFile& store_file, const SegmentLimits& limits) {
    SegmentPipeline pipeline(session, table, sort_key, store_file, limits);
    for (RowGroupRows rows; extend_row_group(rows);) {
        pipeline.StreamRowGroup(std::exchange(rows, RowGroupRows()), extend_row_group);
    }
    return pipeline.FinishSegments();
}

std::vector<proto::Segment> WriteSegments(IngestSession& session, const proto::TableSchema& table,
                                          const std::string& source_sql, const StoreSegmentFile& store_file,
                                          const std::stop_token& stop_token, const SegmentLimits& limits) {
    while (true) {
        try {
            const RunSortKey sort_key(session, table);
            RowGroupReader reader(session, table, sort_key, source_sql, limits.max_partition_count,
                                  limits.queued_bytes_per_thread, stop_token);
            SegmentPipeline pipeline(session, table, sort_key, store_file, limits);
            while (auto rows = reader.ReadRowGroup(limits.row_group_row_count, limits.row_group_bytes)) {
                if (stop_token.stop_requested()) {
                    throw duckdb::InterruptException();
                }
                pipeline.AddRowGroup(std::move(*rows));
            }
            return pipeline.FinishSegments();
        } catch (const duckdb::Exception& exception) {
            const duckdb::ErrorData error(exception);
            const uint32_t thread_count = session.GetResources().thread_count;
            if (error.Type() != duckdb::ExceptionType::OUT_OF_MEMORY || thread_count == 1) {
                throw ConvertIngestError(error);
            }
            // Each thread of DuckDB's sort holds a fixed number of rows in memory, however wide they are.
            session.SetThreadCount(std::max(thread_count / 4, 1U));
        }
    }
}

}  // namespace splitplan
