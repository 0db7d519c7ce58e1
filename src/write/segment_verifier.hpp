// Decodes the segments of a commit, because queries trust their statistics and a writer can state any.
#pragma once

#include <functional>
#include <span>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/table.pb.h"
#include "scan/load_memory.hpp"

namespace splitplan {

/// Bounds the memory of all its calls together. Thread-safe.
class SegmentVerifier {
public:
    explicit SegmentVerifier(ObjectStore& object_store);

    /// Replaces each bound and null_count that `segments` state with that of the decoded rows. Throws INVALID_ARGUMENT
    /// if a file cannot be decoded as its description says or has false Parquet statistics, and LIMIT_EXCEEDED if it
    /// needs half of the machine's memory. `table` must be valid, and `segments` must have passed ValidateSegments.
    void VerifySegments(const proto::TableSchema& table, std::span<proto::Segment> segments,
                        const std::function<void()>& check_cancellation);

private:
    ObjectStore& object_store_;
    IngestSession session_{{}};  ///< Parses the column types.
    LoadMemory memory_;
};

}  // namespace splitplan
