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
#include "proto/admin.pb.h"
#include "rpc/authentication.hpp"

namespace splitplan {

/// A change applies at once on this coordinator and within kMaxCacheAge on every other. Thread-safe.
class TokenRegistry {
public:
    static constexpr std::chrono::milliseconds kMaxCacheAge{2000};

    TokenRegistry(const proto::NodeConfig& config, ChannelPool& channels);
    ~TokenRegistry();

    /// Throws UNAUTHENTICATED unless the call's bearer token is authentic, registered, unexpired and not revoked.
    Principal AuthenticateUser(const grpc::ServerContextBase& context);

    /// Applies `update` atomically and returns the result. `update` receives an empty record if none exists, and runs
    /// again after a conflict.
    proto::TokenRecord UpdateRecord(const std::string& token_id,
                                    const std::function<void(proto::TokenRecord&)>& update);

    std::vector<proto::TokenRecord> ListRecords();

private:
    proto::TokenRecord GetRecord(const std::string& token_id);
    /// Clears the cache if any record has changed. One catalog read thus validates every cached record.
    void ValidateCache();

    proto::SecurityConfig security_;
    EtcdClient client_;
    std::mutex mutex_;
    std::unordered_map<std::string, proto::TokenRecord> cached_records_;
    std::optional<std::string> cached_version_;
    uint64_t cache_generation_ = 0;
    std::chrono::steady_clock::time_point validation_time_;
    PeriodicTask validation_task_;
};

}  // namespace splitplan
