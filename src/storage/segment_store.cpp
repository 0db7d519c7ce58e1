#include "storage/segment_store.hpp"

#include "base/digest.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {

proto::Segment StoreSegment(ObjectStore& object_store, int64_t writer_lease_id, std::string_view content) {
    proto::Segment segment;
    segment.set_object_key(MakeWriterPrefix(writer_lease_id) + GenerateRandomId() + ".parquet");
    segment.set_byte_count(content.size());
    for (size_t offset = 0; offset < content.size(); offset += kChecksumBlockBytes) {
        segment.add_block_checksums(ComputeChecksum(content.substr(offset, kChecksumBlockBytes)));
    }
    object_store.PutObject(segment.object_key(), content);
    return segment;
}

}  // namespace splitplan
