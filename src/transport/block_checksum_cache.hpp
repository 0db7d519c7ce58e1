// Lets a coordinator omit a segment's block checksums, most of the bytes of a task, once a worker has received them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "proto/task.pb.h"

namespace splitplan {

/// A coordinator's record of the row groups that one worker has scanned, by placement hash. Thread-safe.
class ScannedRowGroups {
public:
    explicit ScannedRowGroups(uint64_t worker_memory_bytes);

    void AddRowGroup(uint64_t identity_hash);
    bool ContainsRowGroup(uint64_t identity_hash);
    void ClearRowGroups();

private:
    size_t capacity_;
    std::mutex mutex_;
    absl::flat_hash_set<uint64_t> identity_hashes_;
};

/// A worker's checksums of recently scanned segments. Thread-safe.
class BlockChecksumCache {
public:
    explicit BlockChecksumCache(uint64_t worker_memory_bytes = 0);

    /// Stores the checksums that the splits of `task` have, and fills in those that they omit. Throws UNAVAILABLE if it
    /// cannot; a repeated attempt omits none.
    void CompleteTask(proto::Task& task);

private:
    /// By object_key, which is never reused.
    using Generation = absl::flat_hash_map<std::string, google::protobuf::RepeatedField<uint64_t>>;

    size_t generation_capacity_;
    std::mutex mutex_;
    Generation current_generation_;
    Generation previous_generation_;
};

}  // namespace splitplan
