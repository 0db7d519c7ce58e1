// Prunes the segments of a scan by the join keys that the client uploaded.
#pragma once

#include "pruning/value_set.hpp"
#include "query/upload_service.hpp"
#include "storage/segment_cover.hpp"

namespace splitplan {

/// Returns the ascending values that pass `filter`, one of `stage`, or nullopt unless its input is an upload of at most
/// `max_key_count` rows.
std::optional<std::vector<pruning::Point>> ReadUploadedKeys(const proto::Stage& stage, const proto::KeyFilter& filter,
                                                            const QueryUploads& uploads, uint64_t max_key_count);

/// Removes the segments whose range holds no key of one of the key filters of `stage`. It ignores an upload with more
/// rows than the scan has segments, which costs more to sort than the scan to plan, and leaves few ranges empty.
void PruneByUploadedKeys(const proto::Stage& stage, const QueryUploads& uploads, SegmentCover& segments);

}  // namespace splitplan
