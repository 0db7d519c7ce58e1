// Objects that no reference names, and that therefore carry their own digest: SHA-256, followed by the message.
#pragma once

#include <google/protobuf/message.h>

#include "object_store/object_store.hpp"

namespace splitplan {

std::string EncodeRecordObject(const google::protobuf::Message& record);

void WriteRecordObject(ObjectStore& object_store, const std::string& key, const google::protobuf::Message& record);

/// Throws CORRUPT_OBJECT if the object does not match its digest.
void ReadRecordObject(ObjectStore& object_store, const std::string& key, google::protobuf::Message& record);

}  // namespace splitplan
