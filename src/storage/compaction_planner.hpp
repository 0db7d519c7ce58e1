// Chooses the segments to merge.
#pragma once

#include <vector>

#include "storage/manifest_store.hpp"

namespace splitplan {

struct CompactionPolicy {
    /// A merge's input stays within both limits. A segment above half of either one is final.
    uint64_t max_row_count = uint64_t{8} << 20;
    uint64_t max_byte_count = uint64_t{256} << 20;
    size_t max_input_count = 256;
    /// A tiered merge needs this many segments of similar size, so each row is rewritten O(log(max_row_count)) times.
    size_t tier_segment_count = 8;
    /// A partition that no longer receives rows would keep its incomplete tiers. They are merged if that rewrites at
    /// most this many rows for each segment that it eliminates.
    uint64_t idle_row_count_per_segment = uint64_t{256} << 10;
    /// Merges all of a partition's small segments regardless of their relative sizes.
    bool is_full = false;
};

using SegmentGroup = std::vector<proto::Segment>;

/// Returns disjoint groups, each of two or more segments of one partition in commit order. Reads only the subtrees that
/// hold a segment that is not final.
std::vector<SegmentGroup> PlanCompaction(ManifestStore& manifests, const proto::NodeReference& root,
                                         const CompactionPolicy& policy);

}  // namespace splitplan
