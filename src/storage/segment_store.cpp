#include "storage/segment_store.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {
namespace {

proto::Segment StoreContent(ObjectStore& object_store, const std::string& object_key, std::string_view content) {
    proto::Segment segment;
    segment.set_object_key(object_key);
    segment.set_byte_count(content.size());
    std::ranges::copy(ComputeBlockChecksums(content),
                      google::protobuf::RepeatedFieldBackInserter(segment.mutable_block_checksums()));
    object_store.PutObject(segment.object_key(), content);
    return segment;
}

}  // namespace

std::vector<uint64_t> ComputeBlockChecksums(std::string_view content) {
    std::vector<uint64_t> checksums;
    for (size_t offset = 0; offset < content.size(); offset += kChecksumBlockBytes) {
        checksums.push_back(ComputeChecksum(content.substr(offset, kChecksumBlockBytes)));
    }
    return checksums;
}

std::string GenerateSegmentKey(int64_t writer_lease_id) {
    return MakeWriterPrefix(writer_lease_id) + GenerateRandomId() + ".parquet";
}

proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, std::string_view content) {
    return StoreContent(object_store, GenerateSegmentKey(writer_lease_id), content);
}

proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, const File& file) {
    return StoreSegmentAt(object_store, GenerateSegmentKey(writer_lease_id), file);
}

proto::Segment StoreSegmentAt(ObjectStore& object_store, const std::string& object_key, const File& file) {
    const uint64_t byte_count = file.GetSize();
    if (byte_count == 0) {
        throw Error(ErrorCode::kInvalidArgument, "a segment has byte_count=0; it must be a Parquet file");
    }
    void* mapping = mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, file.GetDescriptor(), 0);
    if (mapping == MAP_FAILED) {
        ThrowSystemError("mmap", "a segment file");
    }
    const absl::Cleanup unmap_file = [&] { munmap(mapping, byte_count); };
    return StoreContent(object_store, object_key, std::string_view(static_cast<const char*>(mapping), byte_count));
}

}  // namespace splitplan
