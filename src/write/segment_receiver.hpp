// Receives a segment from a writer in bounded memory.
#pragma once

#include <filesystem>

#include "base/file.hpp"
#include "object_store/object_store.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// Spools the content to an unlinked file. Not thread-safe.
class SegmentReceiver {
public:
    explicit SegmentReceiver(const std::filesystem::path& spool_directory);

    /// Throws LIMIT_EXCEEDED once the segment exceeds 1 GiB.
    void AppendContent(std::string_view content);
    /// Returns the result of StoreSegment.
    [[nodiscard]] proto::Segment StoreContent(ObjectStore& object_store, int64_t writer_lease_id) const;

private:
    File file_;
    uint64_t byte_count_ = 0;
};

}  // namespace splitplan
