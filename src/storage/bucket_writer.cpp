#include "storage/bucket_writer.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/digest.hpp"
#include "object_store/conditional_writer.hpp"
#include "storage/bucket_ownership.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {

void BucketWriter::CheckFirstCommit(const proto::CommitRecord& record) {
    if (owner_ != nullptr) {
        owner_->CheckFirstCommit(record);
    }
}

void BucketWriter::PutObject(const std::string& key, std::string_view content) {
    const std::string database_id = GetDatabaseId();
    if (database_id.empty()) {
        object_store_.PutObject(key, content);
        return;
    }
    auto* writer = dynamic_cast<ConditionalWriter*>(&object_store_);
    if (writer == nullptr) {
        owner_->CheckDatabaseId();
        object_store_.PutObject(key, content);
        return;
    }
    bool is_copied = false;
    if (content.empty()) {
        is_copied = writer->TryCopyObject(MakeDatabaseIdKey(database_id), key, content);
    } else {
        // No writer has lease_id=0, so a collection deletes a source that a crash leaves.
        const std::string source_key = MakeWriterPrefix(0) + GenerateRandomId() + ".staged";
        object_store_.PutObject(source_key, content);
        const absl::Cleanup delete_source = [&] { writer->TryDeleteObject(source_key); };
        // The id was in the bucket both before and after the source was stored, so no other bucket has the source.
        owner_->CheckDatabaseId();
        ReachFaultPoint("commit.before_record_copy");
        is_copied = writer->TryCopyObject(source_key, key, content);
    }
    // In the owner's bucket, a collection can have deleted the source. Garage also drops a copy while its clock is
    // behind the time of the key's previous version.
    if (!is_copied) {
        writer->PutObjectAfterCheck(key, content, [&] { owner_->CheckDatabaseId(); });
    }
}

std::vector<std::string> BucketWriter::DeleteObjects(const std::vector<std::string>& keys) {
    if (keys.empty() || GetDatabaseId().empty()) {
        return object_store_.DeleteObjects(keys);
    }
    if (auto* writer = dynamic_cast<ConditionalWriter*>(&object_store_)) {
        return writer->DeleteObjectsAfterCheck(keys, [&] { owner_->CheckDatabaseId(); });
    }
    owner_->CheckDatabaseId();
    return object_store_.DeleteObjects(keys);
}

}  // namespace splitplan
