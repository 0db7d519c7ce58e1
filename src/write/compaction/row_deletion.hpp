// Finds the rows that a correction deletes, and records them in deletion vectors or removes them from their files.
#pragma once

#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.pb.h"
#include "write/compaction/predicate_limits.hpp"

namespace splitplan {

/// Returns true if `request` is for DeleteRows, and false if it is a merge.
bool IsDeletionRequest(const proto::RewriteSegmentsRequest& request);

/// Supplies the guard for an evaluation of the predicate, which it can repeat.
using PredicateRunner = std::function<void(const GuardedEvaluation&)>;

/// Reads only the columns of the predicate or key, unless it rewrites a segment. A rewrite yields one segment with the
/// rows in their order. Throws CORRUPT_OBJECT unless each of its input rows is either written or deleted.
proto::RewriteSegmentsResponse DeleteRows(ObjectStore& object_store, const proto::RewriteSegmentsRequest& request,
                                          const IngestResources& resources, const std::stop_token& stop_token,
                                          const PredicateRunner& run_predicate);

}  // namespace splitplan
