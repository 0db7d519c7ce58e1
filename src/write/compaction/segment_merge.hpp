// Merges one key range of several runs into new segments.
#pragma once

#include <stop_token>

#include "ingest/segment_writer.hpp"
#include "proto/compaction.pb.h"
#include "scan/segment_reader.hpp"

namespace splitplan {

/// Ends early, with a resume_position, if `should_yield` returns true after a row group. It takes a fifth of the
/// memory limit in `resources`, about three row groups, and 2 MiB per run.
proto::MergeSegmentsResponse MergeSegments(ObjectStore& object_store, SegmentReader& reader,
                                           proto::MergeSegmentsRequest request, const IngestResources& resources,
                                           const std::stop_token& stop_token,
                                           const std::function<bool()>& should_yield);

/// Writes the live rows of `segment`, in their order and with the columns of `table`, as one file. The bytes depend
/// only on `segment` and those columns. It takes the memory of a merge.
proto::Segment CopySegment(ObjectStore& object_store, const proto::TableSchema& table, const proto::Segment& segment,
                           const IngestResources& resources, const StoreSegmentFile& store_file,
                           const std::stop_token& stop_token);

}  // namespace splitplan
