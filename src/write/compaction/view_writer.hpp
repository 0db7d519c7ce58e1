// Stores the result of a query as segments of a materialized view.
#pragma once

#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// Stores the request's view_rows. The response has only added_segments. Throws UNIT_LOST if they cannot be read.
proto::RewriteSegmentsResponse WriteViewSegments(ObjectStore& object_store, ChannelPool& channels,
                                                 const proto::RewriteSegmentsRequest& request,
                                                 const IngestResources& resources, const std::stop_token& stop_token);

}  // namespace splitplan
