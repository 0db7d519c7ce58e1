// Merges the live rows of segments.
#pragma once

#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.pb.h"

namespace splitplan {

/// Throws CORRUPT_OBJECT unless every input row is either written or deleted.
proto::RewriteSegmentsResponse RewriteSegments(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                               const IngestResources& resources, const std::stop_token& stop_token);

}  // namespace splitplan
