// Keeps the segment descriptions of a load within the one message that commits them.
#pragma once

#include "proto/write.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// Leaves room for the lease, the batch's identity and the fields that the coordinator adds.
inline constexpr uint64_t kMaxCommitBytes = kMaxMessageBytes - (16 << 20);

/// Returns how many segments of `table` fit into a commit once TrimStatistics has removed all that it can.
uint64_t GetMaxCommitSegmentCount(const proto::TableSchema& table);

/// Removes statistics until `request` has at most `max_bytes`: first all sketches, then the bounds of one column after
/// another, the largest first. Queries treat a missing statistic as unknown.
void TrimStatistics(proto::CommitRequest& request, uint64_t max_bytes);

}  // namespace splitplan
