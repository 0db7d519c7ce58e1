// Writes rows as the Parquet segments of a table. Loading and compaction share it.
#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "ingest/ingest_session.hpp"
#include "ingest/row_group_reader.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// A row group or segment ends once it has reached one of its limits.
struct SegmentLimits {
    uint64_t row_group_row_count = 1 << 20;
    uint64_t row_group_bytes = 128 << 20;  ///< Uncompressed.
    uint64_t segment_row_count = 8 << 20;
    uint64_t segment_bytes = 224 << 20;  ///< Compressed.
    uint64_t max_partition_count = 10'000;
    /// Of the rows that wait to be encoded, without the text of strings. With DuckDB's default of 1 MB in all, only one
    /// thread at a time can produce rows.
    uint64_t queued_bytes_per_thread = 16 << 20;
    /// Describes and stores each file on the calling thread, instead of beside the encoding of the next.
    bool stores_synchronously = false;
};

/// Stores the file at `path` and returns a Segment with object_key, byte_count and block_checksums.
/// Called from several threads at once.
using StoreSegmentFile = std::function<proto::Segment(const std::filesystem::path& path)>;

/// Adds a chunk to a row group, or returns false to end it.
using ExtendRowGroup = std::function<bool(RowGroupRows& rows)>;

/// Stores row groups up to the first empty one, as a run per partition. The rows of each must ascend by `sort_key`.
std::vector<proto::Segment> WriteSortedRows(IngestSession& session, const proto::TableSchema& table,
                                            const RunSortKey& sort_key, const ExtendRowGroup& extend_row_group,
                                            const StoreSegmentFile& store_file, const SegmentLimits& limits);

/// Runs `source_sql`, which must return the columns of `table` with their names and types, and stores its rows.
/// Each segment holds one partition. The segments of a partition form one sorted run.
/// Beyond the session's memory limit, it takes about two row groups of memory per thread.
/// If memory runs out, it starts again with fewer threads; the segments stored until then are not returned.
std::vector<proto::Segment> WriteSegments(IngestSession& session, const proto::TableSchema& table,
                                          const std::string& source_sql, const StoreSegmentFile& store_file,
                                          const std::stop_token& stop_token = {}, const SegmentLimits& limits = {});

}  // namespace splitplan
