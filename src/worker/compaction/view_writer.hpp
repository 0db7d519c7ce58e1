// Computes segments of a materialized view.
#pragma once

#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.pb.h"

namespace splitplan {

/// Stores the result of the request's view_query. The response has only added_segments.
proto::RewriteSegmentsResponse WriteViewSegments(ObjectStore& object_store,
                                                 const proto::RewriteSegmentsRequest& request,
                                                 const IngestResources& resources, const std::stop_token& stop_token);

}  // namespace splitplan
