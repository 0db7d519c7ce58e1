#include "write/segment_receiver.hpp"

#include "base/error.hpp"
#include "storage/segment_store.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << 30;

File CreateSpoolFile(const std::filesystem::path& directory) {
    CreatePrivateDirectory(directory);  // A cleaner of temporary files can have removed it.
    return {directory, O_TMPFILE | O_RDWR};
}

}  // namespace

SegmentReceiver::SegmentReceiver(const std::filesystem::path& spool_directory)
    : file_(CreateSpoolFile(spool_directory)) {}

void SegmentReceiver::AppendContent(std::string_view content) {
    if (byte_count_ + content.size() > kMaxSegmentBytes) {
        throw Error(ErrorCode::kLimitExceeded, "a segment exceeds the limit of {} bytes; write smaller segments",
                    kMaxSegmentBytes);
    }
    file_.WriteAt(byte_count_, content);
    byte_count_ += content.size();
}

proto::Segment SegmentReceiver::StoreContent(ObjectStore& object_store, int64_t writer_lease_id) const {
    return StoreSegment(object_store, writer_lease_id, file_);
}

}  // namespace splitplan
