// Prunes the segments of a scan by the join keys that the client uploaded.
#pragma once

#include "query/upload_service.hpp"
#include "storage/segment_cover.hpp"

namespace splitplan {

/// Removes the segments whose range holds no key of one of the key filters of `stage`. It ignores an upload with more
/// rows than the scan has segments, which costs more to sort than the scan to plan, and leaves few ranges empty.
void PruneByUploadedKeys(const proto::Stage& stage, const QueryUploads& uploads, SegmentCover& segments);

}  // namespace splitplan
