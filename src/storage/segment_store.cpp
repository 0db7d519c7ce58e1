#include "storage/segment_store.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <sys/mman.h>

#include <functional>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {
namespace {

constexpr std::string_view kSegmentSuffix = ".parquet";
constexpr size_t kNonceBytes = 8;
constexpr size_t kKeyDigestBytes = 8;

/// Returns `stem`, which ends with a nonce, followed by a digest of itself and of the segment's size and checksums.
std::string MakeDigestKey(std::string_view stem, const proto::Segment& segment) {
    const std::string digest = ComputeDigest(
        std::format("{} {} {}", stem, segment.byte_count(), absl::StrJoin(segment.block_checksums(), " ")));
    return std::format("{}{}{}", stem, EncodeHex(digest.substr(0, kKeyDigestBytes)), kSegmentSuffix);
}

using KeyFunction = std::function<std::string(const proto::Segment&)>;

KeyFunction MakeKeyFunction(int64_t writer_lease_id) {
    return std::bind_front(MakeDigestKey, MakeWriterPrefix(writer_lease_id) + GenerateRandomId(kNonceBytes));
}

proto::Segment StoreContent(ObjectStore& object_store, const KeyFunction& make_key, std::string_view content) {
    proto::Segment segment;
    segment.set_byte_count(content.size());
    std::ranges::copy(ComputeBlockChecksums(content),
                      google::protobuf::RepeatedFieldBackInserter(segment.mutable_block_checksums()));
    segment.set_object_key(make_key(segment));
    object_store.PutObject(segment.object_key(), content);
    return segment;
}

proto::Segment StoreFile(ObjectStore& object_store, const KeyFunction& make_key, const File& file) {
    const uint64_t byte_count = file.GetSize();
    if (byte_count == 0) {
        throw Error(ErrorCode::kInvalidArgument, "a segment has byte_count=0; it must be a Parquet file");
    }
    void* mapping = mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, file.GetDescriptor(), 0);
    if (mapping == MAP_FAILED) {
        ThrowSystemError("mmap", "a segment file");
    }
    const absl::Cleanup unmap_file = [&] { munmap(mapping, byte_count); };
    return StoreContent(object_store, make_key, std::string_view(static_cast<const char*>(mapping), byte_count));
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
    return MakeWriterPrefix(writer_lease_id) + GenerateRandomId() + std::string(kSegmentSuffix);
}

proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, std::string_view content) {
    return StoreContent(object_store, MakeKeyFunction(writer_lease_id), content);
}

proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, const File& file) {
    return StoreFile(object_store, MakeKeyFunction(writer_lease_id), file);
}

proto::Segment StoreSegmentAt(ObjectStore& object_store, const std::string& object_key, const File& file) {
    return StoreFile(object_store, [&](const proto::Segment& /*segment*/) { return object_key; }, file);
}

bool HasTrueChecksums(ObjectStore& object_store, const proto::Segment& segment) {
    const std::string& key = segment.object_key();
    if (key == MakeDigestKey(key.substr(0, GetWriterPrefix(key).size() + (2 * kNonceBytes)), segment)) {
        return true;
    }
    // A coordinator of an earlier release stores a segment under a random key.
    uint64_t offset = 0;
    for (const uint64_t checksum : segment.block_checksums()) {
        const std::string block = object_store.GetObjectRange(key, offset, kChecksumBlockBytes);
        if (block.empty() || ComputeChecksum(block) != checksum) {
            return false;
        }
        offset += block.size();
    }
    return offset == segment.byte_count() && object_store.GetObjectRange(key, offset, 1).empty();
}

}  // namespace splitplan
