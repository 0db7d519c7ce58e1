// Writes and deletes the objects whose keys a restored database can share with a lost one.
#pragma once

#include "object_store/object_store.hpp"
#include "proto/manifest.pb.h"

namespace splitplan {

/// The database for which a BucketWriter acts.
class BucketOwner {
public:
    virtual ~BucketOwner() = default;

    /// Returns the empty string until the database has a commit.
    virtual std::string GetDatabaseId() = 0;
    /// Throws unless the bucket has that id.
    virtual void CheckDatabaseId() = 0;
    /// Gives the database its id, and throws unless `record` is the first commit in its catalog.
    virtual void CheckFirstCommit(const proto::CommitRecord& record) = 0;
};

/// Changes only a bucket with its owner's id. Without an owner or an id, it changes any bucket. Thread-safe.
class BucketWriter {
public:
    explicit BucketWriter(ObjectStore& object_store) : object_store_(object_store) {}

    /// Must precede every other call.
    void SetOwner(BucketOwner& owner) { owner_ = &owner; }
    [[nodiscard]] std::string GetDatabaseId() const { return owner_ == nullptr ? "" : owner_->GetDatabaseId(); }
    void CheckFirstCommit(const proto::CommitRecord& record);

    /// For small objects. The write is a copy of an object that only the owner's bucket has.
    void PutObject(const std::string& key, std::string_view content);
    /// Returns the refused keys. No deletion is conditional, so a request that is delayed after its check still
    /// applies.
    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys);

private:
    ObjectStore& object_store_;
    BucketOwner* owner_ = nullptr;
};

}  // namespace splitplan
