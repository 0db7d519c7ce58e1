// Holds uploads, or values derived from them, separately for each user and for a bounded time.
#pragma once

#include <string>

#include "bridge/expiring_cache.hpp"

namespace splitplan {

inline constexpr std::chrono::minutes kDefaultUploadTtl{10};

/// An ExpiringCache in which a digest is visible only to the user who inserted it. Thread-safe.
template <typename Value>
class UploadStore {
public:
    explicit UploadStore(uint64_t capacity_bytes, std::chrono::milliseconds ttl = kDefaultUploadTtl)
        : cache_(capacity_bytes, ttl) {}

    /// Returns nullptr if `user` has no entry for `digest`.
    std::shared_ptr<Value> FindUpload(const std::string& user, const std::string& digest) {
        return cache_.FindValue({user, digest});
    }

    /// Stores `value` unless the entry exists. Returns the stored value.
    std::shared_ptr<Value> InsertUpload(const std::string& user, const std::string& digest,
                                        std::shared_ptr<Value> value) {
        return cache_.InsertValue({user, digest}, std::move(value));
    }

    /// Applies the TTL and the capacity, which also happens every second. Returns the size of the remaining entries.
    uint64_t EvictUploads() { return cache_.EvictValues(); }

private:
    ExpiringCache<std::pair<std::string, std::string>, Value> cache_;
};

}  // namespace splitplan
