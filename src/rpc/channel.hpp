// gRPC channels from clients to coordinators and between cluster nodes. Each attaches its credentials to every call.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "proto/config.pb.h"
#include "rpc/client_channels.hpp"
#include "rpc/client_options.hpp"

namespace splitplan {

/// Every call names it in kProtocolVersionHeader. It also rises to refuse a release that gives wrong results.
inline constexpr uint32_t kProtocolVersion = 3;
inline constexpr int kMaxMessageBytes = 256 << 20;

/// A client's connection to any one of a cluster's coordinators. Thread-safe.
class ClusterConnection {
public:
    explicit ClusterConnection(const ClientOptions& partial_options,
                               std::chrono::seconds failover_timeout = std::chrono::seconds(30));
    /// Creates a connection with the options of `other` and its own sockets, `endpoint_offset` endpoints further on.
    ClusterConnection(const ClusterConnection& other, size_t endpoint_offset);

    /// Invokes `call` with the current endpoint. If it throws UNAVAILABLE or COMMIT_RESULT_UNKNOWN, moves to the next
    /// endpoint and invokes it again, with backoff, until the failover timeout. `call` must be safe to repeat.
    /// The timeout starts at the first failure, and again at each one for which `restarts_timeout` returns true.
    void CallWithFailover(
        const std::function<void(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint)>& call,
        const std::function<bool()>& restarts_timeout = nullptr);

private:
    std::chrono::seconds failover_timeout_;
    ClientChannels channels_;
    std::atomic<bool> has_connected_ = false;
};

/// One shared channel per cluster node: coordinator, worker or catalog member. Thread-safe.
class ChannelPool {
public:
    explicit ChannelPool(const proto::SecurityConfig& security);

    std::shared_ptr<grpc::Channel> GetChannel(const std::string& address);
    /// Like GetChannel, but with another connection, for small messages that must not queue behind bulk data.
    std::shared_ptr<grpc::Channel> GetStreamChannel(const std::string& address);
    /// Returns an unshared channel to a server that every node calls. Its timeouts and reconnect backoff are long,
    /// because replacing the connections of a slow server would add a TLS handshake per node to its load.
    std::shared_ptr<grpc::Channel> CreateBackgroundChannel(const std::string& address) const;

    /// While the result is constant, all replies on the channel of GetChannel come from one process.
    uint64_t CountConnectionAttempts(const std::string& address);

private:
    std::shared_ptr<grpc::ChannelCredentials> GetCredentials(const std::string& address) const;

    std::shared_ptr<grpc::ChannelCredentials> tls_credentials_;  ///< Null if the node has no certificate.
    std::string cluster_secret_;
    std::mutex mutex_;
    std::unordered_map<std::string, std::shared_ptr<grpc::Channel>> channels_;
    std::unordered_map<std::string, std::shared_ptr<grpc::Channel>> stream_channels_;
    std::unordered_map<std::string, std::shared_ptr<std::atomic<uint64_t>>> socket_counts_;
};

}  // namespace splitplan
