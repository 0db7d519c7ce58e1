// The interface to the blob store. Objects are immutable and their keys are never reused for other content.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

/// Readings of the store's own clock, rounded down to seconds.
struct ObjectTimes {
    std::chrono::system_clock::time_point write_time;
    std::chrono::system_clock::time_point current_time;
};

struct IncompleteUpload {
    std::string key;
    std::string upload_id;
};

/// Methods throw UNAVAILABLE after bounded retries. Reads also throw OBJECT_NOT_FOUND, or CORRUPT_OBJECT if the store
/// lists the object but has lost its content. Thread-safe.
class ObjectStore {
public:
    virtual ~ObjectStore() = default;

    /// Returns once the store has acknowledged the object and returned the same content.
    virtual void PutObject(const std::string& key, std::string_view content) = 0;
    virtual std::string GetObject(const std::string& key) = 0;
    /// Returns fewer than `byte_count` bytes only if the object ends within the range.
    virtual std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) = 0;
    /// On S3, its cost does not grow with the number of deleted keys, as that of a listing does.
    virtual bool HasObject(const std::string& key) {
        const auto keys = ListObjects(key, "");
        return !keys.empty() && keys.front() == key;
    }
    /// Returns nullopt if the object does not exist or the store reports no times.
    virtual std::optional<ObjectTimes> FindObjectTimes(const std::string& /*key*/) { return std::nullopt; }

    /// Returns the keys that start with `prefix` and sort after `start_after`, in ascending order.
    virtual std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) = 0;
    /// Like ListObjects, but also finds the keys that a replica with an old disk omits. Every endpoint must answer.
    virtual std::vector<std::string> ListObjectsAtAllEndpoints(const std::string& prefix,
                                                               const std::string& start_after) {
        return ListObjects(prefix, start_after);
    }
    std::vector<std::string> ListObjectsAtAllEndpoints(const std::string& prefix) {
        return ListObjectsAtAllEndpoints(prefix, "");
    }
    /// Returns the keys that the store refused to delete. They do not prevent the deletion of the others.
    virtual std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) = 0;

    /// Returns what interrupted or running PutObject calls have stored. Returns nothing if the store refuses to list
    /// it.
    virtual std::vector<IncompleteUpload> ListIncompleteUploads(const std::string& /*prefix*/) { return {}; }
    /// Can delete the object too, if a replica has missed the upload's completion. Returns false if the store refuses.
    virtual bool AbortUpload(const IncompleteUpload& /*upload*/) { return false; }
};

std::unique_ptr<ObjectStore> CreateS3ObjectStore(const proto::ObjectStoreConfig& config);

/// Creates `config.bucket` unless the caller already owns it.
void CreateS3Bucket(const proto::ObjectStoreConfig& config);

/// Stores `urls`, which must be https, in the bucket. A client that is configured with any of them then counts them all
/// as its endpoints where it needs the answer of each.
void RegisterS3Endpoints(const proto::ObjectStoreConfig& config, const std::vector<std::string>& urls);

}  // namespace splitplan
