#include "storage/record_object.hpp"

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {

std::string EncodeRecordObject(const google::protobuf::Message& record) {
    const std::string content = record.SerializeAsString();
    return ComputeDigest(content) + content;
}

void WriteRecordObject(ObjectStore& object_store, const std::string& key, const google::protobuf::Message& record) {
    object_store.PutObject(key, EncodeRecordObject(record));
}

void ReadRecordObject(ObjectStore& object_store, const std::string& key, google::protobuf::Message& record) {
    constexpr size_t kDigestBytes = 32;
    const std::string object = object_store.GetObject(key);
    const std::string content = object.substr(std::min(kDigestBytes, object.size()));
    if (!object.starts_with(ComputeDigest(content)) || !record.ParseFromString(content)) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} does not match its digest; restore an intact backup",
                    key);
    }
}

}  // namespace splitplan
