// A least-recently-used cache of parsed manifests and tree nodes.
#pragma once

#include <google/protobuf/message.h>

#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

namespace splitplan {

/// Entries are keyed by the SHA-256 digest of their serialized form, so they are never stale. Thread-safe.
class MetadataCache {
public:
    using MessagePointer = std::shared_ptr<const google::protobuf::Message>;

    explicit MetadataCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

    /// Returns null on a miss.
    MessagePointer FindMessage(const std::string& digest);
    void InsertMessage(const std::string& digest, MessagePointer message);

private:
    struct Entry {
        std::string digest;
        MessagePointer message;
        uint64_t byte_count = 0;
    };

    uint64_t capacity_bytes_;
    std::mutex mutex_;
    uint64_t byte_count_ = 0;
    std::list<Entry> entries_;  ///< Most recently used first.
    std::unordered_map<std::string_view, std::list<Entry>::iterator> index_;
};

}  // namespace splitplan
