// Stores the Parquet file of a new segment.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/file.hpp"
#include "object_store/object_store.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// Returns the value of Segment.block_checksums for `content`.
std::vector<uint64_t> ComputeBlockChecksums(std::string_view content);

/// Returns an unused key for a Parquet file of the writer.
std::string GenerateSegmentKey(int64_t writer_lease_id);

/// Stores `content` under a new key of the writer, and returns a segment with object_key, byte_count and
/// block_checksums.
proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, std::string_view content);

/// Stores the content of `file`, which must be readable, without copying it into memory.
proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, const File& file);
proto::Segment StoreSegmentAt(ObjectStore& object_store, const std::string& object_key, const File& file);

/// Returns whether byte_count and block_checksums are those of the object, which must exist. It reads nothing if they
/// are those that StoreSegment returned, because the key then holds their digest.
bool HasTrueChecksums(ObjectStore& object_store, const proto::Segment& segment);

}  // namespace splitplan
