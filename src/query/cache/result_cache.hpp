// The partial-result cache: the output of finished scan tasks, for later queries that scan the same row groups.
#pragma once

#include <atomic>

#include "bridge/expiring_cache.hpp"
#include "proto/task.pb.h"

namespace splitplan {

/// Identifies a row group within one table.
struct RowGroupId {
    uint64_t segment_id = 0;
    uint64_t content_hash = 0;  ///< Of GetContentId. Deletions keep a segment_id, and a restored catalog can reuse one.
    uint64_t row_group_index = 0;

    bool operator==(const RowGroupId&) const = default;
};

struct CachedTask {
    std::vector<RowGroupId> row_group_ids;
    /// The inline units of each part of the committed attempt.
    std::vector<google::protobuf::RepeatedPtrField<proto::Unit>> part_units;
};

/// Maps the fingerprint of a stage to the tasks of its latest execution. The entries, including those that a caller
/// still holds, never exceed `capacity_bytes`. An entry is deleted `ttl` after its last use. Thread-safe.
class ResultCache {
public:
    ResultCache(uint64_t capacity_bytes, std::chrono::milliseconds ttl);

    /// Returns nullptr if `fingerprint` has no entry.
    std::shared_ptr<const std::vector<CachedTask>> FindTasks(const std::string& fingerprint);
    /// Replaces the entry with the longest prefix of `tasks` that an entry can hold, unless the cache is full.
    void StoreTasks(const std::string& fingerprint, std::vector<CachedTask> tasks);
    [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }

private:
    struct Entry {
        std::vector<CachedTask> tasks;
        uint64_t byte_count = 0;

        [[nodiscard]] uint64_t GetByteCount() const { return byte_count; }
    };

    uint64_t capacity_bytes_;
    std::atomic<uint64_t> byte_count_ = 0;
    ExpiringCache<std::string, const Entry> entries_;
};

}  // namespace splitplan
