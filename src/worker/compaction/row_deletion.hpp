// Finds the rows that a correction deletes, and records them in deletion vectors or removes them from their files.
#pragma once

#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.pb.h"

namespace splitplan {

/// Returns true if `request` is for DeleteRows, and false if it is a merge.
bool IsDeletionRequest(const proto::RewriteSegmentsRequest& request);

/// Reads only the columns of the predicate or key, unless it rewrites a segment. A rewrite yields one segment with the
/// rows in their order. Throws CORRUPT_OBJECT unless each of its input rows is either written or deleted.
proto::RewriteSegmentsResponse DeleteRows(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                          const IngestResources& resources, const std::stop_token& stop_token);

}  // namespace splitplan
