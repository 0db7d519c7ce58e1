// The catalog's token records, and authentication against them.
#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/periodic_task.hpp"
#include "catalog/etcd_client.hpp"
#include "object_store/object_store.hpp"
#include "proto/admin.pb.h"
#include "rpc/authentication.hpp"

namespace splitplan {

/// A change applies at once on this coordinator and within kMaxCacheAge on every other. It also leaves an
/// object, so that a record which old disks of the catalog bring back counts as revoked. Thread-safe.
class TokenRegistry {
public:
    static constexpr std::chrono::milliseconds kMaxCacheAge{2000};

    TokenRegistry(const proto::NodeConfig& config, ChannelPool& channels, ObjectStore& object_store);
    ~TokenRegistry();

    /// Throws UNAUTHENTICATED unless the call's bearer token is authentic, registered, unexpired and not revoked.
    Principal AuthenticateUser(const grpc::ServerContextBase& context);

    /// Applies `update` atomically and returns the result. `update` receives an empty record if none exists, and runs
    /// again after a conflict. Throws LEASE_EXPIRED once the writer lease has ended.
    proto::TokenRecord UpdateRecord(const std::string& token_id, LeaseId lease_id,
                                    const std::function<void(proto::TokenRecord&)>& update);

    std::vector<proto::TokenRecord> ListRecords();

private:
    proto::TokenRecord GetRecord(const std::string& token_id);
    struct StoredRecord {
        std::optional<std::string> value;
        uint64_t revision = 0;  ///< The number of changes.

        bool operator==(const StoredRecord&) const = default;
    };

    struct CachedRecord {
        StoredRecord stored_record;
        proto::TokenRecord record;           ///< Revoked if the catalog has lost a change.
        std::optional<std::string> version;  ///< The value of `cached_version_` before the record was read.
    };

    StoredRecord ReadRecord(const std::string& token_id);
    /// Returns true if the catalog has lost a change that followed `revision`.
    bool HasLostChange(const std::string& token_id, uint64_t revision);
    /// One catalog read validates every cached record, unless any record has changed. Clears the cache if the catalog
    /// can have lost a change since the last validation.
    void ValidateCache();

    proto::SecurityConfig security_;
    EtcdClient client_;
    ObjectStore& object_store_;
    std::mutex mutex_;
    std::unordered_map<std::string, CachedRecord> cached_records_;
    std::optional<std::string> cached_version_;
    uint64_t validation_term_ = 0;
    std::vector<uint64_t> connection_counts_;  ///< By catalog member, before the last validation.
    uint64_t cache_generation_ = 0;
    std::chrono::steady_clock::time_point validation_time_;
    PeriodicTask validation_task_;
};

}  // namespace splitplan
