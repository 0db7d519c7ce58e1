// The size class of an upload, by which clients, coordinators and workers choose how to send and cache it.
#pragma once

#include "proto/plan.pb.h"

namespace splitplan {

/// Returns true if sending `upload` takes much longer than a round trip.
inline bool IsLargeUpload(const proto::Upload& upload) {
    constexpr uint64_t kMaxSmallUploadBytes = 1 << 20;
    return upload.byte_count() > kMaxSmallUploadBytes;
}

}  // namespace splitplan
